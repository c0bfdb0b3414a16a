package importer

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"quorate/internal/sql/query"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

const (
	scriptChunkBytes = 1 << 20
	// maxStatementBytes holds the hexadecimal literal of the largest value.
	maxStatementBytes = 2*query.MaxValueBytes + scriptChunkBytes
	// A statement may write baseGrowthBytes plus growthPerScriptByte for each byte read so far.
	baseGrowthBytes     = 1 << 30
	growthPerScriptByte = 16
	byteOrderMark       = "\ufeff"
)

// runScript runs the statements in source, and holds only about one of them in memory.
func runScript(conn *sqlite.Conn, source io.Reader, poll func() *query.Error) error {
	script := scriptReader{source: source}
	for number := 1; ; number++ {
		statement, err := script.readStatement()
		switch {
		case err != nil:
			return err
		case statement != "":
		case number == 1:
			return errors.New("the input is empty")
		case conn.InTransaction():
			return errors.New("the script ends inside a transaction: it may be truncated")
		default:
			return checkHasSchema(conn)
		}
		if failure := poll(); failure != nil {
			return failure
		}
		if strings.EqualFold(statement, "ROLLBACK") {
			return fmt.Errorf("statement %d is ROLLBACK, which marks a dump that had errors", number)
		}
		conn.SetLimits(sqlite.Limits{GrowthBytes: baseGrowthBytes + growthPerScriptByte*script.byteCount})
		if err := conn.Execute(statement); err != nil {
			return fmt.Errorf("statement %d (%.60q): %w", number, statement, err)
		}
	}
}

// checkHasSchema refuses a script that would only erase the database. sqlite3 prints such a dump,
// and succeeds, for a path that does not exist.
func checkHasSchema(conn *sqlite.Conn) error {
	return conn.ForEachRow("SELECT 1 WHERE NOT EXISTS (SELECT 1 FROM sqlite_schema)", func([]query.Value) error {
		return errors.New("the script creates no table: check the path of the dumped database")
	})
}

// scriptReader splits a stream into statements.
type scriptReader struct {
	source    io.Reader
	byteCount int64
	pending   string
	isAtEnd   bool
}

// readStatement returns the next statement, or "" at the end.
func (r *scriptReader) readStatement() (string, error) {
	for {
		// A statement is known to be whole only if text follows its semicolon.
		if statement, rest := syntax.CutStatement(r.pending); r.isAtEnd || statement != "" && rest != "" {
			r.pending = rest
			return statement, nil
		}
		if err := r.readChunk(); err != nil {
			return "", err
		}
	}
}

// readChunk doubles the pending text, so that scanning a long statement again costs linear time.
func (r *scriptReader) readChunk() error {
	if len(r.pending) > maxStatementBytes {
		return query.NewError(query.ClassLimit, "a statement exceeds the limit of %d bytes", maxStatementBytes)
	}
	var text strings.Builder
	text.WriteString(r.pending)
	readCount, err := io.CopyN(&text, r.source, int64(max(scriptChunkBytes, min(len(r.pending), maxStatementBytes-len(r.pending)))))
	if r.isAtEnd = errors.Is(err, io.EOF); err != nil && !r.isAtEnd {
		return err
	}
	if r.pending = text.String(); r.byteCount == 0 {
		r.pending = strings.TrimPrefix(r.pending, byteOrderMark)
	}
	r.byteCount += readCount
	if strings.Contains(r.pending, "\x00") {
		return errors.New("the input is neither a SQLite file nor UTF-8 SQL text: it contains a NUL byte")
	}
	return nil
}
