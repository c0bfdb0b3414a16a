package clientsession

import (
	"context"
	"slices"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/platform/memory"
	"quorate/internal/postgres/settings"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/storage/diskspace"
)

const rowBytes = 64 << 10

// fakeDatabase records its calls. It answers a statement with as many rows as its parameter says.
// test/sessions covers real databases.
type fakeDatabase struct {
	service.Database
	calls     []string
	openCount int
	outcome   query.Outcome
}

type fakeTransaction struct {
	*fakeDatabase
	hasEnded bool
}

func (d *fakeDatabase) Run(_ context.Context, statement *query.Statement, results query.ResultWriter) error {
	d.calls = append(d.calls, statement.SQL)
	if len(statement.Parameters) > 0 {
		err, row := results.BeginRows(make([]query.Column, 2)), []query.Value{{}, query.NewBlob(make([]byte, rowBytes))}
		for index := int64(0); index < statement.Parameters[0].Integer() && err == nil; index++ {
			row[0] = query.NewInteger(index)
			err = results.WriteRow(row)
		}
		if err != nil {
			return err
		}
	}
	return results.EndStatement(d.outcome)
}

func (d *fakeDatabase) Query(ctx context.Context, request *query.Request, results query.ResultWriter) error {
	d.calls = append(d.calls, "local")
	return d.Run(ctx, &request.Statements[0], results)
}

func (d *fakeDatabase) Begin(context.Context, service.TransactionOptions) (service.Transaction, error) {
	d.openCount++
	return &fakeTransaction{fakeDatabase: d}, nil
}

func (t *fakeTransaction) Commit(context.Context, string) error { return nil }

func (t *fakeTransaction) Rollback() {
	if !t.hasEnded {
		t.hasEnded = true
		t.openCount--
	}
}

func newSession(t *testing.T) (*Session, *fakeDatabase) {
	values, err := settings.New(settings.Login{Database: "billing", User: "clerk", IsLeader: func() bool { return true }}, nil)
	require.NoError(t, err)
	database := &fakeDatabase{}
	s := &Session{Config: Config{Policy: PostgresPolicy, Database: database, Settings: values, TemporaryDirectory: t.TempDir()}}
	t.Cleanup(func() {
		if s.End(false); database.openCount != 0 {
			t.Errorf("%d transactions are open", database.openCount)
		}
	})
	s.BeginBlock()
	return s, database
}

func newStatement(s *Session, sql string, parameters ...query.Value) *query.Statement {
	return &query.Statement{SQL: sql, Parameters: parameters, Settings: s.Settings.Current.GetStatementSettings()}
}

func runSQL(t *testing.T, s *Session, sql string) *query.Statement {
	statement := newStatement(s, sql)
	_, err := s.Run(t.Context(), statement, nil)
	require.NoError(t, err)
	return statement
}

func TestSavepointsTravelOnlyBeforeAStatementOfTheTransaction(t *testing.T) {
	s, database := newSession(t)
	for _, name := range []string{"a", "b", "c"} {
		require.NoError(t, s.CreateSavepoint(t.Context(), name, "SAVEPOINT "+name, 0))
	}
	first := runSQL(t, s, "SELECT")
	require.NoError(t, s.ReleaseSavepoint(t.Context(), s.FindSavepoint("c"), &query.Statement{SQL: "RELEASE c"}))
	require.NoError(t, s.Open(t.Context(), service.TransactionOptions{}))
	second := runSQL(t, s, "INSERT")
	s.Fail(t.Context())
	_, err := s.RollBackTo(t.Context(), s.FindSavepoint("a"), &query.Statement{SQL: "ROLLBACK TO a"})
	require.NoError(t, err)
	runSQL(t, s, "UPDATE")
	const expected = "local; SELECT; SAVEPOINT a; SAVEPOINT b; INSERT; ROLLBACK TO SAVEPOINT b; ROLLBACK TO a; UPDATE"
	if actual := strings.Join(database.calls, "; "); actual != expected {
		t.Errorf("calls %q, expected %q", actual, expected)
	}
	if second.StatementTime < first.StatementTime || first.StatementTime < first.TransactionTime {
		t.Errorf("the statements have the times %d and %d in a transaction from %d", first.StatementTime, second.StatementTime, first.TransactionTime)
	}
	if first.TransactionTime == 0 || first.TransactionTime != second.TransactionTime {
		t.Errorf("the statements of one transaction have the times %d and %d", first.TransactionTime, second.TransactionTime)
	}
}

func TestSequenceValuesSurviveARollbackInOrderOfUse(t *testing.T) {
	s, database := newSession(t)
	for index, oid := range []uint32{1, 2, 1} {
		database.outcome.Effects = &query.Effects{Sequences: []query.SequenceValue{{SequenceOID: oid, Value: int64(index)}}}
		runSQL(t, s, "SELECT")
	}
	s.End(false)
	expected := []query.SequenceValue{{SequenceOID: 2, Value: 1}, {SequenceOID: 1, Value: 2}}
	if actual := s.GetSequenceValues(); !slices.Equal(actual, expected) {
		t.Errorf("values %v, expected %v", actual, expected)
	}
}

func fetchAllRows(t *testing.T, cursor *Cursor, expectedCount int64) {
	for index := int64(0); ; index++ {
		row, hasRow, err := cursor.NextRow()
		if require.NoError(t, err); hasRow != (index < expectedCount) {
			t.Fatalf("row %d of %d: hasRow = %t", index, expectedCount, hasRow)
		}
		if !hasRow {
			return
		}
		if row[0].Integer() != index || len(row[1].Bytes()) != rowBytes {
			t.Fatalf("row %d has the number %d and %d bytes", index, row[0].Integer(), len(row[1].Bytes()))
		}
	}
}

func TestCursorBeforeTheFirstWriteNeedsNoBuffer(t *testing.T) {
	s, _ := newSession(t)
	cursor, err := s.OpenCursor(t.Context(), newStatement(s, "SELECT", query.NewInteger(100)))
	require.NoError(t, err)
	defer cursor.Close()
	require.NoError(t, s.Open(t.Context(), service.TransactionOptions{}))
	if runSQL(t, s, "UPDATE"); s.cursors.bufferedBytes != 0 {
		t.Errorf("the write buffered %d bytes of the cursor", s.cursors.bufferedBytes)
	}
	fetchAllRows(t, cursor, 100)
}

func TestLargeCursorOfATransactionMovesToAFile(t *testing.T) {
	const rowCount = 2 * query.MaxRequestBytes / rowBytes
	s, _ := newSession(t)
	require.NoError(t, s.Open(t.Context(), service.TransactionOptions{}))
	initialBytes := memory.Requests.UsedBytes()
	cursor, err := s.OpenCursor(t.Context(), newStatement(s, "SELECT", query.NewInteger(rowCount)))
	require.NoError(t, err)
	if runSQL(t, s, "UPDATE"); memory.Requests.UsedBytes()-initialBytes > 2*maxHeldBytes {
		t.Errorf("the cursor holds %d bytes of memory", memory.Requests.UsedBytes()-initialBytes)
	}
	fetchAllRows(t, cursor, rowCount)
	if cursor.Close(); memory.Requests.UsedBytes() != initialBytes || diskspace.GetTemporaryBytes() != 0 {
		t.Errorf("the closed cursor holds %d bytes of memory and %d of files", memory.Requests.UsedBytes()-initialBytes, diskspace.GetTemporaryBytes())
	}
}
