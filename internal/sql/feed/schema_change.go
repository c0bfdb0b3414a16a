package feed

import (
	"slices"

	"quorate/internal/query/change"
)

// tablePair is one table before and after a schema change. A missing side is nil.
type tablePair struct {
	previous, current *table
	// isContinued says that the rows are compared. Otherwise all rows of current are new.
	isContinued bool
	// isReplaced says that some slot selects only one side, and must see the other as a different table.
	isReplaced bool
}

// pairTables returns the pairs of which a slot selects a side.
func (d *Decoder) pairTables(next *schema, isRestore bool) (pairs []tablePair) {
	unmatched, unmatchedByRoot := map[tableKey]*table{}, map[uint32]*table{}
	for _, previous := range d.schema.tables {
		unmatched[previous.getKey()] = previous
	}
	for _, current := range next.tables {
		pairs = append(pairs, tablePair{previous: unmatched[current.getKey()], current: current})
		delete(unmatched, current.getKey())
	}
	for _, previous := range unmatched {
		unmatchedByRoot[previous.root] = previous
	}
	for index := range pairs {
		pair := &pairs[index]
		if renamed := unmatchedByRoot[pair.current.root]; pair.previous == nil && renamed != nil && renamed.OID+pair.current.OID == 0 && pair.current.continuesRowsOf(renamed) {
			pair.previous = renamed
			delete(unmatched, renamed.getKey())
		}
		if pair.previous != nil {
			pair.isReplaced = slices.ContainsFunc(d.slots, func(slot change.Slot) bool {
				return slot.Plugin == "" && slot.Selects(pair.previous.Table) != slot.Selects(pair.current.Table)
			})
			pair.isContinued = !pair.isReplaced && pair.current.continuesRowsOf(pair.previous) && pair.current.keepsValuesOf(pair.previous, isRestore)
		}
	}
	for _, previous := range d.schema.tables {
		if unmatched[previous.getKey()] != nil {
			pairs = append(pairs, tablePair{previous: previous})
		}
	}
	return slices.DeleteFunc(pairs, func(pair tablePair) bool {
		return (pair.previous == nil || !d.isSelected(pair.previous)) && (pair.current == nil || !d.isSelected(pair.current))
	})
}

// decodeSchemaChange replaces the step that the tracker has begun.
func (d *Decoder) decodeSchemaChange(before, after *version) error {
	next, err := loadSchema(after.File, d.schema.databases, d.schema)
	if err != nil {
		return err
	}
	pairs := d.pairTables(next, before.state.LiveSpace() != after.state.LiveSpace())
	var roots []uint32
	for _, pair := range pairs {
		if pair.isContinued {
			roots = append(roots, pair.previous.root)
		}
	}
	slices.Sort(roots)
	if err := d.tracker.Begin(before.File, after.File, roots, d.changedPages); err != nil {
		return err
	}
	if err := d.emitTableEvents(pairs); err != nil {
		return err
	}
	for _, pair := range pairs {
		if pair.isContinued {
			err = d.emitDifference(pair.previous.root, pair.current)
		} else if pair.current != nil {
			err = d.rows.emitAllRows(pair.current, after.File)
		}
		if err != nil {
			return err
		}
	}
	d.tracker.Finish()
	d.schema, d.roots = next, nil
	return nil
}

// emitTableEvents keeps the truncations together, because a subscriber must apply those of related tables at once.
func (d *Decoder) emitTableEvents(pairs []tablePair) error {
	for _, kind := range []change.Kind{change.KindDrop, change.KindDefine, change.KindTruncate} {
		for _, pair := range pairs {
			var err error
			switch isNew := pair.previous == nil || pair.isReplaced; {
			case kind == change.KindDrop && (pair.current == nil || pair.isReplaced):
				err = d.rows.emit(kind, pair.previous.Table, nil)
			case pair.current == nil:
			case kind == change.KindDefine && isNew:
				err = d.rows.emit(kind, pair.current.Table, nil)
			case kind == change.KindDefine && !pair.current.hasDefinitionOf(pair.previous):
				err = d.rows.emit(kind, pair.current.Table, pair.previous.Table)
			case kind == change.KindTruncate && pair.previous != nil && !pair.isContinued:
				err = d.rows.emit(kind, pair.current.Table, nil)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
