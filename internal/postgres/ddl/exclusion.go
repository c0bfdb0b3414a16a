package ddl

import (
	"fmt"
	"slices"
	"strings"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// SQLite can enforce neither an exclusion constraint nor a key that may have duplicates until the end of a statement or
// a transaction. For those, package engine searches for a conflict with each changed row. Their index in SQLite is not
// unique, and has only the keys that are compared by equality.

const exclusionViolation sqlstate.Code = "23P01"

func addExclusion(c *change, table *catalog.Relation, clause clause) {
	checkTablespace(clause.Indexspace)
	definition := &catalog.Index{Table: table.OID, Method: clause.AccessMethod}
	refuseIf(!slices.Contains([]string{"btree", "hash", "gist", "spgist"}, definition.Method), "an exclusion constraint with the method "+definition.Method)
	constraint := catalog.Constraint{Kind: catalog.ConstraintExclusion, IsDeferrable: clause.Deferrable, IsInitiallyDeferred: clause.Initdeferred}
	for _, node := range clause.Exclusions {
		pair := node.GetList().GetItems()
		key, name := newIndexKey(c, table, pair[0].GetIndexElem()), listStrings(pair[1].GetList().GetItems())
		operator := name[len(name)-1]
		if operator != "=" && (hasStorage(definition.Method) || !slices.Contains([]string{"<>", "&&", "-|-"}, operator)) {
			fail(sqlstate.WrongObjectType, `operator %s cannot be used in an exclusion constraint with the method "%s"`, operator, definition.Method)
		}
		definition.Keys, definition.Operators, constraint.Columns = append(definition.Keys, key), append(definition.Operators, operator), append(constraint.Columns, key.Column)
	}
	definition.IncludedColumns = listClauseColumns(table, clause, clause.Including, `column "%s" named in key does not exist`)
	if clause.WhereClause != nil {
		definition.Predicate = storeImmutable(c, c.coerceToBoolean(c.analyzeExpression(table, clause.WhereClause, clausePredicate), "WHERE"), clausePredicate)
	}
	index := addIndex(c, clause.Conname, definition, applyStorageOptions(nil, clause.Options, false), "excl", false)
	definitionWriter{c.Scope.Database, c.Values}.formatConflictCondition(definition) // It fails for an operator that the types lack.
	constraint.Name, constraint.Index = index.Name, index.OID
	constraint.Columns = slices.DeleteFunc(constraint.Columns, func(number int) bool { return number == 0 })
	storeConstraint(c, table.OID, constraint)
}

// getOperator returns the operator by which the key at position conflicts.
func getOperator(index *catalog.Index, position int) string {
	switch {
	case index.Operators != nil:
		return index.Operators[position]
	case index.HasEqualNulls:
		return "IS NOT DISTINCT FROM"
	}
	return "="
}

// formatConflictCondition returns a condition over the keys of two rows, as the columns of one table.
func (w definitionWriter) formatConflictCondition(index *catalog.Index) string {
	pair, count := &catalog.Relation{Header: catalog.Header{Name: "pair"}, Kind: catalog.KindTable}, len(index.Keys)
	for number := 1; number <= 2*count; number++ {
		pair.Columns = append(pair.Columns, catalog.Column{
			Number: number, Name: catalog.GetColumnStorageName(number), Type: index.Keys[(number-1)%count].Type, Modifier: catalog.NoModifier,
		})
	}
	var terms []string
	for position := range count {
		terms = append(terms, fmt.Sprintf("c%d %s c%d", position+1, getOperator(index, position), count+position+1))
	}
	return w.lowerPredicate(w.loadExpression(pair, &catalog.Expression{SQL: strings.Join(terms, " AND ")}, ir.NewTyped(types.Bool)))
}

// ConflictSearch holds the queries for a constraint for which Constraint.IsCheckedAfterStatement is true.
type ConflictSearch struct {
	// KeySQL takes a rowid. Unless the constraint ignores that row, it returns values that any conflicting row has too.
	KeySQL string
	// RowSQL takes a rowid, and returns the keys of that row and of one that conflicts with it. tableSQL tests all rows.
	RowSQL, tableSQL string
}

// NewConflictSearch returns the search for constraint.
func (v Violations) NewConflictSearch(constraint *catalog.Constraint) (_ *ConflictSearch, err error) {
	defer recoverFailure(&err)
	w, index := definitionWriter{v.Database, v.Values}, v.Database.FindRelationByOID(constraint.Index).Index
	keys, shared, first, second := w.formatKeys(index), []string{"0"}, []string(nil), []string(nil)
	for position, key := range index.Keys {
		keys[position] += fmt.Sprintf(" AS k%d", position)
		first, second = append(first, fmt.Sprintf("a.k%d AS c%d", position, position+1)), append(second, fmt.Sprintf("b.k%d AS c%d", position, len(keys)+position+1))
		dataType := v.Database.GetType(key.Type)
		if (index.Operators == nil || index.Operators[position] == "=") && dataType.Collation == types.CollationBinary && dataType.Storage != query.KindReal {
			shared = append(shared, fmt.Sprintf("k%d", position))
		}
	}
	rows := "(SELECT rowid AS id, " + strings.Join(keys, ", ") + " FROM " + v.Database.FindRelationByOID(index.Table).GetSource()
	if index.Predicate != nil {
		rows += " WHERE " + w.formatPredicate(index)
	}
	format := func(filter string) string {
		return "SELECT * FROM (SELECT " + strings.Join(append(first, second...), ", ") + " FROM " + rows + ") a CROSS JOIN " + rows + ") b WHERE a.id <> b.id" + filter +
			") WHERE " + w.formatConflictCondition(index) + " LIMIT 1"
	}
	return &ConflictSearch{KeySQL: "SELECT " + strings.Join(shared, ", ") + " FROM " + rows + ") WHERE id = ?", RowSQL: format(" AND a.id = ?"), tableSQL: format("")}, nil
}

// NewConflictError takes a row of ConflictSearch.RowSQL.
func (v Violations) NewConflictError(constraint catalog.TableConstraint, keys []query.Value) *query.Error {
	index := v.Database.FindRelationByOID(constraint.Index).Index
	own, _ := v.formatIndexKey(index, keys[:len(index.Keys)])
	if constraint.IsKey() {
		return v.newError(constraint.Table, constraint.Name, "Key "+own+" already exists.", sqlstate.UniqueViolation,
			`duplicate key value violates unique constraint "%s"`, constraint.Name)
	}
	existing, _ := v.formatIndexKey(index, keys[len(index.Keys):])
	return v.newError(constraint.Table, constraint.Name, "Key "+own+" conflicts with existing key "+existing+".", exclusionViolation,
		`conflicting key value violates exclusion constraint "%s"`, constraint.Name)
}

// validateConflicts follows the creation of the index of constraint.
func (s storageChange) validateConflicts(table *catalog.Relation, constraint *catalog.Constraint) {
	violations := Violations{s.Scope.Database, s.Values}
	if !constraint.IsCheckedAfterStatement() || checkResult(s.Storage.QueryRow(checkResult(violations.NewConflictSearch(constraint)).tableSQL)) == nil {
		return
	} else if constraint.IsKey() {
		checkError(s.newDuplicateError(s.getRelation(constraint.Index)))
	}
	checkError(violations.newError(table, constraint.Name, "Key conflicts exist.", exclusionViolation, `could not create exclusion constraint "%s"`, constraint.Name))
}
