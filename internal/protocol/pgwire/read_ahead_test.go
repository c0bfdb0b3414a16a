package pgwire

import (
	"context"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"quorate/internal/clientsession"
	"quorate/internal/harness/require"
	"quorate/internal/platform/memory"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/storage/diskspace"
)

// readAheadNode counts the rows of its transactions, and can request the optional completion of each statement.
type readAheadNode struct {
	*testNode
	requestsCompletion bool
	rowCount           atomic.Int64
	temporaryDirectory string
}

type readAheadTransaction struct {
	service.Transaction
	query.ResultWriter
	node *readAheadNode
}

func (n *readAheadNode) Begin(ctx context.Context, options service.TransactionOptions) (service.Transaction, error) {
	opened, err := n.testNode.Begin(ctx, options)
	return &readAheadTransaction{Transaction: opened, node: n}, err
}

func (t *readAheadTransaction) Run(ctx context.Context, statement *query.Statement, results query.ResultWriter) error {
	if requestCompletion := service.GetCompletionRequest(ctx); requestCompletion != nil && t.node.requestsCompletion {
		requestCompletion(true)
	}
	t.ResultWriter = results
	return t.Transaction.Run(ctx, statement, t)
}

func (t *readAheadTransaction) WriteRow(row []query.Value) error {
	t.node.rowCount.Add(1)
	return t.ResultWriter.WriteRow(row)
}

const readAheadRowBytes = 1 << 20

// fetchLargePortal fetches a portal of rowCount rows of readAheadRowBytes, and calls checkReadAhead after the second.
func fetchLargePortal(t *testing.T, node *readAheadNode, rowCount int, checkReadAhead func()) {
	_, url := startServer(t, node, Options{keepAliveInterval: time.Millisecond, TemporaryDirectory: node.temporaryDirectory})
	frontend := connectFrontend(t, url)
	executeUntranslated(t, node.testNode, fmt.Sprintf("CREATE TABLE t (body TEXT); INSERT INTO t VALUES (printf('%%.%dc', 'x'))", readAheadRowBytes))
	sql := fmt.Sprintf("SELECT value, body FROM t, generate_series(1, %d)", rowCount)
	receivedCount := 0
	exchangeLines := func(lines ...string) {
		for _, line := range lines {
			sendLine(frontend, line)
		}
		require.NoError(t, frontend.Flush())
		for {
			message, err := frontend.Receive()
			require.NoError(t, err)
			switch message := message.(type) {
			case *pgproto3.DataRow:
				if receivedCount++; string(message.Values[0]) != fmt.Sprint(receivedCount) || len(message.Values[1]) != readAheadRowBytes {
					t.Fatalf("row %d has the number %s and %d bytes", receivedCount, message.Values[0], len(message.Values[1]))
				}
			case *pgproto3.ErrorResponse:
				t.Fatal(message.Message)
			case *pgproto3.ReadyForQuery:
				return
			}
		}
	}
	exchangeLines("Query BEGIN")
	exchangeLines("Parse - "+sql, "Bind p -", "Execute p 1", "Sync")
	exchangeLines("Execute p 1", "Sync")
	checkReadAhead()
	exchangeLines("Execute p 0", "Sync")
	if receivedCount != rowCount {
		t.Errorf("received %d rows, expected %d", receivedCount, rowCount)
	}
}

func TestReadAheadOfAPortalStopsAtItsLimitWithoutAnError(t *testing.T) {
	for _, isFollower := range []bool{false, true} {
		node := &readAheadNode{testNode: newTestNode(t), requestsCompletion: !isFollower}
		node.isFollower.Store(isFollower)
		fetchLargePortal(t, node, 100, func() {
			require.WaitUntil(t, time.Minute, "the read-ahead", func() bool { return node.rowCount.Load() > clientsession.MaxReadAheadBytes/readAheadRowBytes })
		})
	}
}

func TestReadAheadOfAPortalStopsWhileMemoryIsScarce(t *testing.T) {
	reservedBytes := memory.Requests.LimitBytes()/2 + 1
	memory.Requests.Acquire(reservedBytes)
	defer memory.Requests.Release(reservedBytes)
	node := &readAheadNode{testNode: newTestNode(t), requestsCompletion: true}
	fetchLargePortal(t, node, 100, func() {
		if rowCount := node.rowCount.Load(); rowCount > 4 {
			t.Errorf("read %d rows for 2 fetched ones, expected at most 4", rowCount)
		}
	})
}

// A transaction resumes on a new leader only after the statement of its portal has completed.
func TestReadAheadCompletesAPortalThatFitsInFreeMemory(t *testing.T) {
	const rowCount = 16
	halfBytes := memory.Requests.LimitBytes() / 2
	for _, reservedBytes := range []int64{0, halfBytes - 12*readAheadRowBytes, halfBytes + 1} {
		t.Run(fmt.Sprint(reservedBytes), func(t *testing.T) {
			memory.Requests.Acquire(reservedBytes)
			defer memory.Requests.Release(reservedBytes)
			node := &readAheadNode{testNode: newTestNode(t), requestsCompletion: true, temporaryDirectory: t.TempDir()}
			var temporaryBytes int64
			fetchLargePortal(t, node, rowCount, func() {
				if temporaryBytes = diskspace.GetTemporaryBytes(); node.rowCount.Load() != rowCount {
					t.Errorf("read %d rows, expected %d", node.rowCount.Load(), rowCount)
				}
			})
			if freedBytes := temporaryBytes - diskspace.GetTemporaryBytes(); reservedBytes > halfBytes && freedBytes < (rowCount-2)*readAheadRowBytes {
				t.Errorf("the portal freed %d bytes of temporary files, expected all of its unfetched rows", freedBytes)
			}
		})
	}
}

func TestReadAheadStopsWithoutAnErrorIfItCannotSpill(t *testing.T) {
	reservedBytes := memory.Requests.LimitBytes()/2 + 1
	memory.Requests.Acquire(reservedBytes)
	defer memory.Requests.Release(reservedBytes)
	for directory, maxRowCount := range map[string]int{t.TempDir(): clientsession.MaxReadAheadBytes/readAheadRowBytes + 4, filepath.Join(t.TempDir(), "missing"): 4} {
		node := &readAheadNode{testNode: newTestNode(t), requestsCompletion: true, temporaryDirectory: directory}
		fetchLargePortal(t, node, maxRowCount+4, func() {
			if rowCount := node.rowCount.Load(); rowCount > int64(maxRowCount) {
				t.Errorf("read %d rows, expected at most %d", rowCount, maxRowCount)
			}
		})
	}
}
