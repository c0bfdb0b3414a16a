package session

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/translate"
)

// rebuildState finds the rebuilds of one transaction that would make a typed table untyped. They are refused
// at the commit, so that a client that ignores errors cannot commit a part of one.
type rebuildState struct {
	// removedTypedTables were marked as typed when the transaction dropped or renamed them.
	removedTypedTables []string
	// flagsByTable is keyed by lowercase name.
	flagsByTable map[string]rebuildFlags
	// savedState is the state before the innermost savepoint, whose name is savepointName, or nil.
	savedState    *rebuildState
	savepointName string
}

type rebuildFlags uint8

const (
	// flagRebuilt distinguishes a rebuild from a new table: a write to another table read the old table.
	flagRebuilt rebuildFlags = 1 << iota
	// flagRenamed also indicates a rebuild: the name was in RENAME TO.
	flagRenamed
	// flagDeclaredUntyped distinguishes the client's marker comment from that of translate.MarkDefinition.
	flagDeclaredUntyped
)

func (r *rebuildState) addFlags(table string, flags rebuildFlags) {
	if r.flagsByTable == nil {
		r.flagsByTable = map[string]rebuildFlags{}
	}
	r.flagsByTable[strings.Clone(strings.ToLower(table))] |= flags
}

// applySavepointCommand follows the success of command.
func (r *rebuildState) applySavepointCommand(command savepointCommand) {
	if command.operation != "BEGIN" {
		target := r
		for target.savedState != nil && !sqlite.IsSameName(target.savepointName, command.name) {
			target = target.savedState
		}
		if target.savedState == nil {
			return
		}
		if command.operation == "RELEASE" {
			r.savedState, r.savepointName = target.savedState.savedState, target.savedState.savepointName
			return
		}
		*r = *target.savedState // ROLLBACK TO keeps the savepoint open.
	}
	saved := *r
	r.flagsByTable, r.savedState, r.savepointName = maps.Clone(r.flagsByTable), &saved, command.name
}

// recordSourceTables precedes each statement from the first schema change of the transaction on.
func (r *rebuildState) recordSourceTables(statement *preparedStatement) {
	if statement.createdTable == "" && statement.traits&(TraitWrites|TraitChangesSchema) != TraitWrites {
		return
	}
	for _, table := range statement.usedTables {
		isWritten := slices.ContainsFunc(statement.writes, func(write tableWrite) bool { return strings.EqualFold(write.table, table) })
		isRemoved := slices.ContainsFunc(r.removedTypedTables, func(removed string) bool { return strings.EqualFold(removed, table) }) &&
			r.flagsByTable[strings.ToLower(table)]&flagRenamed == 0
		if !isWritten && !isRemoved && !strings.EqualFold(statement.createdTable, table) {
			r.addFlags(table, flagRebuilt)
		}
	}
}

// recordDeclaredTyping precedes sql, a schema change as the client wrote it.
func (r *rebuildState) recordDeclaredTyping(sql string) {
	if table := translate.FindDeclaredUntypedTable(sql); table != "" {
		r.addFlags(table, flagDeclaredUntyped)
	}
}

func (r *rebuildState) recordRename(oldName, newName string) {
	r.addFlags(newName, flagRenamed|r.flagsByTable[strings.ToLower(oldName)])
	r.flagsByTable[strings.ToLower(oldName)] = flagRenamed
}

// recordRenamedTableDrop follows the drop of table. If formerName is still free, the rename and the drop
// are equivalent to a drop of formerName.
func (s *Session) recordRenamedTableDrop(table, formerName string) error {
	relation, err := s.readRelation(formerName)
	if relation == nil && err == nil {
		r := &s.transaction.rebuilds
		r.addFlags(formerName, r.flagsByTable[strings.ToLower(table)]&flagRebuilt)
		r.flagsByTable[strings.ToLower(formerName)] &^= flagRenamed
	}
	return err
}

// recordRemovedTyping precedes a statement that drops or renames table.
func (s *Session) recordRemovedTyping(table string) error {
	relation, err := s.readRelation(table)
	if relation != nil && relation.HasTypedMarker() {
		s.transaction.rebuilds.removedTypedTables = append(s.transaction.rebuilds.removedTypedTables, table)
	}
	return err
}

// checkRebuiltTyping precedes the commit.
func (s *Session) checkRebuiltTyping() error {
	for _, table := range s.transaction.rebuilds.removedTypedTables {
		replacements, err := s.listReplacements(table)
		if err != nil {
			return err
		}
		for _, replacement := range replacements {
			relation, err := s.readRelation(replacement)
			if relation != nil && err == nil && s.transaction.rebuilds.flagsByTable[strings.ToLower(replacement)]&flagDeclaredUntyped == 0 {
				err = relation.CheckReplacesTypedTable(table)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// listCopiesSQL selects the tables that have a conventional name for the copy in a rebuild of the table %[1]s.
const listCopiesSQL = `SELECT name FROM sqlite_schema WHERE type = 'table'
	AND name COLLATE NOCASE IN ('new_' || %[1]s, '_new_' || %[1]s, '__new_' || %[1]s, %[1]s || '_new')`

// listReplacements returns the tables that replace table. If its name is free, a later transaction can rename a
// copy. A refusal would then come after the loss of the old table, so the copy is recognized by its name now.
func (s *Session) listReplacements(table string) (names []string, _ error) {
	relation, err := s.readRelation(table)
	switch {
	case err != nil:
	case relation == nil:
		err = s.ForEachRow(fmt.Sprintf(listCopiesSQL, syntax.QuoteString(table)), func(row []query.Value) error {
			names = append(names, string(row[0].Bytes()))
			return nil
		})
	case s.transaction.rebuilds.flagsByTable[strings.ToLower(table)]&(flagRebuilt|flagRenamed) != 0:
		names = []string{table}
	}
	return names, err
}
