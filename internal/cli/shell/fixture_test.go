package shell

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	_ "github.com/ncruces/go-sqlite3/driver"

	"quorate/client"
	"quorate/internal/harness/require"
)

// memoryDatabase runs each request as one transaction of an in-memory SQLite database.
type memoryDatabase struct {
	*sql.DB
}

func newMemoryDatabase(t *testing.T, script string) memoryDatabase {
	t.Helper()
	pool, err := sql.Open("sqlite3", ":memory:")
	require.NoError(t, err)
	pool.SetMaxOpenConns(1)
	t.Cleanup(func() { pool.Close() })
	database := memoryDatabase{pool}
	database.expectOutput(t, script, "")
	return database
}

func (d memoryDatabase) Run(_ context.Context, request client.Request) (response client.Response, err error) {
	transaction, err := d.Begin()
	if err != nil {
		return response, err
	}
	for index := range request.Statements {
		columns, err := runInTransaction(transaction, request, index)
		result := client.Result{Columns: columns}
		if err == nil && strings.HasPrefix(request.Statements[index].SQL, "INSERT") {
			err = transaction.QueryRow("SELECT changes()").Scan(&result.RowsAffected)
		}
		if response.Results = append(response.Results, result); err != nil {
			return response, errors.Join(err, transaction.Rollback())
		}
	}
	return response, transaction.Commit()
}

// Import takes only integers and texts.
func (d memoryDatabase) Import(ctx context.Context, request client.Import) (rowCount int64, _ error) {
	sql := fmt.Sprintf("INSERT INTO %s (%s) VALUES (?%s)", request.Table, strings.Join(request.Columns, ", "), strings.Repeat(", ?", len(request.Columns)-1))
	var statements []client.Statement
	decoder := json.NewDecoder(request.Rows)
	for decoder.UseNumber(); ; {
		var row []any
		if err := decoder.Decode(&row); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return 0, err
		}
		statements = append(statements, client.Statement{SQL: sql, Parameters: row})
	}
	response, err := d.Run(ctx, client.Request{Statements: statements})
	if err != nil {
		return 0, &client.Error{Class: client.ClassSQL, Message: err.Error(), RowNumber: int64(len(response.Results))}
	}
	return int64(len(statements)), nil
}

func runInTransaction(transaction *sql.Tx, request client.Request, index int) ([]string, error) {
	rows, err := transaction.Query(request.Statements[index].SQL, request.Statements[index].Parameters...)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	columns, err := rows.Columns()
	row, destinations := make([]any, len(columns)), make([]any, len(columns))
	for column := range row {
		destinations[column] = &row[column]
	}
	for err == nil && rows.Next() {
		err = errors.Join(rows.Scan(destinations...), request.HandleRow(index, columns, row))
	}
	return columns, errors.Join(err, rows.Err())
}

func (d memoryDatabase) runScript(script string) (string, error) {
	var output strings.Builder
	session, err := New(d, Options{Format: "csv-raw", Output: &output, Messages: io.Discard})
	if err == nil {
		err = session.RunScript(context.Background(), strings.NewReader(script))
	}
	return output.String(), err
}

func (d memoryDatabase) expectOutput(t *testing.T, script, expected string) {
	t.Helper()
	if actual, err := d.runScript(script); err != nil || actual != expected {
		t.Errorf("script %q: error %v, output\n%s\nexpected\n%s", script, err, actual, expected)
	}
}

func (d memoryDatabase) expectError(t *testing.T, script, expected string) {
	t.Helper()
	if _, err := d.runScript(script); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("script %.200q: error %v, expected one with %q", script, err, expected)
	}
}

// buildImport writes content to a file and returns the command that imports it.
func buildImport(t *testing.T, content, arguments string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "rates 2027.csv")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return `.import "` + path + `"  ` + arguments + "\n"
}
