package archive_test

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/api"
	"quorate/client"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
	"quorate/internal/harness/workload"
)

// freightLoad sends the freight mix and checks every answer.
type freightLoad struct {
	*fixture
	ledger     *workload.Ledger
	group      errgroup.Group
	writeCount atomic.Int64
	isStopped  atomic.Bool
}

func startFreightLoad(f *fixture) *freightLoad {
	database, load := workload.NewClientDatabase(f.client, workload.DialectSQLite), &freightLoad{fixture: f}
	dataset, err := workload.NewDataset(workload.SchemaFreight, 30_000, 1)
	require.NoError(f.t, err)
	_, err = workload.Load(f.newContext(), database, dataset, func(int64) {})
	require.NoError(f.t, err)
	load.ledger, err = workload.OpenLedger(f.newContext(), database, dataset)
	require.NoError(f.t, err)
	for index := range 8 {
		source := load.ledger.NewSource(index, workload.Mix{WriteFraction: 0.7}, 1)
		load.group.Go(func() error {
			defer load.isStopped.Store(true)
			for ; !load.isStopped.Load(); time.Sleep(10 * time.Millisecond) {
				if err := load.runOperation(source.IssueOperation(source.DrawKind())); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return load
}

func (l *freightLoad) runOperation(operation workload.Operation) error {
	var request client.Request
	for _, statement := range operation.Kind.GetStatements(workload.DialectSQLite) {
		var values []any
		for _, parameter := range statement.Parameters {
			text := string(operation.AppendParameter(nil, parameter))
			if integer, err := strconv.ParseInt(text, 10, 64); err == nil && !parameter.IsText() {
				values = append(values, integer)
			} else {
				values = append(values, text)
			}
		}
		request.Statements = append(request.Statements, client.NewStatement(statement.SQL, values...))
	}
	response, err := l.client.Run(l.t.Context(), request)
	if err != nil {
		return err
	}
	if operation.Kind.IsWrite() {
		operation.RecordAcknowledgement()
		l.writeCount.Add(1)
		return nil
	}
	rows := make([]workload.Row, len(response.Results[0].Rows))
	for index, row := range response.Results[0].Rows {
		for _, value := range row {
			rows[index] = append(rows[index], fmt.Append(nil, value))
		}
	}
	return operation.CheckAnswer(rows)
}

func (l *freightLoad) waitForWrites() {
	expected := l.writeCount.Load() + 200
	require.WaitUntil(l.t, clustertest.Timeout, "200 more writes", func() bool { return l.writeCount.Load() >= expected || l.isStopped.Load() })
}

func TestDestroyedClusterIsRestoredToTheSecondBeforeAMistakenDelete(t *testing.T) {
	t.Parallel() // SeaweedFS delays writes during its first 15 s.
	server, environment := startS3Server(t)
	keyPath := filepath.Join(t.TempDir(), "archive-key")
	f := newFixture(t, localcluster.Options{NodeCount: 5},
		append(environment, "QUORATE_ARCHIVE_KEY_FILE="+keyPath, "QUORATE_ARCHIVE_CHECKPOINT_INTERVAL=4s")...)
	f.runCommand(true, "", "secret", "generate", keyPath)
	f.startCluster()
	load := startFreightLoad(f)
	for round := range 4 {
		leader, followers, err := f.FindVoters(f.newContext())
		require.NoError(t, err)
		if round == 2 { // The store hangs while the leader is replaced.
			require.NoError(t, server.Signal(syscall.SIGSTOP))
			f.waitForStatus(func(status api.Status) bool { return status.Archive.LagSeconds > 2 })
		}
		f.replaceNode([]*localcluster.Node{leader, followers[0]}[round%2])
		load.waitForWrites()
		require.NoError(t, server.Signal(syscall.SIGCONT))
	}
	load.isStopped.Store(true)
	require.NoError(t, load.group.Wait())

	lastSecond := time.Now().Add(time.Second + time.Millisecond).Truncate(time.Second)
	time.Sleep(time.Until(lastSecond))
	f.executeSQL("DELETE FROM invoices")
	f.executeSQL("UPDATE accounts SET balance_cents = 0")
	clusterID := f.waitForArchive().ClusterID
	f.destroyNodes()
	f.expectIntactHistories(1)
	f.expectRestoredText("SELECT count(*) FROM invoices", "0")

	require.NoError(t, f.StartNodes())
	f.waitForStatus(func(status api.Status) bool {
		return status.UptimeSeconds > 2 && status.LastLogIndex == 0 && strings.Contains(status.Reason, "--discard-cluster "+clusterID)
	})
	f.KillNodes()
	f.environment = append(f.environment, "QUORATE_DISCARD_CLUSTER="+clusterID)
	f.startCluster()
	f.waitForArchive()
	f.runCommand(false, "choose one with --history", "restore")
	f.runCommand(true, "Restored history "+clusterID, "restore", "--time", lastSecond.Format(time.RFC3339))
	audit, err := load.ledger.AuditDatabase(f.newContext(), workload.NewClientDatabase(f.client, workload.DialectSQLite))
	require.NoError(t, err)
	t.Logf("%+v", audit)
	if audit.Violations.Count > 0 || audit.UnknownWriteCount > 0 || audit.AcknowledgedWriteCount != load.writeCount.Load() ||
		audit.InvoicedCents == 0 || audit.InvoicedCents != audit.BilledCents {
		t.Fatalf("audit = %+v, expected exactly the %d acknowledged writes", audit, load.writeCount.Load())
	}
}
