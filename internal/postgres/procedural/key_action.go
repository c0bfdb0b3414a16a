package procedural

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// actionSite identifies the statement for an action of a foreign key.
type actionSite struct {
	key        *catalog.Constraint
	isDeletion bool
}

// runKeyAction runs an action of key as a statement, for the children of a stored row that is deleted or is equal to its
// former key. It returns the number of those children.
func (w *rowWriter) runKeyAction(key catalog.TableConstraint, parent []query.Value, isDeletion bool) (childCount int64, err error) {
	scope, f, action := w.Host.GetScope(), w.newHelperFrame(key.Table), key.ForeignKey.OnUpdate
	if isDeletion {
		action = key.ForeignKey.OnDelete
	}
	var arguments variableStack
	var terms, assignments []string
	for index, number := range key.ForeignKey.Columns {
		name, parameter := types.QuoteIdentifier(key.Table.GetColumn(key.Columns[index]).Name), "$"+strconv.Itoa(index+1)
		arguments = append(arguments, variable{name: parameter, declared: ir.NewTyped(scope.GetType(w.Table.GetColumn(number).Type)), value: parent[number]})
		value := strings.TrimPrefix(action.GetKeywords(), "SET ")
		if action == catalog.ActionCascade {
			value = parameter
		}
		terms, assignments = append(terms, name+" = "+parameter), append(assignments, name+" = "+value)
	}
	table := scope.QualifyName(key.Table.Schema, key.Table.Name)
	sql := fmt.Sprintf("UPDATE %s SET %s", table, strings.Join(assignments, ", "))
	if action == catalog.ActionRestrict {
		sql = "SELECT true FROM " + table
	} else if action == catalog.ActionCascade && isDeletion {
		sql = "DELETE FROM " + table
	}
	f.keepsQueue = true
	set, err := f.runCached(actionSite{key.Constraint, isDeletion}, sql+" WHERE "+strings.Join(terms, " AND "), arguments, conversion{})
	return set.rowCount, err
}

// runInexactActions runs the ON UPDATE actions that SQLite has skipped, because the stored rows have equal keys.
func (w *rowWriter) runInexactActions(former, current []query.Value) error {
	scope := w.Host.GetScope()
	for _, key := range w.InexactKeys {
		numbers := key.ForeignKey.Columns
		if !slices.ContainsFunc(numbers, func(number int) bool { return !areIdentical(former[number], current[number]) }) ||
			slices.ContainsFunc(numbers, func(number int) bool {
				return scope.GetType(w.Table.GetColumn(number).Type).GetBase().Collation.CompareValues(former[number], current[number]) != 0
			}) {
			continue
		}
		if childCount, err := w.runKeyAction(key, current, false); err != nil {
			return err
		} else if childCount > 0 && key.ForeignKey.OnUpdate == catalog.ActionRestrict {
			failure := query.NewSQLError(sqlstate.RestrictViolation, `update or delete on table "%s" violates RESTRICT setting of foreign key constraint "%s" on table "%s"`,
				w.Table.Name, key.Name, key.Table.Name)
			failure.SchemaName, failure.TableName, failure.ConstraintName = scope.FindSchemaByOID(key.Table.Schema).Name, key.Table.Name, key.Name
			return failure
		}
	}
	return nil
}
