package feed

import (
	"slices"

	"quorate/internal/query/change"
	"quorate/internal/sql/database"
	"quorate/internal/storage/pagestore"
)

func loadSelectedTables(source *database.Database, pinned *pagestore.Version, slot *change.Slot) (version, []*table, error) {
	opened, err := openVersion(source, pinned)
	if err != nil {
		return opened, nil, err
	}
	loaded, err := loadSchema(opened.File, []string{slot.Database}, nil)
	if err != nil {
		return opened, nil, err
	}
	return opened, slices.DeleteFunc(loaded.tables, func(candidate *table) bool { return !slot.Selects(candidate.Table) }), nil
}

// ListTables returns the tables of pinned that slot selects.
func ListTables(source *database.Database, pinned *pagestore.Version, slot *change.Slot) (definitions []*change.Table, _ error) {
	_, tables, err := loadSelectedTables(source, pinned, slot)
	for _, selected := range tables {
		definitions = append(definitions, selected.Table)
	}
	return definitions, err
}

// ReadSnapshot passes one batch to handle that creates and fills the tables that slot selects in pinned, which is current at index.
func ReadSnapshot(source *database.Database, pinned *pagestore.Version, index uint64, slot *change.Slot, handle change.Handler) error {
	opened, tables, err := loadSelectedTables(source, pinned, slot)
	if err != nil {
		return err
	}
	rows := rowEmitter{handle: handle, event: change.Event{Index: index}}
	err = rows.emit(change.KindBegin, nil, nil)
	for position := 0; position < len(tables) && err == nil; position++ {
		err = rows.emit(change.KindDefine, tables[position].Table, nil)
	}
	for position := 0; position < len(tables) && err == nil; position++ {
		err = rows.emitAllRows(tables[position], opened.File)
	}
	if err != nil {
		return err
	}
	return rows.emit(change.KindCommit, nil, nil)
}
