package lower

import (
	"slices"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/sql/sqlstate"
)

// If one write of a statement gives a row a foreign key, and a later one removes that key from the parent, PostgreSQL
// reports a violation. SQLite would apply the key's action to the row instead.

// keyWrite is a write that has steps, and whose rows a later write may orphan.
type keyWrite struct {
	write *ir.Write
	// rows has their rowids, or is nil if those are unknown.
	rows *buffer
}

// listAssignedKeys returns the foreign keys that child may assign and whose action parent may trigger.
func listAssignedKeys(p *planner, child, parent *ir.Write) []catalog.TableConstraint {
	assignsAny := func(write *ir.Write, numbers []int) bool {
		return slices.ContainsFunc(listUpdates(write), func(assignment ir.Assignment) bool { return slices.Contains(numbers, assignment.Index+1) })
	}
	hasAction := func(action catalog.Action) bool {
		return action != catalog.ActionNone && action != catalog.ActionRestrict
	}
	return slices.DeleteFunc(p.statement.Database.ListReferencingKeys(parent.Target.Relation.OID), func(key catalog.TableConstraint) bool {
		isAssigned := key.Table.OID == child.Target.Relation.OID && (slices.Contains(listEvents(child), catalog.EventInsert) || assignsAny(child, key.Columns))
		isTriggered := slices.Contains(listEvents(parent), catalog.EventDelete) && hasAction(key.ForeignKey.OnDelete) ||
			assignsAny(parent, key.ForeignKey.Columns) && hasAction(key.ForeignKey.OnUpdate)
		return !isAssigned || !isTriggered
	})
}

// mayBeOrphaned reports whether another write of the statement has keys of listAssignedKeys with write.
func mayBeOrphaned(p *planner, write *ir.Write) (found bool) {
	if p.sharedTables != nil {
		ir.Walker{VisitWrite: func(other *ir.Write) {
			found = found || other.Target != write.Target && len(listAssignedKeys(p, write, other)) > 0
		}}.WalkStatement(p.statement)
	}
	return found
}

// recordKeyWrite follows the steps of write.
func (p *planner) recordKeyWrite(write *ir.Write) {
	recorded := keyWrite{write: write}
	if changes := p.changes[write.Target.Relation.OID]; len(changes) > 0 {
		recorded.rows = changes[len(changes)-1].written
	}
	p.keyWrites = append(p.keyWrites, recorded)
}

// mayOrphanRows reports whether write has keys of listAssignedKeys with an earlier write.
func mayOrphanRows(p *planner, write *ir.Write) bool {
	return slices.ContainsFunc(p.keyWrites, func(earlier keyWrite) bool { return len(listAssignedKeys(p, earlier.write, write)) > 0 })
}

const orphanFeature = "assigning a foreign key whose parent the same statement then deletes or changes"

// addOrphanChecks follows the search of a DELETE. Its steps fail if an earlier write has assigned the key of a found row.
func (w *stagedWrite) addOrphanChecks() {
	for _, earlier := range w.keyWrites {
		for _, key := range listAssignedKeys(w.planner, earlier.write, w.write) {
			if earlier.rows == nil {
				refuseFeature(orphanFeature)
			}
			r := w.newRenderer()
			selectKeys := func(table *catalog.Relation, numbers []int, rows buffer) (keys, clauses string) {
				alias, columns := r.newAlias(), []string(nil)
				for _, number := range numbers {
					columns = append(columns, formatColumn(alias, number))
				}
				rowids, rowid := renderBuffer(r, rows, 1)
				return joinList(columns), " FROM " + table.GetSource() + " AS " + alias + " WHERE " + alias + ".rowid IN (SELECT " + rowid[0] + " FROM " + rowids + ")"
			}
			childKeys, children := selectKeys(key.Table, key.Columns, *earlier.rows)
			parentKeys, parents := selectKeys(w.write.Target.Relation, key.ForeignKey.Columns, *w.found)
			r.addStep("SELECT "+formatRaise(sqlstate.FeatureNotSupported, orphanFeature+" is not supported")+children+
				" AND +(("+childKeys+") IN (SELECT "+parentKeys+parents+"))", OutputNone, false)
		}
	}
}
