package forward

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
)

// The statements that fakeDatabase interprets. Any other returns its parameters as one row.
const (
	sqlBlock        = "block until canceled"
	sqlRollBack     = "roll back once canceled"
	sqlIgnoreCancel = "succeed once canceled"
	sqlHang         = "block until released"
	sqlStream       = "stream streamRowCount rows"
	sqlFail         = "fail"

	streamRowCount = 5000
	streamRowBytes = 1000
	fakeLogIndex   = 42
)

var errFake = &query.Error{Class: query.ClassOverloaded, SQLiteCode: 5, Message: "queue is full"}

type fakeDatabase struct {
	released                               chan struct{}
	runningCount, streamedRowCount         atomic.Int64
	beginCount, commitCount, rollbackCount atomic.Int64
	blocksBegin                            bool
	options                                service.TransactionOptions
}

func (d *fakeDatabase) Run(ctx context.Context, statement *query.Statement, results query.ResultWriter) error {
	d.runningCount.Add(1)
	defer d.runningCount.Add(-1)
	switch statement.SQL {
	case sqlFail:
		return errFake
	case sqlBlock:
		<-ctx.Done()
		return ctx.Err()
	case sqlRollBack:
		<-ctx.Done()
		return query.NewError(query.ClassCanceled, "the write was rolled back")
	case sqlIgnoreCancel:
		<-ctx.Done()
	case sqlHang:
		<-d.released
	case sqlStream:
		for index := range int64(streamRowCount) {
			if err := results.WriteRow([]query.Value{query.NewInteger(index), query.NewBlob(make([]byte, streamRowBytes))}); err != nil {
				return err
			}
			d.streamedRowCount.Add(1)
		}
	default:
		if err := results.WriteRow(statement.Parameters); err != nil {
			return err
		}
	}
	return results.EndStatement(query.Outcome{RowsAffected: 1})
}

func (d *fakeDatabase) Query(ctx context.Context, request *query.Request, results query.ResultWriter) error {
	for index := range request.Statements {
		if err := d.Run(ctx, &request.Statements[index], results); err != nil {
			return err
		}
	}
	return nil
}

func (d *fakeDatabase) Execute(ctx context.Context, request *query.Request, results query.ResultWriter) (uint64, error) {
	return fakeLogIndex, d.Query(ctx, request, results)
}

func (d *fakeDatabase) Describe(_ context.Context, statement *query.Statement) (*query.Description, error) {
	return &query.Description{Columns: []query.Column{{Name: statement.SQL}}, SchemaVersion: 3}, nil
}

func (d *fakeDatabase) Begin(ctx context.Context, options service.TransactionOptions) (service.Transaction, error) {
	if d.blocksBegin {
		<-ctx.Done()
	}
	if d.beginCount.Add(1) == 1 {
		d.options = options
	}
	return d, nil
}

// Commit runs idempotencyKey as a statement.
func (d *fakeDatabase) Commit(ctx context.Context, idempotencyKey string) error {
	d.commitCount.Add(1)
	return d.Run(ctx, &query.Statement{SQL: idempotencyKey}, &query.Recorder{})
}

func (d *fakeDatabase) Rollback() { d.rollbackCount.Add(1) }

func echoCall(_ context.Context, method string, request json.RawMessage) (any, error) {
	if method == sqlFail {
		return nil, errFake
	}
	return map[string]json.RawMessage{method: request}, nil
}

// fixture connects a Client to a fakeDatabase through in-memory pipes.
type fixture struct {
	*Client
	database *fakeDatabase

	mutex       sync.Mutex
	serverConns []net.Conn
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{database: &fakeDatabase{released: make(chan struct{})}}
	var servers sync.WaitGroup
	f.Client = NewClient(func(context.Context) (net.Conn, error) {
		clientConn, serverConn := net.Pipe()
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.serverConns = append(f.serverConns, serverConn)
		servers.Go(func() { _ = Serve(context.Background(), serverConn, f.database, echoCall) })
		return clientConn, nil
	}, 1)
	t.Cleanup(func() {
		f.Close()
		close(f.database.released)
		servers.Wait()
	})
	return f
}

func (f *fixture) breakConnections() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, conn := range f.serverConns {
		conn.Close()
	}
}

func (f *fixture) beginTransaction(t *testing.T) service.Transaction {
	t.Helper()
	transaction, err := f.Begin(t.Context(), service.TransactionOptions{ReadOnly: true, ReportsLastInsertID: true})
	require.NoError(t, err)
	return transaction
}

func newRequest(sql string, parameters ...query.Value) *query.Request {
	return &query.Request{Statements: []query.Statement{{SQL: sql, Parameters: parameters}}}
}

func executeSQL(ctx context.Context, database service.Database, sql string) error {
	_, err := database.Execute(ctx, newRequest(sql), &query.Recorder{})
	return err
}

func startCall(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	return result
}

func expectClass(t *testing.T, operation string, err error, expected query.Class) {
	t.Helper()
	if actual, found := errors.AsType[*query.Error](err); !found || actual.Class != expected {
		t.Errorf("%s: error %#v, expected class %d", operation, err, expected)
	}
}

func expectCount(t *testing.T, name string, counter *atomic.Int64, expected int64) {
	t.Helper()
	if actual := counter.Load(); actual != expected {
		t.Errorf("%s = %d, expected %d", name, actual, expected)
	}
}

// rowHandler is a query.ResultWriter that passes each row to a function.
type rowHandler func(row []query.Value) error

func (rowHandler) BeginRows([]query.Column) error     { return nil }
func (h rowHandler) WriteRow(row []query.Value) error { return h(row) }
func (rowHandler) EndStatement(query.Outcome) error   { return nil }
