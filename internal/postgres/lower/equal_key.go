package lower

import (
	"slices"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// hasEqualForms reports whether column can hold equal values that differ, such as 1.0 and 1.00, 0 and -0, or the cases
// of a citext.
func hasEqualForms(column ir.Column) bool {
	valueType := column.Type.GetBase()
	if valueType == types.Numeric || valueType == types.Bpchar {
		return column.Modifier < 0
	}
	return valueType.Collation != types.CollationBinary || valueType.Storage == query.KindReal && valueType.Kind != types.KindEnum
}

// listInexactKeys returns the foreign keys with an ON UPDATE action whose referenced key write may change to an equal
// one. PostgreSQL then runs the action, and SQLite does not.
func listInexactKeys(p *planner, write *ir.Write) (keys []catalog.TableConstraint) {
	inexact := slices.DeleteFunc(listAssignedNumbers(listUpdates(write)), func(number int) bool { return !hasEqualForms(write.Target.Columns[number-1]) })
	if len(inexact) == 0 {
		return nil
	}
	for _, key := range p.statement.Database.ListReferencingKeys(write.Target.Relation.OID) {
		if key.ForeignKey.OnUpdate != catalog.ActionNone && !key.Table.SkipsForeignKeys &&
			slices.ContainsFunc(key.ForeignKey.Columns, func(number int) bool { return slices.Contains(inexact, number) }) {
			keys = append(keys, key)
		}
	}
	return keys
}
