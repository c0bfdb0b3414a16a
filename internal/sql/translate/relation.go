package translate

import (
	"slices"
	"strings"
	"sync/atomic"

	"quorate/internal/query"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// Relation is the definition of a table, view or table function. It is safe for concurrent use.
type Relation struct {
	fields   []field
	hasRowID bool
	// text is the statement from which table, view or foreignView was parsed.
	text  string
	table *syntax.CreateTable
	view  *syntax.CreateView
	// foreignView replaces fields for a view that was stored without translation.
	foreignView *syntax.CreateView
	triggers    []trigger
	cascades    []cascade
	// cascadedFullMatchKeys holds the nullable keys that ON UPDATE CASCADE copies to a foreign key with MATCH FULL.
	cascadedFullMatchKeys [][]*syntax.ColumnDefinition
	// uniqueIndexTexts holds the statements that create the unique indexes.
	uniqueIndexTexts []string
	// indexKeys holds the leading plain columns of each index that is not partial.
	indexKeys [][]*field
	// hasIndexExpression is set if an index is partial or has a key that is no column.
	hasIndexExpression bool
	// auditResults holds, for each eventSet for which checkStoredDefinitions has succeeded, the columns that it requires.
	auditResults [eventDelete << 1]atomic.Pointer[auditResult]
}

type trigger struct {
	*syntax.CreateTrigger
	text string
}

// ParseRelation returns the relation that the statements in sqlite_schema define: one for the table or
// view, and one for each trigger and index. It returns nil if they do not determine the columns.
func ParseRelation(definitions []string) *Relation {
	var relation *Relation
	var triggers []trigger
	var indexes []*syntax.CreateIndex
	var indexTexts []string
	for _, text := range definitions {
		switch tree, _ := syntax.SQLite.Parse(text); tree := tree.(type) {
		case *syntax.CreateTable:
			relation = newTable(tree, text)
		case *syntax.CreateView:
			relation = newView(tree, text)
		case *syntax.CreateIndex:
			indexes, indexTexts = append(indexes, tree), append(indexTexts, text)
		case *syntax.CreateTrigger:
			triggers = append(triggers, trigger{tree, text})
		}
	}
	if relation != nil {
		relation.triggers = triggers
		for position, index := range indexes {
			relation.recordIndex(index, indexTexts[position])
		}
	}
	return relation
}

func (r *Relation) recordIndex(index *syntax.CreateIndex, text string) {
	if isFormIndex(index) {
		r.recordFormIndex(index, text)
		return
	}
	r.recordIndexKeys(index)
	if index.IsUnique {
		r.uniqueIndexTexts = append(r.uniqueIndexTexts, text)
	}
	for _, name := range index.Where.AppendColumnNames(nil) {
		r.recordKey(name, index.IsUnique)
	}
	for _, key := range index.Columns {
		r.hasIndexExpression = r.hasIndexExpression || index.Where != nil || !isColumnKey(key.Expression)
		e, _ := splitCollation(key.Expression)
		if column := r.findField(e.Token.Unquote()); column != nil && index.IsUnique && isColumnKey(e) {
			column.isInPlainUniqueKey = true
		}
		if e.Call == nil || e.Name != "lower" && e.Name != "upper" || len(e.Operands) != 1 {
			r.recordKey(e.Token.Unquote(), index.IsUnique)
		} else if column := r.findField(e.Operands[0].Token.Unquote()); column != nil {
			column.hasASCIIIndex = true
		}
	}
}

func (r *Relation) findField(name string) *field { return (&source{fields: r.fields}).findField(name) }

func (r *Relation) recordKey(name string, isUnique bool) {
	if column := r.findField(name); column != nil {
		column.isInUniqueKey = column.isInUniqueKey || isUnique
	}
	if column := r.findFormColumn(name); column != nil {
		column.isIndexed = true
	}
}

// NewRelation returns a relation of which only the result of SELECT * is known, such as a virtual table.
func NewRelation(columns []query.Column) *Relation {
	relation := &Relation{hasRowID: true}
	for _, column := range columns {
		relation.fields = append(relation.fields, newField(column.Name, valueType{Type: types.ParseDeclared(column.DeclaredType), form: formStored}))
	}
	return relation
}

func newField(name string, fieldType valueType) field {
	return field{valueType: fieldType, name: name, sqlName: syntax.QuoteWithBackticks(name)}
}

// tableFunctions has the table-valued functions whose declared column types do not suffice.
var tableFunctions = indexByName(map[string]*Relation{
	"generate_series": {fields: []field{newField("value", narrowIntegerType)}},
	"json_each json_tree jsonb_each jsonb_tree": {fields: []field{
		newField("key", jsonValueType), newField("value", jsonValueType), newField("type", newType(types.Text)),
		newField("atom", jsonValueType), newField("id", narrowIntegerType), newField("parent", narrowIntegerType),
		newField("fullkey", newType(types.Text)), newField("path", newType(types.Text)),
	}},
})

func (r *Relation) newSource(name syntax.Token) *source {
	table := newSource(name, r.fields)
	table.indexKeys = r.indexKeys
	table.hasRowID, table.text, table.hasUnknownColumns = r.hasRowID, r.text, r.text == ""
	return table
}

func newTableField(tree *syntax.ColumnDefinition, text string) field {
	return field{valueType: parseColumnType(tree, text), name: tree.Name.Unquote(), sqlName: quoteToken(tree.Name), definition: tree}
}

// recordOrigin sets the properties that depend on whether the table of f was created with typedMarker.
func (f *field) recordOrigin(wasCreatedTyped bool) {
	f.hasSQLiteReaders = f.Kind == types.Text && !wasCreatedTyped
	f.hasUnknownScale = f.Kind == types.Numeric && !f.IsLimited && wasCreatedTyped
}

// wasCreatedTyped reports whether r is a table whose columns, checks and triggers every protocol has translated.
func (r *Relation) wasCreatedTyped() bool {
	return strings.Contains(r.text, formatMarkerComment(typedMarker))
}

func newTable(tree *syntax.CreateTable, text string) *Relation {
	table := &Relation{hasRowID: !tree.WithoutRowid, text: text, table: tree}
	wasCreatedTyped := table.wasCreatedTyped()
	keyColumns := slices.DeleteFunc(slices.Clone(tree.Columns), func(column *syntax.ColumnDefinition) bool { return !column.IsPrimaryKey })
	for _, definition := range tree.Columns {
		column := newTableField(definition, text)
		column.table, column.isInPlainUniqueKey = table, definition.IsPrimaryKey || definition.IsInUniqueKey
		column.recordOrigin(wasCreatedTyped)
		switch {
		case !definition.IsPrimaryKey || tree.WithoutRowid:
		case len(keyColumns) == 1 && !definition.IsDescending && strings.EqualFold(strings.Trim(definition.Type.GetText(text), "\"'`[]"), "INTEGER"):
			column.form, column.isRowID = formCanonical, true
		default:
			column.isNullableKey = !definition.IsNotNull && !tree.IsStrict
		}
		column.isNotNull = definition.IsNotNull || definition.IsPrimaryKey && !column.isNullableKey
		if column.Kind.HasOtherForms() {
			column.origins = []*formColumn{{ColumnName: ColumnName{tree.Name.Unquote(), column.name}, kind: column.Kind}}
		}
		table.fields = append(table.fields, column)
		if definition.IsPrimaryKey || definition.IsInUniqueKey {
			table.recordKey(column.name, true)
		}
	}
	table.recordConstraintKeys()
	return table
}

// The query of a translated view starts with a comment that has the type of each column, and before
// it the word "stored" or "canonical". The number in the prefix is the version of this format.
const (
	viewTypesPrefix = "/* quorate column types 1: "
	viewTypesSuffix = " */"
	storedPrefix    = "stored "
	canonicalPrefix = "canonical "
)

func formatViewTypes(fields []field) string {
	const maxPrecision = 1000
	return viewTypesPrefix + formatList(fields, func(column field) string {
		if column.Scale > 0 && !column.IsLimited {
			column.IsLimited, column.Precision = true, maxPrecision
		}
		if column.form == formStored {
			return storedPrefix + formatTypeName(column.valueType)
		}
		return canonicalPrefix + formatTypeName(column.valueType)
	}) + viewTypesSuffix
}

func newView(tree *syntax.CreateView, text string) *Relation {
	_, list, isTranslated := strings.Cut(text[tree.Name.EndOffset():tree.Select.Start], viewTypesPrefix)
	list, _, _ = strings.Cut(list, viewTypesSuffix)
	typeNames, names := strings.Split(list, ", "), getViewColumnNames(tree)
	if !isTranslated || len(typeNames) != len(names) {
		return &Relation{text: text, foreignView: tree}
	}
	view := &Relation{text: text, view: tree}
	for index, typeName := range typeNames {
		_, name, _ := strings.Cut(typeName, " ")
		columnType := parseTypeName(name)
		if strings.HasPrefix(typeName, storedPrefix) {
			columnType.form = formStored
		}
		view.fields = append(view.fields, newField(names[index], columnType))
		view.fields[index].isExactViewColumn = columnType.Kind == types.Numeric && columnType.form == formCanonical
	}
	return view
}

func getViewColumnNames(tree *syntax.CreateView) (names []string) {
	switch core := tree.Select.Cores[0]; {
	case tree.Columns != nil:
		for _, name := range tree.Columns {
			names = append(names, name.Unquote())
		}
	case core.Rows != nil:
		return getValuesColumnNames(core)
	default:
		for _, column := range core.Columns {
			names = append(names, column.Alias.Unquote())
		}
	}
	return names
}
