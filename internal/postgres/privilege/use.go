package privilege

import (
	"slices"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// checkUses refuses the uses of relations that no role may make. filled is the materialized view that is being refreshed, or 0.
func checkUses(database *catalog.Database, statement *ir.Statement, filled catalog.OID) (err error) {
	ir.Walker{
		EntersSubqueries: true,
		VisitSource: func(source *ir.Source) {
			if view := source.Relation; view != nil && view.IsUnpopulated && err == nil {
				err = query.NewSQLError(sqlstate.ObjectNotInPrerequisiteState, `materialized view "%s" has not been populated`, view.Name).
					WithHint("Use the REFRESH MATERIALIZED VIEW command.")
			}
		},
		VisitWrite: func(write *ir.Write) {
			table, conflict := write.Target.Relation, write.OnConflict
			switch {
			case table.Materialization != nil && table.OID != filled:
				err = query.NewSQLError(sqlstate.WrongObjectType, `cannot change materialized view "%s"`, table.Name)
			case conflict != nil && len(conflict.Arbiters) == 0 && table.HasCheckedConstraints():
				err = query.NewSQLError(sqlstate.FeatureNotSupported, "ON CONFLICT without a target is not supported on a table with an exclusion constraint or a deferrable key")
			case table.Partitioning != nil && len(database.ListTriggers(table.OID)) > 0 && slices.ContainsFunc(listActions(write), func(action ir.MergeAction) bool {
				return action.Verb == ir.Update && slices.Contains(listAssignedColumns(action.Assignments), table.Partitioning.Columns[0])
			}):
				err = query.NewSQLError(sqlstate.FeatureNotSupported, "assigning the partition key of a table with triggers is not supported")
			}
		},
	}.WalkStatement(statement)
	return err
}
