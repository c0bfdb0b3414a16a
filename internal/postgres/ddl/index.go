package ddl

import (
	"slices"
	"strconv"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

const maxIndexColumnCount = 32

func hasStorage(method string) bool { return method == "btree" || method == "hash" }

func needsStorage(index *catalog.Index) bool {
	return (hasStorage(index.Method) || slices.Contains(index.Operators, "=")) && index.Parent == 0
}

func createIndex(c *change, statement *ast.IndexStmt) string {
	table := c.findRelation(statement.Relation, false)
	if table.Kind != catalog.KindTable {
		fail(sqlstate.WrongObjectType, `cannot create index on relation "%s"`, table.Name)
	}
	checkTablespace(statement.TableSpace)
	method := statement.AccessMethod
	if _, isKnown := catalog.AccessMethodOIDs[method]; !isKnown || method == "heap" {
		fail(sqlstate.UndefinedObject, `access method "%s" does not exist`, method)
	}
	if statement.Unique && method != "btree" {
		fail(sqlstate.FeatureNotSupported, `access method "%s" does not support unique indexes`, method)
	}
	definition := &catalog.Index{Table: table.OID, Method: method, IsUnique: statement.Unique, HasEqualNulls: statement.NullsNotDistinct}
	for _, node := range statement.IndexParams {
		definition.Keys = append(definition.Keys, newIndexKey(c, table, node.GetIndexElem()))
	}
	for _, node := range statement.IndexIncludingParams {
		key := newIndexKey(c, table, node.GetIndexElem())
		refuseIf(key.Column == 0, "an expression in INCLUDE")
		definition.IncludedColumns = append(definition.IncludedColumns, key.Column)
	}
	if statement.WhereClause != nil {
		predicate := c.coerceToBoolean(c.analyzeExpression(table, statement.WhereClause, clausePredicate), "WHERE")
		definition.Predicate = storeImmutable(c, predicate, clausePredicate)
	}
	c.work.skipsPartitions = !statement.Relation.Inh
	index := addIndex(c, statement.Idxname, definition, applyStorageOptions(nil, statement.Options, false), "idx", statement.IfNotExists)
	if index != nil && !hasStorage(method) {
		notice := c.addNotice("01000", `index "%s" is only recorded: access method "%s" is not implemented`, index.Name, method)
		notice.Severity, notice.Detail = "WARNING", "Queries give the same results, but cannot use the index."
	}
	return "CREATE INDEX"
}

func storeImmutable(c *change, expression ir.Expr, clause string) *catalog.Expression {
	if exceedsVolatility(expression, builtin.Immutable) {
		fail(sqlstate.InvalidObjectDefinition, "functions in %s must be marked IMMUTABLE", clause)
	}
	return c.storeExpression(refuseDomainCast(expression))
}

func newIndexKey(c *change, table *catalog.Relation, element *ast.IndexElem) catalog.IndexKey {
	key := catalog.IndexKey{Name: element.Name, IsDescending: element.Ordering == ast.SortByDir_SORTBY_DESC}
	key.HasNullsFirst = element.NullsOrdering == ast.SortByNulls_SORTBY_NULLS_FIRST ||
		key.IsDescending && element.NullsOrdering != ast.SortByNulls_SORTBY_NULLS_LAST
	if element.Expr != nil {
		expression := c.analyzeExpression(table, element.Expr, clauseIndexKey)
		if column, isColumn := expression.(*ir.ColumnRef); isColumn && column.Index < len(table.Columns) {
			key.Name = table.Columns[column.Index].Name
		} else {
			refuseIf(expression.GetType().Type == types.Unknown, "an index on an untyped constant")
			key.Name, key.Type, key.Expression = nameExpression(expression), expression.GetType().Type.OID, storeImmutable(c, expression, clauseIndexKey)
		}
	}
	if key.Expression == nil {
		column := table.FindColumn(key.Name)
		if column == nil {
			fail(sqlstate.UndefinedColumn, `column "%s" does not exist`, key.Name)
		}
		key.Column, key.Type = column.Number, column.Type
	}
	key.Collation = resolveCollation(c, c.Scope.GetType(key.Type), element.Collation)
	if len(element.Opclass) > 0 {
		key.OperatorClass = element.Opclass[len(element.Opclass)-1].GetString_().GetSval()
		if !strings.HasSuffix(key.OperatorClass, "_ops") {
			fail(sqlstate.UndefinedObject, `operator class "%s" does not exist`, key.OperatorClass)
		}
	}
	return key
}

// nameExpression returns the name that PostgreSQL gives to the column of an expression key.
func nameExpression(expression ir.Expr) string {
	switch e := expression.(type) {
	case *ir.Call:
		if e.Operator == nil {
			return e.Function.Name
		}
	case *ir.Choice:
		return strings.ToLower(string(e.Kind))
	case *ir.ColumnRef:
		return e.Source.Columns[e.Index].Name
	case *ir.Cast:
		if name := nameExpression(e.Operand); name != "expr" {
			return name
		}
		return e.Type.Name
	case *ir.Case:
		return "case"
	}
	return "expr"
}

// checkOrdering refuses a key of a type without equality, such as json.
func checkOrdering(dataType *types.Type, method string) {
	element := dataType.GetBase()
	if element.Element != nil {
		element = element.Element
	}
	for _, field := range element.Fields {
		checkOrdering(field.Type, method)
	}
	isOrdered := element.Kind == types.KindEnum || element.Kind == types.KindComposite || element.Category == types.CategoryString || element == types.CIDR || element == types.Ltree || element.GetSubtype() != nil || element.IsObjectReference() ||
		slices.ContainsFunc(builtin.FindOperators("<"), func(operator *builtin.Operator) bool { return operator.Left == element })
	if !isOrdered && (hasStorage(method) || element == types.JSON) {
		checkError(query.NewSQLError(sqlstate.UndefinedObject, `data type %s has no default operator class for access method "%s"`, dataType, method).
			WithHint("You must specify an operator class for the index or define a default operator class for the data type."))
	}
}

// addIndex chooses a name with label if name is empty. It returns nil if the name is in use and isSkipped is set.
func addIndex(c *change, name string, definition *catalog.Index, options []string, label string, isSkipped bool) *catalog.Relation {
	if len(definition.Keys)+len(definition.IncludedColumns) > maxIndexColumnCount {
		fail(sqlstate.TooManyColumns, "cannot use more than %d columns in an index", maxIndexColumnCount)
	}
	table := c.getRelation(definition.Table)
	var names []string
	for position := range definition.Keys {
		key := &definition.Keys[position]
		checkOrdering(c.Scope.GetType(key.Type), definition.Method)
		for suffix, base := 1, key.Name; slices.Contains(names, key.Name); suffix++ {
			key.Name = base + strconv.Itoa(suffix)
		}
		names = append(names, key.Name)
	}
	if names = append(names, listColumnNames(table, definition.IncludedColumns)...); definition.IsPrimary {
		names = nil
	}
	if name == "" {
		name = c.chooseRelationName(table, names, label, label != "idx")
	}
	index := c.newRelationInSchema(table.Schema, name, catalog.KindIndex, isSkipped)
	if index == nil {
		return nil
	}
	if index.Index, index.Options, index.IsUnlogged = definition, options, table.IsUnlogged; !needsStorage(definition) {
		index.Storage = 0
	}
	c.putObject(index)
	return index
}

// rebuildIndex gives index a new b-tree, unless it has none or the statement already builds one.
func rebuildIndex(c *change, index *catalog.Relation) {
	if former := c.before.FindRelationByOID(index.OID); former != nil && index.Storage == former.Storage && index.Storage != 0 {
		c.editRelation(index.OID, func(index *catalog.Relation) { index.Storage = c.editor.AllocateStorage() })
	}
}

func rebuildIndexes(c *change, statement *ast.ReindexStmt) string {
	switch statement.Kind {
	case ast.ReindexObjectType_REINDEX_OBJECT_INDEX:
		rebuildIndex(c, checkKind(c.findRelation(statement.Relation, false), catalog.KindIndex))
	case ast.ReindexObjectType_REINDEX_OBJECT_TABLE:
		for _, index := range c.Scope.ListStoredIndexes(c.findRelation(statement.Relation, false)) {
			rebuildIndex(c, index)
		}
	default:
		refuse("REINDEX of a schema or a database")
	}
	return "REINDEX"
}
