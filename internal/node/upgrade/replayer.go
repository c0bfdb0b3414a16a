package upgrade

import (
	"errors"
	"fmt"
	"time"

	"github.com/klauspost/compress/s2"

	"quorate/internal/consensus/raft"
	"quorate/internal/platform/codec"
	"quorate/internal/sql/database"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/storage/pagestore"
)

// An entry of format 1 is that number, one of these kinds, and a body.
const (
	commandSQL = iota + 1
	commandPutRecord
	commandDeleteRecord
	commandTrimRecords
	commandBeginRestore
	commandRestorePages
	commandFinishRestore
	commandAbortRestore
)

const (
	legacyEntryFormat  = 1
	restoreIdleTimeout = 10 * time.Minute
)

// IsLegacyEntry reports whether release 0.1.0 or 0.2.0 logged the command in entry.
func IsLegacyEntry(entry raft.Entry) bool {
	return entry.Kind == raft.EntryCommand && len(entry.Data) >= 2 && entry.Data[0] == legacyEntryFormat
}

// Replayer applies consecutive legacy entries to the store's writer, whose user commits the pages.
type Replayer struct {
	pages              *pagestore.Writer
	temporaryDirectory string
	state              legacyState
	records            database.Records
	rings              *keyRings

	session *session.Session // It is opened on demand.
	journal *sqlite.TemporaryFile
	work    workEstimate
}

// NewReplayer continues from the latest version of target. The caller must close the Replayer.
func NewReplayer(target *database.Database) (*Replayer, error) {
	r := &Replayer{
		pages: target.Store.Writer(), temporaryDirectory: target.TemporaryDirectory, records: target.Catalog().Records,
		journal: sqlite.NewTemporaryFile(target.TemporaryDirectory),
	}
	var err error
	if r.state, err = readState(r.pages); err != nil {
		return nil, err
	}
	r.rings = newKeyRings(r.pages, r.pages, &r.state)
	return r, errors.Join(r.rings.keys.buildIndex(), r.rings.results.buildIndex())
}

// Close releases the connection to SQLite. The next Replay opens another.
func (r *Replayer) Close() {
	if r.session != nil {
		r.session.Close()
		r.session = nil
	}
	r.journal.Reset()
}

// Replay applies entry. The error wraps ErrUncertain if the outcome may differ from that in the
// release that logged it. After any error the Replayer can only be closed.
func (r *Replayer) Replay(entry raft.Entry) error {
	kind, body := entry.Data[1], codec.NewReader(entry.Data[2:])
	var err error
	switch kind {
	case commandSQL:
		err = r.replaySQL(&body)
	case commandPutRecord, commandDeleteRecord, commandTrimRecords:
		err = r.replayRecordChange(kind, &body)
	case commandBeginRestore, commandRestorePages, commandFinishRestore, commandAbortRestore:
		err = r.replayRestoreStep(kind, &body)
	default:
		body.Fail("unknown command kind %d", kind)
	}
	if err := errors.Join(err, body.Err(), r.state.write(r.pages)); err != nil {
		return fmt.Errorf("replay entry %d of an earlier release: %w", entry.Index, err)
	}
	return nil
}

func (r *Replayer) replayRecordChange(kind byte, body *codec.Reader) error {
	var changed database.Records
	switch key := body.ReadString(); kind {
	case commandPutRecord:
		changed = r.records.WithValue(key, append([]byte{}, body.ReadBytes()...))
	case commandDeleteRecord:
		changed = r.records.WithValue(key, nil)
	default:
		changed = r.records.WithNewest(key, int(body.ReadUint()))
	}
	encoded := changed.AppendTo(nil)
	if len(encoded) > database.MaxRecordBytes {
		return nil
	}
	r.records, r.state.RecordBytes = changed, uint64(len(encoded))
	return database.WritePages(r.pages, database.SystemSpace, 1, encoded)
}

func (r *Replayer) replayRestoreStep(kind byte, body *codec.Reader) error {
	restoreID, unixMilliseconds, overwrite := body.ReadUint(), body.ReadInt(), body.ReadBool()
	offset, compressedPages := body.ReadUint(), body.ReadBytes()
	if kind == commandBeginRestore {
		if mayReplace, err := r.mayReplaceDatabase(overwrite); !mayReplace {
			return err
		}
		if err := r.discardStagedPages(); err != nil {
			return err
		}
		r.state.RestoreID = restoreID
	}
	stagedCount := r.pages.PageCount(r.state.getStagingSpace())
	switch {
	case restoreID != r.state.RestoreID:
		return nil
	case kind == commandAbortRestore:
		return r.discardStagedPages()
	case offset != uint64(stagedCount)*pagestore.PageSize:
		return nil
	case kind == commandFinishRestore:
		mayReplace, err := r.mayReplaceDatabase(overwrite)
		if mayReplace {
			r.Close()
			r.state.LiveSpace ^= 1
			r.state.SchemaEpoch++
		}
		return errors.Join(err, r.discardStagedPages())
	}
	r.state.RestoreDeadline = uint64(unixMilliseconds + restoreIdleTimeout.Milliseconds())
	if kind == commandBeginRestore {
		return nil
	}
	content, err := s2.Decode(nil, compressedPages)
	return errors.Join(err, database.WritePages(r.pages, r.state.getStagingSpace(), stagedCount, content))
}

func (r *Replayer) mayReplaceDatabase(overwrite bool) (bool, error) {
	if overwrite {
		return true, nil
	}
	if err := r.openSession(); err != nil {
		return false, err
	}
	objectCount, err := r.session.QueryInteger(database.CountObjectsSQL)
	return err == nil && objectCount == 0, err
}

func (r *Replayer) discardStagedPages() error {
	r.state.RestoreID, r.state.RestoreDeadline = 0, 0
	return r.pages.Truncate(r.state.getStagingSpace(), 0)
}
