package sqltest

import (
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/writer"
)

func TestRestoreEndsTheSerializableTransactionsThatMayHoldSequenceValues(t *testing.T) {
	node := newTestNode(t)
	d := node.CreateDatabase("shop", createOrderSQL)
	backup, options := node.readBackup(), service.TransactionOptions{IsResumable: true}
	committing, continuing, resuming := node.beginWithOptions(options), node.beginWithOptions(options), node.beginWithOptions(options)
	for _, open := range []testTransaction{committing, continuing, resuming} {
		open.runPostgres(d, insertOrderSQL)
	}
	require.NoError(t, node.restoreFrom(backup, true))

	requireEqual[error](t, committing.commitToNode(), writer.ErrRestored)
	requireEqual[error](t, continuing.Run(t.Context(), d.NewStatement(insertOrderSQL), &query.Collector{}), writer.ErrRestored)
	options.ResumedLog = resuming.ExportLog()
	resuming.Suspend()
	_, err := node.Begin(t.Context(), options)
	requireEqual[error](t, err, writer.ErrRestored)

	options.ResumedLog = ""
	later := node.beginWithOptions(options)
	requireEqual(t, later.runPostgres(d, insertOrderSQL), "1")
	options.ResumedLog = later.ExportLog()
	later.Suspend()
	node.beginWithOptions(options).mustCommit()
	requireEqual(t, d.MustRun("SELECT id FROM orders"), "1")
}

func TestTransactionFromBeforeARestoreDoesNotResumeUnderTheNextLeader(t *testing.T) {
	for _, options := range []service.TransactionOptions{{IsResumable: true}, readCommittedOptions} {
		node := newTestNode(t)
		d := node.CreateDatabase("shop", createOrderSQL)
		backup := node.readBackup()
		earlier := node.beginWithOptions(options)
		earlier.runPostgres(d, insertOrderSQL)
		earlierLog := earlier.ExportLog()
		earlier.Rollback()
		require.NoError(t, node.restoreFrom(backup, true))
		later := node.beginWithOptions(options)
		requireEqual(t, later.runPostgres(d, insertOrderSQL), "1")
		node.restartWriter()

		options.ResumedLog = earlierLog
		_, err := node.Begin(t.Context(), options)
		requireEqual[error](t, err, writer.ErrRestored)
		options.ResumedLog = later.ExportLog()
		later.Suspend()
		node.beginWithOptions(options).mustCommit()
		requireEqual(t, d.MustRun("SELECT id FROM orders"), "1")
	}
}
