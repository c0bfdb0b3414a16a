package sqltest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"
	"github.com/ncruces/go-sqlite3/ext/rtree"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// plainDatabase is SQLite on an ordinary file, through a binding that shares no code with package sqlite.
type plainDatabase struct {
	*sqlite3.Conn
	t    testing.TB
	path string
}

// openPlainFile opens a copy of content.
func openPlainFile(t testing.TB, content []byte) *plainDatabase {
	path := filepath.Join(t.TempDir(), "plain.db")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	conn, err := sqlite3.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, conn.Close()) })
	require.NoError(t, errors.Join(fts5.Register(conn), rtree.Register(conn)))
	return &plainDatabase{Conn: conn, t: t, path: path}
}

// openPlainDatabase creates a file that has reservedBytes at the end of each page.
func openPlainDatabase(t testing.TB, reservedBytes int, setup string) *plainDatabase {
	d := openPlainFile(t, nil)
	_, err := d.FileControl("", sqlite3.FCNTL_RESERVE_BYTES, reservedBytes)
	require.NoError(t, errors.Join(err, d.Exec("PRAGMA synchronous=OFF;"+setup)))
	return d
}

// runSQL runs one statement, and returns its result in the format of formatRows.
func (d *plainDatabase) runSQL(sql string) string {
	var result query.Result
	statement, _, err := d.Prepare(sql)
	if err == nil {
		for statement.Step() {
			result.Rows = append(result.Rows, readPlainRow(statement))
		}
		err = statement.Err()
		_ = statement.Close() // It repeats the error of the last step.
	}
	if failure, found := errors.AsType[*sqlite3.Error](err); found {
		message := strings.TrimPrefix(failure.Error(), failure.Code().Error()+": ")
		result.Error = &query.Error{Message: strings.TrimPrefix(message, "sqlite3: ")}
	} else if err != nil {
		result.Error = &query.Error{Message: strings.TrimPrefix(err.Error(), "sqlite3: ")}
	}
	result.RowsAffected = d.Changes()
	return formatRows(sql, result)
}

func readPlainRow(statement *sqlite3.Stmt) []query.Value {
	row := make([]query.Value, statement.ColumnCount())
	for index := range row {
		switch statement.ColumnType(index) {
		case sqlite3.INTEGER:
			row[index] = query.NewInteger(statement.ColumnInt64(index))
		case sqlite3.FLOAT:
			row[index] = query.NewReal(statement.ColumnFloat(index))
		case sqlite3.TEXT:
			row[index] = query.NewText(statement.ColumnText(index))
		case sqlite3.BLOB:
			row[index] = query.NewBlob(statement.ColumnBlob(index, nil))
		}
	}
	return row
}

// formatRows returns the error of sql, or its rows, or the number of rows that it changed if it is such a statement.
func formatRows(sql string, result query.Result) string {
	switch {
	case result.Error != nil:
		return "error: " + result.Error.Message
	case len(result.Rows) > 0:
		result.Columns = []query.Column{}
		return formatResults([]query.Result{result})
	case syntax.Tokenize(sql)[0].IsAny("INSERT", "REPLACE", "UPDATE", "DELETE") && !strings.Contains(sql, "RETURNING"):
		return fmt.Sprint("changed ", result.RowsAffected)
	}
	return ""
}

func (d *plainDatabase) readFile() []byte {
	content, err := os.ReadFile(d.path)
	require.NoError(d.t, err)
	return content
}
