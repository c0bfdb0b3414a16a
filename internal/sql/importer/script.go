package importer

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"quorate/internal/platform/memory"
	"quorate/internal/query"
	"quorate/internal/sql/rowid"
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
	codeConstraintCheck = 275
)

// runScript runs the statements in source, and holds only about one of them in memory.
func (j *importJob) runScript(conn *sqlite.Conn, source io.Reader) error {
	script := scriptReader{source: transform.NewReader(source, unicode.BOMOverride(transform.Nop))}
	defer script.reservation.Resize(0)
	runner := statementRunner{job: j, conn: conn}
	for number := 1; ; number++ {
		statement, err := script.readStatement()
		switch {
		case err != nil:
			return err
		case statement.sql != "":
		case number == 1:
			return errors.New("the input is empty")
		case conn.InTransaction():
			return errors.New("the script ends inside a transaction: it may be truncated")
		default:
			return j.checkScriptResult(conn)
		}
		if failure := j.poll(); failure != nil {
			return failure
		}
		if isRollback(statement.sql) {
			return fmt.Errorf("statement %d is ROLLBACK, which marks a dump that had errors", number)
		}
		conn.SetLimits(sqlite.Limits{GrowthBytes: baseGrowthBytes + growthPerScriptByte*script.byteCount})
		if err := runner.runStatement(number, statement); err != nil {
			return fmt.Errorf("statement %d (%.60q): %w", number, statement.sql, err)
		}
	}
}

// isRollback skips the pass over a dump's long INSERT statements.
func isRollback(statement string) bool {
	return !strings.HasPrefix(statement, "INSERT") && syntax.SQLite.Summarize(statement).Verb == query.VerbRollback
}

// dumpHeader holds the statements with which SQLite and Quorate start a dump.
var dumpHeader = [...]string{"PRAGMA foreign_keys=OFF", "BEGIN TRANSACTION"}

// statementRunner runs the statements of one script, and warns once of each kind of doubtful value.
type statementRunner struct {
	job                               *importJob
	conn                              *sqlite.Conn
	headerMatchCount                  int
	hasInvalidText, hasCheckViolation bool
}

func (r *statementRunner) runStatement(number int, source scriptStatement) error {
	statement := source.sql
	if number <= len(dumpHeader) && statement == dumpHeader[number-1] {
		r.headerMatchCount++
	}
	if !r.hasInvalidText && (!utf8.ValidString(statement) || slices.ContainsFunc(source.values, isInvalidText)) {
		r.hasInvalidText = true
		r.job.addWarning("statement %d (%.60q) is the first that is not valid UTF-8. Its bytes are stored unchanged, and clients "+
			"cannot read them as text. If the script has another encoding, convert it with iconv and restore it again", number, statement)
	}
	err := executeStatement(r.conn, source)
	isDumpedRow := r.headerMatchCount == len(dumpHeader) && strings.HasPrefix(statement, "INSERT INTO ")
	failure, found := errors.AsType[*query.Error](err)
	// A backup can have this table without AUTOINCREMENT, and sqlite3's dump of it does not create the table.
	if found && failure.Message == "no such table: "+rowid.SequenceTable {
		return cmp.Or(r.conn.Execute(rowid.CreateSequenceTableSQL), executeStatement(r.conn, source))
	}
	if !found || failure.SQLiteCode != codeConstraintCheck || !isDumpedRow {
		return err
	}
	// A dump must restore whatever its database file would.
	if !r.hasCheckViolation {
		r.hasCheckViolation = true
		r.job.addWarning("statement %d (%.60q) is the first whose row is kept despite a violation: %v", number, statement, err)
	}
	return cmp.Or(r.conn.Execute("PRAGMA ignore_check_constraints=ON"), executeStatement(r.conn, source),
		r.conn.Execute("PRAGMA ignore_check_constraints=OFF"))
}

func isInvalidText(value query.Value) bool {
	return value.Kind() == query.KindText && !utf8.Valid(value.Bytes())
}

// checkScriptResult refuses a script that would only erase the database. sqlite3 prints such a dump,
// and succeeds, for a path that does not exist. It warns of what a write request would have refused.
func (j *importJob) checkScriptResult(conn *sqlite.Conn) error {
	err := conn.ForEachRow("SELECT 1 WHERE NOT EXISTS (SELECT 1 FROM sqlite_schema)", func([]query.Value) error {
		return errors.New("the script creates no table: check the path of the dumped database")
	})
	if err != nil {
		return err
	}
	names, err := queryNames(conn, "SELECT name FROM pragma_table_list WHERE schema <> 'main' AND name NOT GLOB 'sqlite_*'")
	if err != nil {
		return err
	}
	for _, name := range names {
		j.addWarning("%q is temporary and is not restored", name)
	}
	names, err = queryNames(conn, `SELECT DISTINCT "table" FROM pragma_foreign_key_check`)
	for _, name := range names {
		j.addWarning("table %q has rows that violate a foreign key; PRAGMA foreign_key_check lists them", name)
	}
	if query.GetClass(err) == query.ClassSQL {
		j.addWarning("the foreign keys cannot be checked: %v", err)
		return nil
	}
	return err
}

// scriptReader splits a stream into statements.
type scriptReader struct {
	source    io.Reader
	byteCount int64
	pending   string
	isAtEnd   bool
	// reservation covers the buffer of pending and the values of the last statement.
	reservation memory.Reservation
}

// readStatement returns the next statement, whose sql is "" at the end.
func (r *scriptReader) readStatement() (scriptStatement, error) {
	for {
		// A statement is known to be whole only if text follows its semicolon.
		if statement, rest := syntax.CutStatement(r.pending); r.isAtEnd || statement != "" && rest != "" {
			consumed := r.pending[:len(r.pending)-len(rest)]
			r.pending = rest
			extracted := extractLargeLiterals(statement)
			if extracted.values != nil { // The literals' text is freed before SQLite needs memory for their values.
				r.pending = strings.Clone(rest)
				retainedBytes := len(rest) + len(extracted.sql)
				for _, value := range extracted.values {
					retainedBytes += len(value.Bytes())
				}
				r.reservation.Resize(int64(retainedBytes))
			}
			return extracted, syntax.CheckComments(consumed)
		}
		if err := r.readChunk(); err != nil {
			return scriptStatement{}, err
		}
	}
}

// readChunk doubles the pending text, so that scanning a long statement again costs linear time.
func (r *scriptReader) readChunk() error {
	if len(r.pending) > maxStatementBytes {
		return query.NewError(query.ClassLimit, "a statement exceeds the limit of %d bytes", maxStatementBytes)
	}
	chunkBytes := max(scriptChunkBytes, min(len(r.pending), maxStatementBytes-len(r.pending)))
	if r.reservation.Resize(0); !r.reservation.RaiseTo(int64(len(r.pending) + chunkBytes)) {
		return query.NewError(query.ClassLimit, "a statement of more than %d bytes would exceed the node's memory", len(r.pending))
	}
	var text strings.Builder
	text.Grow(len(r.pending) + chunkBytes)
	text.WriteString(r.pending)
	readCount, err := io.CopyN(&text, r.source, int64(chunkBytes))
	r.isAtEnd = errors.Is(err, io.EOF)
	if err != nil && !r.isAtEnd {
		return err
	}
	r.pending = text.String()
	r.byteCount += readCount
	if strings.Contains(r.pending, "\x00") {
		return errors.New("the input is neither a SQLite file nor UTF-8 SQL text: it contains a NUL byte")
	}
	return nil
}
