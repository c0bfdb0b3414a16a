package upgrade

import (
	"errors"

	"quorate/internal/sql/database"
	"quorate/internal/sql/idempotency"
	"quorate/internal/storage/pagestore"
)

// retainedEntryCount is the number of latest log entries whose keys state format 1 always holds.
const retainedEntryCount = 1 << 20

// Convert is a writer.Migration from state format 1. It abandons any unfinished restore. It truncates
// the spaces that it rewrites, because their bytes depend on which release applied each entry.
func Convert(pages *pagestore.Writer, state *database.State, records database.Records, keys *idempotency.Table) error {
	source := pages.Head()
	legacy, err := readState(source)
	if err != nil {
		return err
	}
	rings := newKeyRings(nil, source, &legacy)
	state.IsLegacy = false
	err = errors.Join(
		pages.Truncate(state.StagingSpace(), 0), pages.Truncate(database.SystemSpace, 0), pages.Truncate(database.IdempotencySpace, 0),
		state.WriteRecords(pages, records), state.Write(pages), keys.Load(pages), rings.results.buildIndex())
	if err != nil {
		return err
	}
	lastIndex := source.Index()
	if legacy.Keys.Tail > 0 {
		keys.RecordEviction(lastIndex - min(lastIndex, retainedEntryCount))
	}
	return rings.keys.visitRecords(func(_ uint64, key idempotency.Key, record idempotency.Record) error {
		record, err := rings.resolveReference(record)
		return errors.Join(err, keys.Add(key, record, lastIndex))
	})
}
