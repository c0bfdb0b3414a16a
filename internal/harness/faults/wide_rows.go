package faults

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"quorate/client"
	"quorate/internal/harness/faults/history"
	"quorate/internal/platform/timeutil"
)

const (
	// streamedRowCount rows exceed the 256 KiB above which an HTTP response is streamed.
	streamedRowCount = 300
	// clientRetryTimeout is shorter than some outages, so that callers must resolve unknown outcomes too.
	clientRetryTimeout = time.Second
	// incrementsPerClient is the lifetime of a client. Its successor gets the nodes' current addresses.
	incrementsPerClient = 20
)

func buildWideRows() []client.Statement {
	statements := []client.Statement{
		client.NewStatement("CREATE TABLE wide_rows (id INTEGER PRIMARY KEY, counter INTEGER NOT NULL, payload BLOB NOT NULL)"),
	}
	for rowID := range int64(history.WideRowOwnerCount * history.WideRowsPerOwner) {
		statements = append(statements, client.NewStatement("INSERT INTO wide_rows VALUES ($1, 0, $2)", rowID, history.BuildPayload(rowID)))
	}
	return statements
}

// wideRowWorker writes through the Go client with its retries and leader tracking, and reads from any node.
type wideRowWorker struct {
	*worker
	model history.WideRowModel
	// unresolved is an increment of the row at rowIndex whose outcome is unknown, or nil.
	unresolved *client.Error
	rowIndex   int
	// incrementsAllRows adds an increment of all of the owner's rows, whose pages exceed the smaller cache.
	incrementsAllRows bool
}

// accessWideRows returns once t.isStopping is set and a final scan of all rows of owner is acknowledged.
func (t *trial) accessWideRows(ctx context.Context, owner int) (err error) {
	w := &wideRowWorker{worker: t.newWorker(t.options.ClientCount + owner), model: history.WideRowModel{Owner: owner}}
	defer w.closeSessions()
	for isFinished := false; !isFinished && err == nil && timeutil.Sleep(ctx, t.options.computeCallInterval()); {
		if t.isStopping.Load() && w.unresolved == nil {
			isFinished, err = w.checkRows(ctx, 0, history.WideRowsPerOwner)
		} else {
			err = w.runIncrements(ctx)
		}
	}
	return err
}

// runIncrements reads each row before and after its increment, so that a reader has the old page cached.
func (w *wideRowWorker) runIncrements(ctx context.Context) error {
	options := w.getApplicationOptions()
	options.RetryTimeout = clientRetryTimeout
	clusterClient, err := client.New(options)
	if err != nil {
		return err
	}
	defer clusterClient.Close()
	for count := 0; count < incrementsPerClient && timeutil.Sleep(ctx, w.options.computeCallInterval()); count++ {
		if isAcknowledged, err := w.incrementRow(ctx, clusterClient); !isAcknowledged || err != nil {
			return err
		}
		previousIndex := w.rowIndex
		w.rowIndex, w.incrementsAllRows = w.random.IntN(history.WideRowsPerOwner), w.random.IntN(100) == 0
		if err := errors.Join(w.checkRowsFrom(ctx, previousIndex), w.checkRowsFrom(ctx, w.rowIndex)); err != nil {
			return err
		}
	}
	return nil
}

// incrementRow resumes w.unresolved, or else sends a new increment of the row at w.rowIndex.
func (w *wideRowWorker) incrementRow(ctx context.Context, clusterClient *client.Client) (isAcknowledged bool, err error) {
	request := client.Request{Statements: []client.Statement{
		client.NewStatement("UPDATE wide_rows SET counter = counter + 1 WHERE id = $1 RETURNING counter", w.model.ComputeRowID(w.rowIndex)),
	}}
	if w.incrementsAllRows {
		request.Statements = append(request.Statements,
			client.NewStatement("UPDATE wide_rows SET counter = counter + 1 WHERE id % $1 = $2", history.WideRowOwnerCount, w.model.Owner))
	}
	if w.unresolved != nil {
		request.IdempotencyKey, request.RetrySinceIndex = w.unresolved.IdempotencyKey, w.unresolved.RetrySinceIndex
		w.counters.addCount("checks/resumed-increments", 1)
	}
	response, err := clusterClient.Run(ctx, request)
	switch outcome, isExpected := classifyError(err); {
	case !isExpected:
		return false, fmt.Errorf("%w: a valid increment failed: %w", history.ErrViolation, err)
	case outcome == history.Unknown && !errors.As(err, &w.unresolved):
		return false, fmt.Errorf("%w: the error of an increment is not a *client.Error: %w", history.ErrViolation, err)
	case outcome != history.Acknowledged:
		return false, nil
	}
	w.unresolved = nil
	w.counters.addCount("checks/wide-row-increments", 1)
	if len(response.Results) != len(request.Statements) || len(response.Results[0].Rows) != 1 {
		return true, fmt.Errorf("%w: an increment returned %+v, expected one row", history.ErrViolation, response.Results)
	}
	counter, _ := response.Results[0].Rows[0][0].(int64) // Another type gives 0, which the model rejects.
	return true, w.model.RecordIncrement(w.rowIndex, counter, w.incrementsAllRows)
}

// checkRowsFrom reads one row, or in one of 20 calls up to streamedRowCount rows.
func (w *wideRowWorker) checkRowsFrom(ctx context.Context, firstIndex int) error {
	rowCount := 1
	if w.random.IntN(20) == 0 {
		rowCount = min(streamedRowCount, history.WideRowsPerOwner-firstIndex)
	}
	_, err := w.checkRows(ctx, firstIndex, rowCount)
	return err
}

func (w *wideRowWorker) checkRows(ctx context.Context, firstIndex, rowCount int) (isAcknowledged bool, err error) {
	statement := client.NewStatement("SELECT id, counter, payload FROM wide_rows WHERE id >= $1 AND id < $2 AND id % $3 = $4 ORDER BY id",
		w.model.ComputeRowID(firstIndex), w.model.ComputeRowID(firstIndex+rowCount), history.WideRowOwnerCount, w.model.Owner)
	var rows []history.WideRow
	route := chooseElement(w.random, []protocol{protocolHTTP, protocolPostgres})
	call, err := w.recordCall(ctx, w.random.Int(), route, func(ctx context.Context, target *session) (err error) {
		rows, err = target.readWideRows(ctx, route, statement)
		return err
	})
	if call.Outcome != history.Acknowledged {
		return false, err
	}
	w.counters.addCount("checks/wide-rows", len(rows))
	if err := w.model.CheckScan(firstIndex, rowCount, rows); err != nil {
		return true, fmt.Errorf("call %+v: %w", call, err)
	}
	return true, nil
}

func (s *session) readWideRows(ctx context.Context, route protocol, statement client.Statement) ([]history.WideRow, error) {
	if route == protocolHTTP {
		result, err := s.http.Query(ctx, statement.SQL, statement.Parameters...)
		if err != nil {
			return nil, err
		}
		rows := make([]history.WideRow, len(result.Rows))
		for index, values := range result.Rows {
			rows[index] = history.WideRow{ID: values[0].(int64), Counter: values[1].(int64), Payload: values[2].([]byte)}
		}
		return rows, nil
	}
	if err := s.connectPostgres(ctx); err != nil {
		return nil, err
	}
	rows, _ := s.postgres.Query(ctx, statement.SQL, statement.Parameters...) // CollectRows returns the error too.
	return pgx.CollectRows(rows, pgx.RowToStructByPos[history.WideRow])
}
