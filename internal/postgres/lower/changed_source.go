package lower

import (
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
)

// FindChangedSource returns a table that a write both reads, other than as its target, and may change, also through
// foreign keys and triggers. It returns nil if there is none.
func FindChangedSource(statement *ir.Statement) (found *catalog.Relation) {
	p, write, database := &planner{statement: statement}, statement.Write, statement.Database
	addWriteCascades(p, write)
	changed, routines := []*catalog.Relation{write.Target.Relation}, []*catalog.Routine(nil)
	for oid := range p.changes {
		changed = append(changed, database.FindRelationByOID(oid))
	}
	walk := func(walker ir.Walker) { walker.WalkWrite(write) }
	for _, table := range changed {
		if findReader(p, table, builtin.Stable, walk) != nil || findReader(p, table, builtin.Volatile, walk) != nil {
			return table
		}
		for _, trigger := range database.ListTriggers(table.OID) {
			routines = append(routines, database.FindRoutineByOID(trigger.Routine))
		}
	}
	walk(ir.Walker{EntersSubqueries: true, VisitSource: func(source *ir.Source) {
		if source == write.Target || source.Relation == nil {
			return
		}
		if slices.ContainsFunc(changed, func(table *catalog.Relation) bool { return table.OID == source.Relation.OID }) ||
			slices.ContainsFunc(routines, func(routine *catalog.Routine) bool {
				return routine != nil && mayUseTable(database, routine, source.Relation)
			}) {
			found = source.Relation
		}
	}})
	return found
}
