package ddl

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/postgres/analyze"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/lower"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// This file writes SQLite's definitions. A check is named by the OID of its constraint, which SQLite's error repeats.

func formatLiteral(value query.Value) string {
	switch value.Kind() {
	case query.KindInteger:
		return strconv.FormatInt(value.Integer(), 10)
	case query.KindReal:
		if math.IsInf(value.Real(), 0) {
			return map[bool]string{false: "-9e999", true: "9e999"}[value.Real() > 0]
		}
		return strconv.FormatFloat(value.Real(), 'e', -1, 64)
	case query.KindText:
		return "CAST(x'" + hex.EncodeToString(value.Bytes()) + "' AS TEXT)"
	case query.KindBlob:
		return "x'" + hex.EncodeToString(value.Bytes()) + "'"
	}
	return ""
}

// FormatColumns returns SQLite's names of the columns with the given numbers, separated by commas.
func FormatColumns(numbers []int) string {
	names := make([]string, len(numbers))
	for index, number := range numbers {
		names[index] = catalog.GetColumnStorageName(number)
	}
	return strings.Join(names, ", ")
}

func formatCollation(dataType *types.Type) string {
	if dataType.Collation == types.CollationBinary {
		return ""
	}
	return " COLLATE " + dataType.Collation.String()
}

// definitionWriter writes the definitions of one version of a database.
type definitionWriter struct {
	database *catalog.Database
	values   *types.Context
}

func (w definitionWriter) loadExpression(table *catalog.Relation, stored *catalog.Expression, target ir.Typed) ir.Expr {
	expression := checkResult(LoadExpression(w.database, w.values, table, stored))
	context := analyze.Context{Scope: w.database.GetExpressionScope(stored), Types: w.values}
	return refuseDomainCast(checkResult(analyze.CoerceAssignment(context, expression, target, "")))
}

func (w definitionWriter) formatCheck(table *catalog.Relation, constraint *catalog.Constraint) string {
	return lowerExpression(w.database, w.loadExpression(table, constraint.Check, ir.NewTyped(types.Bool)))
}

// formatStoredCheck makes a check that is NOT VALID name every column, because SQLite runs it only in an UPDATE that assigns one.
func (w definitionWriter) formatStoredCheck(table *catalog.Relation, constraint *catalog.Constraint) string {
	sql := w.formatCheck(table, constraint)
	if !constraint.IsNotValid {
		return sql
	}
	sql = "CASE WHEN 1 THEN " + sql
	for _, column := range table.ListColumns() {
		sql += " WHEN " + catalog.GetColumnStorageName(column.Number) + " THEN 1"
	}
	return sql + " END"
}

func (w definitionWriter) formatColumn(table *catalog.Relation, column *catalog.Column, hasConstraints bool) string {
	sql := catalog.GetColumnStorageName(column.Number)
	if column.IsDropped {
		return sql
	}
	dataType := w.database.GetType(column.Type)
	sql += map[query.Kind]string{query.KindInteger: " INTEGER", query.KindText: " TEXT"}[dataType.Storage] + formatCollation(dataType)
	if column.Number == table.RowidColumn {
		return sql + " PRIMARY KEY"
	}
	if column.IsNotNull && hasConstraints {
		sql += " NOT NULL"
	}
	if column.Generated != nil {
		return sql + " AS (" + lowerExpression(w.database, w.loadExpression(table, column.Generated, ir.Typed{Type: dataType, Modifier: column.Modifier})) + ") STORED"
	}
	if slices.ContainsFunc(table.Constraints, func(key catalog.Constraint) bool {
		return setsDefault(key.ForeignKey) && slices.Contains(key.Columns, column.Number)
	}) {
		context := analyze.Context{Scope: catalog.Scope{Database: w.database}, Types: w.values}
		return sql + " DEFAULT (" + lowerExpression(w.database, checkResult(analyze.AnalyzeColumnDefault(context, column))) + ")"
	}
	if column.MissingValue != "" {
		sql += " DEFAULT (" + column.MissingValue + ")"
	}
	return sql
}

// formatMatchFull returns the condition that all columns or none are null.
func formatMatchFull(columns []int) string {
	var terms []string
	for _, number := range columns {
		terms = append(terms, "("+catalog.GetColumnStorageName(number)+" IS NULL)")
	}
	return fmt.Sprintf("%s IN (0, %d)", strings.Join(terms, " + "), len(columns))
}

// needsPlaceholder reports whether table lacks the one ordinary column that SQLite needs.
func needsPlaceholder(table *catalog.Relation) bool {
	return !slices.ContainsFunc(table.Columns, func(column catalog.Column) bool { return column.Generated == nil })
}

func getActionRank(constraint *catalog.Constraint) catalog.OID {
	if constraint.ForeignKey == nil {
		return math.MaxUint32
	}
	return constraint.OID
}

// formatTable omits the constraints other than the rowid unless hasConstraints is set.
func (w definitionWriter) formatTable(table *catalog.Relation, hasConstraints bool) string {
	var elements []string
	for index := range table.Columns {
		elements = append(elements, w.formatColumn(table, &table.Columns[index], hasConstraints))
	}
	if needsPlaceholder(table) {
		elements = append(elements, catalog.GetColumnStorageName(len(table.Columns)+1))
	}
	// PostgreSQL evaluates checks in the order of their names.
	constraints := slices.SortedFunc(slices.Values(table.Constraints), func(left, right catalog.Constraint) int { return strings.Compare(left.Name, right.Name) })
	// It runs the actions of foreign keys in the order of their creation, and SQLite in the reverse of their order here.
	slices.SortStableFunc(constraints, func(left, right catalog.Constraint) int {
		return cmp.Compare(getActionRank(&right), getActionRank(&left))
	})
	if table.Partitioning != nil && hasConstraints {
		elements = append(elements, w.listPartitionChecks(table)...)
	}
	for _, constraint := range constraints {
		key := constraint.ForeignKey
		switch {
		case !hasConstraints:
		case constraint.Check != nil:
			elements = append(elements, fmt.Sprintf(`CONSTRAINT "%d" CHECK (%s)`, constraint.OID, w.formatStoredCheck(table, &constraint)))
		case key != nil && !table.SkipsForeignKeys:
			if key.IsMatchFull && len(key.Columns) > 1 {
				elements = append(elements, fmt.Sprintf(`CONSTRAINT "%d" CHECK (%s)`, constraint.OID, formatMatchFull(constraint.Columns)))
			}
			elements = append(elements, w.listCascadeChecks(table, &constraint)...)
			sql := fmt.Sprintf("FOREIGN KEY (%s) REFERENCES %s (%s) ON UPDATE %s ON DELETE %s", FormatColumns(constraint.Columns),
				w.database.FindRelationByOID(key.Table).GetSource(), FormatColumns(key.Columns), key.OnUpdate.GetKeywords(), key.OnDelete.GetKeywords())
			if constraint.IsDeferrable { // While it is immediate, package engine checks it after each statement.
				sql += " DEFERRABLE INITIALLY DEFERRED"
			}
			elements = append(elements, sql)
		}
	}
	return "CREATE TABLE " + table.GetSource() + " (" + strings.Join(elements, ", ") + ")"
}

// listCascadeChecks makes ON UPDATE CASCADE fail as an assignment does, since SQLite copies a key without a conversion.
func (w definitionWriter) listCascadeChecks(table *catalog.Relation, constraint *catalog.Constraint) (elements []string) {
	key, parent := constraint.ForeignKey, w.database.FindRelationByOID(constraint.ForeignKey.Table)
	for index, number := range constraint.Columns {
		if column := table.GetColumn(number); key.OnUpdate == catalog.ActionCascade && isNarrower(w.database, column, parent.GetColumn(key.Columns[index])) {
			name, widestType := types.QuoteIdentifier(column.Name), map[bool]string{false: "text", true: "bigint"}[isInteger(column.Type)]
			target := ir.Typed{Type: w.database.GetType(column.Type), Modifier: column.Modifier}
			assigned := lowerExpression(w.database, w.loadExpression(table, &catalog.Expression{SQL: name + "::" + widestType}, target))
			elements = append(elements, fmt.Sprintf(`CONSTRAINT "%d" CHECK (%s = %s)`, constraint.OID, assigned, catalog.GetColumnStorageName(number)))
		}
	}
	return elements
}

// formatKeys returns the SQL of each key of index, without its order.
func (w definitionWriter) formatKeys(index *catalog.Index) (keys []string) {
	for _, key := range index.Keys {
		if key.Expression == nil {
			keys = append(keys, catalog.GetColumnStorageName(key.Column))
			continue
		}
		expression := checkResult(LoadExpression(w.database, w.values, w.database.FindRelationByOID(index.Table), key.Expression))
		sql := "(" + lowerInSchema(w.database, expression, true, lower.LowerSchemaExpression) + ")"
		if len(listUsedColumns(key.Expression, index.Table)) == 0 { // SQLite would take a string for the name of a column.
			sql = "coalesce(" + sql + ", NULL)"
		}
		keys = append(keys, sql+" COLLATE "+expression.GetType().Type.Collation.String())
	}
	return keys
}

func (w definitionWriter) formatIndex(index *catalog.Relation) string {
	definition := index.Index
	table, keys := w.database.GetStorageTable(index), w.formatKeys(definition)
	isUnique := definition.IsUnique && !definition.IsDeferrable
	for position, key := range definition.Keys {
		if definition.HasEqualNulls && isUnique { // No query can search such an index.
			keys[position] = fmt.Sprintf("%[1]s IS NULL, coalesce(%[1]s, 0) COLLATE %s", keys[position], w.database.GetType(key.Type).Collation)
		}
		if key.IsDescending {
			keys[position] += " DESC"
		}
	}
	sql := "CREATE UNIQUE INDEX "
	for position, operator := range slices.Backward(definition.Operators) {
		if operator != "=" {
			keys = slices.Delete(keys, position, position+1)
		}
	}
	if !isUnique {
		sql = "CREATE INDEX "
		if len(definition.IncludedColumns) > 0 {
			keys = append(keys, FormatColumns(definition.IncludedColumns))
		}
	}
	sql += index.GetSource() + " ON " + table.GetSource() + " (" + strings.Join(keys, ", ") + ")"
	if w.isPartial(definition) {
		sql += " WHERE " + w.formatPredicate(definition)
	}
	return sql
}

// isPartial is also true for the index of a partition.
func (w definitionWriter) isPartial(index *catalog.Index) bool {
	return index.Predicate != nil || w.database.FindRelationByOID(index.Table).Bound != nil
}

func (w definitionWriter) formatPredicate(index *catalog.Index) string {
	table, predicate := w.database.FindRelationByOID(index.Table), index.Predicate
	if table.Bound != nil {
		sql := FormatPartitionCondition(w.database, table)
		if predicate != nil {
			sql += " AND " + predicate.SQL
		}
		predicate = &catalog.Expression{SQL: sql}
	}
	return w.lowerPredicate(w.loadExpression(table, predicate, ir.NewTyped(types.Bool)))
}

func (w definitionWriter) lowerPredicate(predicate ir.Expr) string {
	return lowerInSchema(w.database, predicate, true, lower.LowerSchemaPredicate)
}
