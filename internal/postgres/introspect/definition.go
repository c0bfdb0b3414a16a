package introspect

import (
	"cmp"
	"slices"
	"strings"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ddl"
	"quorate/internal/postgres/deparse"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
)

// printer prints definitions as pg_get_expr and the related functions do. After a failure it returns empty texts.
type printer struct {
	scope    catalog.Scope
	values   *types.Context
	isPretty bool
	err      error
}

// expressionSeparator joins the expressions of an index in pg_index.indexprs. No stored text contains it.
const expressionSeparator = "\xff"

func (p *printer) getOptions() deparse.Options {
	return deparse.Options{Scope: p.scope, Input: p.values, Output: p.values, IsPretty: p.isPretty}
}

// formatExpression also returns the analyzed expression. table may be nil for a default.
func (p *printer) formatExpression(table *catalog.Relation, stored *catalog.Expression) (string, ir.Expr) {
	if stored == nil {
		return "", nil
	}
	expression, err := ddl.LoadExpression(p.scope.Database, p.values, table, stored)
	var printed deparse.Result
	if err == nil {
		printed, err = p.getOptions().FormatExpression(expression)
	}
	p.err = cmp.Or(p.err, err)
	return printed.SQL, expression
}

func (p *printer) formatText(table *catalog.Relation, stored *catalog.Expression) string {
	text, _ := p.formatExpression(table, stored)
	return text
}

func (p *printer) formatView(view *catalog.Relation) string {
	if view.GetDefiningQuery() == nil {
		return ""
	}
	statement, err := ddl.LoadView(p.scope.Database, p.values, view)
	var printed deparse.Result
	if err == nil {
		printed, err = p.getOptions().FormatQuery(statement.Query, ddl.ListColumnNames(view))
	}
	p.err = cmp.Or(p.err, err)
	return printed.SQL + ";"
}

func formatColumnNames(table *catalog.Relation, numbers []int) string {
	names := make([]string, len(numbers))
	for index, number := range numbers {
		names[index] = types.QuoteIdentifier(table.GetColumn(number).Name)
	}
	return "(" + strings.Join(names, ", ") + ")"
}

// formatKey returns a key of index without its options.
func (p *printer) formatKey(index *catalog.Index, key *catalog.IndexKey) string {
	table := p.scope.FindRelationByOID(index.Table)
	if key.Expression == nil {
		return types.QuoteIdentifier(table.GetColumn(key.Column).Name)
	}
	text, expression := p.formatExpression(table, key.Expression)
	switch e := expression.(type) {
	case *ir.Choice, *ir.NullIf:
		return text
	case *ir.Call:
		if e.Operator == nil {
			return text
		}
	}
	return "(" + text + ")"
}

func formatOptions(options []string) string {
	if len(options) == 0 {
		return ""
	}
	texts := make([]string, len(options))
	for index, option := range options {
		name, value, _ := strings.Cut(option, "=")
		texts[index] = name + "=" + selectValue(types.QuoteIdentifier(value) == value, value, deparse.QuoteLiteral(value))
	}
	return " WITH (" + strings.Join(texts, ", ") + ")"
}

// formatKeys returns each key of definition with its options.
func (p *printer) formatKeys(definition *catalog.Index) []string {
	keys := make([]string, len(definition.Keys))
	for position := range definition.Keys {
		key := &definition.Keys[position]
		if keys[position] = p.formatKey(definition, key); key.Collation != 0 {
			keys[position] += " COLLATE " + types.QuoteIdentifier(p.scope.ListCollations()[key.Collation])
		}
		if _, isDefault := p.findOperatorClass(definition, key); !isDefault {
			keys[position] += " " + p.formatOperatorClass(key.OperatorClass)
		}
		keys[position] += deparse.FormatOrder(key.IsDescending, key.HasNullsFirst)
	}
	return keys
}

func (p *printer) formatExclusion(index *catalog.Relation) string {
	definition, keys := index.Index, p.formatKeys(index.Index)
	for position, operator := range definition.Operators {
		keys[position] += " WITH " + operator
	}
	sql, table := "EXCLUDE USING "+definition.Method+" ("+strings.Join(keys, ", ")+")", p.scope.FindRelationByOID(definition.Table)
	if len(definition.IncludedColumns) > 0 {
		sql += " INCLUDE " + formatColumnNames(table, definition.IncludedColumns)
	}
	if sql += formatOptions(index.Options); definition.Predicate != nil {
		sql += " WHERE (" + p.formatText(table, definition.Predicate) + ")"
	}
	return sql
}

func (p *printer) formatIndex(index *catalog.Relation) string {
	definition := index.Index
	table, keys := p.scope.FindRelationByOID(definition.Table), p.formatKeys(definition)
	tableName := selectValue(table.Partitioning != nil, "ONLY ", "") + selectValue(p.isPretty, p.scope.FormatRelation(table), p.scope.QualifyName(table.Schema, table.Name))
	sql := selectValue(definition.IsUnique, "CREATE UNIQUE INDEX ", "CREATE INDEX ") + types.QuoteIdentifier(index.Name) + " ON " + tableName +
		" USING " + definition.Method + " (" + strings.Join(keys, ", ") + ")"
	if len(definition.IncludedColumns) > 0 {
		sql += " INCLUDE " + formatColumnNames(table, definition.IncludedColumns)
	}
	sql += selectValue(definition.HasEqualNulls, " NULLS NOT DISTINCT", "")
	if sql += formatOptions(index.Options); definition.Predicate != nil {
		sql += " WHERE " + p.formatText(table, definition.Predicate)
	}
	return sql
}

// findOperatorClass returns the OID of the operator class of key, or 0 if pg_opclass lacks it.
func (p *printer) findOperatorClass(index *catalog.Index, key *catalog.IndexKey) (oid catalog.OID, isDefault bool) {
	const operatorClassOID = 2616
	dataType, classes := p.scope.GetType(key.Type), systemTables[operatorClassOID]
	switch {
	case dataType.Element != nil:
		dataType = types.AnyArray
	case dataType.Kind == types.KindEnum:
		dataType = types.AnyEnum
	case dataType.Kind == types.KindRange:
		dataType = types.AnyRange
	case dataType == types.Varchar:
		dataType = types.Text
	case dataType == types.CIDR:
		dataType = types.Inet
	}
	columns := classes.indexByName
	for _, row := range classes.getBuiltIns().rows {
		isDefault := row[columns["opcdefault"]].Integer() != 0 && row[columns["opcintype"]].Integer() == int64(dataType.OID)
		if row[columns["opcmethod"]].Integer() == int64(catalog.AccessMethodOIDs[index.Method]) &&
			(string(row[columns["opcname"]].Bytes()) == key.OperatorClass || key.OperatorClass == "" && isDefault) {
			return catalog.OID(row[columns["oid"]].Integer()), isDefault
		}
	}
	return 0, key.OperatorClass == ""
}

func (p *printer) formatConstraint(table *catalog.Relation, constraint *catalog.Constraint) (sql string) {
	columns := formatColumnNames(table, constraint.Columns)
	switch key := constraint.ForeignKey; constraint.Kind {
	case catalog.ConstraintCheck:
		sql = "CHECK (" + p.formatText(table, constraint.Check) + ")" + selectValue(constraint.IsNoInherit, " NO INHERIT", "")
	case catalog.ConstraintExclusion:
		sql = p.formatExclusion(p.scope.FindRelationByOID(constraint.Index))
	case catalog.ConstraintNotNull:
		sql = "NOT NULL " + columns[1:len(columns)-1]
	case catalog.ConstraintForeignKey:
		parent := p.scope.FindRelationByOID(key.Table)
		sql = "FOREIGN KEY " + columns + " REFERENCES " + p.scope.FormatRelation(parent) + formatColumnNames(parent, key.Columns) +
			selectValue(key.IsMatchFull, " MATCH FULL", "") +
			selectValue(key.OnUpdate == catalog.ActionNone, "", " ON UPDATE "+key.OnUpdate.GetKeywords()) +
			selectValue(key.OnDelete == catalog.ActionNone, "", " ON DELETE "+key.OnDelete.GetKeywords())
	default:
		index := p.scope.FindRelationByOID(constraint.Index).Index
		sql = selectValue(index.IsPrimary, "PRIMARY KEY ", "UNIQUE ") + selectValue(index.HasEqualNulls, "NULLS NOT DISTINCT ", "") + columns
		if len(index.IncludedColumns) > 0 {
			sql += " INCLUDE " + formatColumnNames(table, index.IncludedColumns)
		}
	}
	return sql + selectValue(constraint.IsDeferrable, " DEFERRABLE", "") + selectValue(constraint.IsInitiallyDeferred, " INITIALLY DEFERRED", "") +
		selectValue(constraint.IsNotValid, " NOT VALID", "")
}

// extensionsByClass holds the extension of each operator class that is not built in, and not the default of its type.
var extensionsByClass = map[string]string{
	"gist_ltree_ops": "ltree", "gin_trgm_ops": "pg_trgm", "gist_trgm_ops": "pg_trgm", "citext_pattern_ops": "citext", "gin_hstore_ops": "hstore", "gist_hstore_ops": "hstore",
}

func (p *printer) formatOperatorClass(name string) string {
	if extension := p.scope.FindExtension(extensionsByClass[name]); extension != nil && !slices.Contains(p.scope.ResolveExtensions(""), extension) {
		return p.scope.QualifyName(extension.Schema, name)
	}
	return types.QuoteIdentifier(name)
}
