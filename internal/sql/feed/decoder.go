// Package feed turns changesets into the events of the change feed. It reads only the pages of the two versions, so it costs the
// writer nothing, and sees every kind of write alike: transactions, long writes, schema changes, VACUUM and restores.
package feed

import (
	"maps"
	"slices"

	"quorate/internal/query/change"
	"quorate/internal/sql/database"
	"quorate/internal/sql/rowdiff"
)

// Decoder follows consecutive changesets. It is not safe for concurrent use.
type Decoder struct {
	database *database.Database
	tracker  rowdiff.Tracker
	// schema, if set, is that of the version after the last step, which has nextSequence.
	schema       *schema
	nextSequence uint64
	// selected has the tables of schema that slots select, by their roots. roots has those and the catalog's, and is nil if it is outdated.
	slots    []change.Slot
	selected map[uint32]*table
	roots    []uint32

	changedPages []uint32
	rows         rowEmitter
}

// NewDecoder returns a Decoder for the versions of source.
func NewDecoder(source *database.Database) *Decoder { return &Decoder{database: source} }

// Reset frees the memory that makes consecutive steps fast.
func (d *Decoder) Reset() { *d = Decoder{database: d.database} }

// Decode passes the batch of step to handle. The batch may have no event between its begin and its commit.
func (d *Decoder) Decode(step *Step, handle change.Handler) error {
	if step.Before.Sequence() != d.nextSequence {
		d.Reset()
	}
	d.rows.handle, d.rows.event = handle, change.Event{Index: step.Index, UnixMilliseconds: step.UnixMilliseconds}
	err := d.rows.emit(change.KindBegin, nil, nil)
	if err == nil {
		err = d.decodeChanges(step)
	}
	if d.nextSequence = step.After.Sequence(); err != nil {
		d.Reset()
		return err
	}
	return d.rows.emit(change.KindCommit, nil, nil)
}

func (d *Decoder) decodeChanges(step *Step) error {
	before, err := openVersion(d.database, step.Before)
	if err != nil {
		return err
	}
	after, err := openVersion(d.database, step.After)
	if err != nil {
		return err
	}
	if err := d.selectTables(&before, step.Slots); err != nil {
		return err
	}
	d.changedPages = appendChangedPages(d.changedPages[:0], &before, &after, step.Targets)
	if err := d.tracker.Begin(before.File, after.File, d.roots, d.changedPages); err != nil {
		return err
	}
	if before.state.SchemaVersion() != after.state.SchemaVersion() || !before.Header.HasSchemaOf(&after.Header) ||
		slices.Contains(d.tracker.ListDirtyRoots(), d.schema.catalogRoot) {
		return d.decodeSchemaChange(&before, &after)
	}
	for _, root := range d.tracker.ListDirtyRoots() {
		if err := d.emitDifference(root, d.selected[root]); err != nil {
			return err
		}
	}
	d.tracker.Finish()
	return nil
}

// selectTables updates the schema, the selected tables and the roots for slots.
func (d *Decoder) selectTables(before *version, slots []change.Slot) (err error) {
	if d.roots != nil && len(slots) == len(d.slots) && (len(slots) == 0 || &slots[0] == &d.slots[0]) {
		return nil
	}
	if databases := listDatabases(slots); d.schema == nil || !slices.Equal(databases, d.schema.databases) {
		if d.schema, err = loadSchema(before.File, databases, d.schema); err != nil {
			return err
		}
	}
	d.slots, d.selected = slots, map[uint32]*table{}
	for _, candidate := range d.schema.tables {
		if d.isSelected(candidate) {
			d.selected[candidate.root] = candidate
		}
	}
	if d.roots = slices.AppendSeq([]uint32{}, maps.Keys(d.selected)); d.schema.catalogRoot != 0 {
		d.roots = append(d.roots, d.schema.catalogRoot)
	}
	slices.Sort(d.roots)
	return nil
}

func listDatabases(slots []change.Slot) (databases []string) {
	for _, slot := range slots {
		databases = append(databases, slot.Database)
	}
	slices.Sort(databases)
	return slices.Compact(databases)
}

func (d *Decoder) isSelected(candidate *table) bool {
	return slices.ContainsFunc(d.slots, func(slot change.Slot) bool { return slot.Selects(candidate.Table) })
}

func (d *Decoder) emitDifference(oldRoot uint32, current *table) error {
	difference, err := d.tracker.Compare(oldRoot, current.root)
	if err != nil {
		return err
	}
	return d.rows.emitChanges(current, func(visit func(rowdiff.Change) error) error {
		if current.layout.keyFieldCount == 0 {
			return difference.VisitByRowid(visit)
		}
		return difference.VisitByKey(current.layout.appendKey, visit)
	})
}
