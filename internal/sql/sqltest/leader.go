// Package sqltest runs the readers, the transactions and the writer together, without consensus.
package sqltest

import (
	"cmp"
	"errors"
	"sync"
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/sql/database"
	"quorate/internal/sql/job"
	"quorate/internal/sql/reader"
	"quorate/internal/sql/transaction"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/changeset"
	"quorate/internal/storage/pagestore"
)

// Options configures OpenLeader. A zero field selects its default.
type Options struct {
	Database           database.Options
	Writer             writer.Options
	Transactions       transaction.Options
	ReaderCount        int
	OnJobPhase         func(api.Job)
	StagedLease        time.Duration
	MaxSortBytes       int64
	MaxDirectPageCount int
	// ResumesBuilds lets an index build outlive its epoch, as from cluster version 6 on.
	ResumesBuilds bool
}

// Leader is a database whose batches commit at once.
type Leader struct {
	*reader.Pool
	*transaction.Manager
	Store    *pagestore.Store
	Database *database.Database
	Writer   *writer.Writer
	Jobs     *job.Manager
	// Entries is the log, and LastIndex counts its changesets. They may be read while no write is in progress.
	Entries   [][]byte
	LastIndex uint64
	// BeforePublish, if set while the writer is stopped, is called before each batch commits.
	BeforePublish func()
	// Close is also called when the test ends.
	Close func()

	t         testing.TB
	publisher sync.WaitGroup
}

// OpenLeader returns a Leader on store whose writer has started.
func OpenLeader(t testing.TB, store *pagestore.Store, options Options) *Leader {
	options.Database.TemporaryDirectory = t.TempDir()
	l := &Leader{t: t, Store: store, Database: database.New(store, options.Database), LastIndex: store.Writer().Head().Index()}
	var err error
	l.Writer, err = writer.New(l.Database, options.Writer)
	require.NoError(t, errors.Join(err, l.Database.RefreshCatalog()))
	l.Pool = reader.NewPool(l.Database, cmp.Or(options.ReaderCount, 256))
	l.Jobs = job.NewManager(l.Database, l.Writer)
	l.Jobs.OnPhase, l.Jobs.CanResumeBuilds = options.OnJobPhase, func() bool { return options.ResumesBuilds }
	l.Jobs.StagedLease, l.Jobs.MaxSortBytes, l.Jobs.MaxDirectPageCount = options.StagedLease, options.MaxSortBytes, options.MaxDirectPageCount
	l.Manager = transaction.NewManager(l.Database, l.Writer, l.Jobs, options.Transactions)
	l.StartWriter()
	l.Close = sync.OnceFunc(func() {
		l.StopWriter()
		l.Jobs.Close()
		l.Database.Close()
		l.Manager.Close()
		l.Pool.Close()
		require.NoError(t, l.Writer.Close())
	})
	t.Cleanup(l.Close)
	return l
}

// StartWriter starts an epoch.
func (l *Leader) StartWriter() {
	batches, err := l.Jobs.Start()
	require.NoError(l.t, err)
	l.publisher.Go(func() {
		encoder := new(changeset.Encoder)
		for batch := range batches {
			err := encoder.Encode(batch.Change, changeset.Header{Format: changeset.FirstFormat}, func(entry []byte) error {
				l.Entries = append(l.Entries, entry)
				return nil
			})
			if l.LastIndex++; l.BeforePublish != nil {
				l.BeforePublish()
			}
			batch.Finish(l.LastIndex, errors.Join(err, l.Store.Publish(batch.Change, l.LastIndex, nil), l.Database.RefreshCatalog()))
		}
	})
}

// DisableKeepers ends the periodic searches for expired rows and stale statistics, whose connections take memory for a moment.
func (l *Leader) DisableKeepers() {
	l.StopWriter()
	l.Jobs.Close()
	l.Jobs.ExpiryInterval, l.Jobs.StatisticsInterval = 24*time.Hour, 24*time.Hour
	l.StartWriter()
}

// StopWriter ends the epoch.
func (l *Leader) StopWriter() {
	err := l.Writer.Stop()
	l.publisher.Wait()
	require.NoError(l.t, errors.Join(err, l.Writer.Discard()))
}
