package lower

import (
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
)

// A stable function must not see the changes of the statement that calls it, and a volatile one must see the rows
// that the statement has written so far.

// findReader returns a function of the given volatility that walk reaches and that may read table, or nil.
func findReader(p *planner, table *catalog.Relation, volatility builtin.Volatility, walk func(ir.Walker)) (found *catalog.Routine) {
	database := p.statement.Database
	walk(ir.Walker{EntersSubqueries: true, VisitExpr: func(expression ir.Expr) bool {
		// SQLite reads all rows of a volatile function that returns a set before it writes one, as PostgreSQL does.
		call, isCall := expression.(*ir.Call)
		if isCall && call.Function.IsRoutine() && call.Function.Volatility == volatility && (volatility != builtin.Volatile || !ir.IsSetFunction(call)) {
			if routine := database.FindRoutineByOID(call.Function.OID); mayUseTable(database, routine, table) {
				found = routine
			}
		}
		return found == nil
	}})
	return found
}

func walkAll(expressions []ir.Expr) func(ir.Walker) {
	return func(walker ir.Walker) {
		for _, expression := range expressions {
			walker.WalkExpr(expression)
		}
	}
}

// findReadingRoutine is findReader for the functions that write calls for its rows, and for its table.
func findReadingRoutine(p *planner, write *ir.Write, volatility builtin.Volatility) *catalog.Routine {
	return findReader(p, write.Target.Relation, volatility, func(walker ir.Walker) {
		search := omitWith(write)
		search.Returning = nil
		walker.WalkWrite(search)
	})
}

// refuseSnapshotReaders fails if expressions, which run after table has changed, may read it in a stable function.
func refuseSnapshotReaders(p *planner, table *catalog.Relation, expressions []ir.Expr) {
	if routine := findReader(p, table, builtin.Stable, walkAll(expressions)); routine != nil {
		refuseFeature(`calling the stable function %s, which may read table "%s", after the statement has changed that`, routine.Name, table.Name)
	}
}

func refuseVolatileReaders(p *planner, write *ir.Write, walk func(ir.Walker)) {
	if routine := findReader(p, write.Target.Relation, builtin.Volatile, walk); routine != nil {
		refuseFeature(`the volatile function %s, which may read table "%s", in this part of a write of several rows`, routine.Name, write.Target.Relation.Name)
	}
}

// refuseLaterReads fails if the statement reads a table that call writes, other than in the sources earlier.
func refuseLaterReads(p *planner, call *ir.Call, earlier []*ir.Source) {
	database := p.statement.Database
	ir.Walker{EntersSubqueries: true, VisitSource: func(source *ir.Source) {
		if source.IsTable() && !slices.Contains(earlier, source) && namesWrittenTable(database, database.FindRoutineByOID(call.Function.OID), source.Relation) {
			refuseFeature(`reading table "%s" in the statement in which function %s writes it`, source.Relation.Name, call.Function.Name)
		}
	}}.WalkStatement(p.statement)
}
