package writer

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"quorate/internal/sql/session"
)

// A RowFeed keeps maxFeedBytes. A write that exceeds maxFeedWriteBytes leaves a gap.
const maxFeedBytes, maxFeedWriteBytes, feedEntryBytes = 8 << 20, 1 << 20, 64

// FeedEntry holds the rows that one write has changed in a PostgreSQL database.
type FeedEntry struct {
	// outdatedSequence identifies the last version that lacks the write.
	outdatedSequence uint64
	Database         string
	// Changes is a rowchange.Log.
	Changes []byte
}

// RowFeed lists the latest changes of rows while it has subscribers, so that a long transaction can apply them to its
// private copy. Any other change of a page, such as that of a job, leaves a gap. It is safe for concurrent use.
type RowFeed struct {
	subscriberCount atomic.Int32

	// Only the executor uses the next fields. isRecording and hasGap apply to the unsealed batch, whose entries are
	// in unsealed. The first committedCount of those precede the open transaction.
	isRecording, hasGap bool
	unsealed            []FeedEntry
	committedCount      int
	// explainedWriteCount is readset.ChangeIndex.WriteCount after the last transaction.
	explainedWriteCount uint64

	mutex sync.Mutex
	// entries has all changes after the version with firstSequence, unless that is 0. Its elements are immutable.
	entries       []FeedEntry
	firstSequence uint64
	sizeBytes     int
}

// Subscribe makes the feed cover the versions from the next sealed one on, until the one call of Unsubscribe.
func (f *RowFeed) Subscribe() { f.subscriberCount.Add(1) }

// Unsubscribe follows Subscribe.
func (f *RowFeed) Unsubscribe() { f.subscriberCount.Add(-1) }

// ListEntries returns the changes that lead from one published version to a later one, unless it lacks some.
func (f *RowFeed) ListEntries(fromSequence, toSequence uint64) (_ []FeedEntry, isComplete bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	findIndex := func(sequence uint64) int {
		index, _ := slices.BinarySearchFunc(f.entries, sequence, func(entry FeedEntry, sequence uint64) int { return cmp.Compare(entry.outdatedSequence, sequence) })
		return index
	}
	if f.firstSequence == 0 || fromSequence < f.firstSequence {
		return nil, false
	}
	return f.entries[findIndex(fromSequence):findIndex(toSequence)], true
}

// reset precedes the start of an executor.
func (f *RowFeed) reset() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isRecording, f.unsealed, f.committedCount = false, nil, 0
	f.entries, f.firstSequence, f.sizeBytes = nil, 0, 0
}

func (f *RowFeed) beginTransaction(writeCount uint64) {
	f.hasGap, f.unsealed = f.hasGap || writeCount != f.explainedWriteCount, f.unsealed[:f.committedCount]
}

func (f *RowFeed) endTransaction(hasCommitted bool, writeCount uint64) {
	if hasCommitted {
		f.committedCount = len(f.unsealed)
	}
	f.explainedWriteCount = writeCount
}

func (f *RowFeed) startWrite(connection *session.Session) {
	if f.isRecording {
		connection.StartChangeLog(maxFeedWriteBytes)
	} else if connection.ChangeLog() != nil {
		connection.StartChangeLog(0)
	}
}

// addWrite follows the statements of one transaction of command.
func (f *RowFeed) addWrite(connection *session.Session, command *Command) {
	if !f.isRecording {
		return
	}
	changes, isComplete := connection.ChangeLog().Bytes()
	for index := range command.Request.Statements {
		if statement := &command.Request.Statements[index]; statement.IsPostgres() {
			f.hasGap = f.hasGap || !isComplete
			f.unsealed = append(f.unsealed, FeedEntry{Database: statement.Settings.Database, Changes: slices.Clone(changes)})
			break
		}
	}
	connection.StartChangeLog(0)
}

// SealRowFeed must precede the seal of each batch.
func (h *Head) SealRowFeed() {
	e, f := h.executor, &h.executor.RowFeed
	wasRecording := f.isRecording
	f.beginTransaction(e.database.PageChanges.WriteCount())
	if f.isRecording = f.subscriberCount.Load() > 0; wasRecording || f.isRecording {
		f.publishEntries(e.sealedSequence, wasRecording && f.isRecording && !f.hasGap)
	}
	clear(f.unsealed)
	f.hasGap, f.unsealed, f.committedCount, f.explainedWriteCount = false, f.unsealed[:0], 0, e.database.PageChanges.WriteCount()
}

// publishEntries takes the batch that follows the version with outdatedSequence.
func (f *RowFeed) publishEntries(outdatedSequence uint64, isComplete bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !isComplete {
		if f.entries, f.firstSequence, f.sizeBytes = nil, 0, 0; f.isRecording {
			f.firstSequence = outdatedSequence + 1
		}
		return
	}
	for _, entry := range f.unsealed {
		entry.outdatedSequence = outdatedSequence
		f.entries, f.sizeBytes = append(f.entries, entry), f.sizeBytes+len(entry.Changes)+feedEntryBytes
	}
	for ; f.sizeBytes > maxFeedBytes; f.entries = f.entries[1:] {
		f.firstSequence, f.sizeBytes = f.entries[0].outdatedSequence+1, f.sizeBytes-len(f.entries[0].Changes)-feedEntryBytes
	}
}
