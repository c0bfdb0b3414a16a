package translate

import (
	"regexp"
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/function"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// A typed table has its column types enforced through every protocol. A marker in its definition, either
// a comment or the name of a constraint, says whether it is one, and the last marker applies. Without a
// marker the column types decide. Schemas contain these names, so they cannot change.
const (
	typedMarker   = "quorate_typed"
	untypedMarker = "quorate_untyped"
	// inferredMarker replaces evidence of types that a schema change has removed. The table still counts as unmarked.
	inferredMarker = "quorate_inferred"
)

func formatMarkerComment(marker string) string { return "/* " + marker + " */" }

// findMarker returns the last typedMarker or untypedMarker in definition, or "".
func findMarker(definition string) (marker string, isConstraint bool) {
	return findLastMarker(definition, typedMarker, untypedMarker)
}

func findLastMarker(definition string, candidates ...string) (marker string, isConstraint bool) {
	scanner := syntax.NewScanner(definition)
	for previous, token := scanner.Next(), scanner.Next(); token.Kind != syntax.KindEnd; previous, token = token, scanner.Next() {
		for _, candidate := range candidates {
			if strings.Contains(definition[previous.EndOffset():token.Offset], formatMarkerComment(candidate)) {
				marker, isConstraint = candidate, false
			}
			if previous.Is("CONSTRAINT") && strings.EqualFold(token.Unquote(), candidate) {
				marker, isConstraint = candidate, true
			}
		}
	}
	return marker, isConstraint
}

// IsTyped reports whether r is a typed table.
func (r *Relation) IsTyped() bool {
	if r.table == nil {
		return false
	}
	if marker, _ := findMarker(r.text); marker != "" {
		return marker == typedMarker
	}
	if marker, _ := findLastMarker(r.text, inferredMarker); marker != "" {
		return true
	}
	// Another protocol can have appended the columns after the first that suggests types.
	return r.mayAppearTyped() && !slices.ContainsFunc(r.fields, r.contradictsTranslation) &&
		!slices.ContainsFunc(r.fields[:r.findSuggestiveColumn()], r.hasSQLiteSpelling)
}

// GetColumnType returns the type of the named column of r. Its kind is Any if there is no such column.
func (r *Relation) GetColumnType(name string) types.Type {
	if column := r.findField(name); column != nil {
		return column.Type
	}
	return types.Type{}
}

// mayAppearTyped reports whether table r could count as typed without a marker, now or after DROP COLUMN.
// Release 0.3.0 wrote no markers, but it added NOT NULL to every key that it translated.
func (r *Relation) mayAppearTyped() bool {
	return r.findSuggestiveColumn() >= 0 && !slices.ContainsFunc(r.fields, func(column field) bool { return column.isNullableKey })
}

func (r *Relation) findSuggestiveColumn() int {
	return slices.IndexFunc(r.table.Columns, func(column *syntax.ColumnDefinition) bool { return suggestsTypes(column, r.text) })
}

// hasSQLiteQuotes recognizes the names of Drizzle, Knex, Sequelize and GORM. name may be absent.
func hasSQLiteQuotes(name syntax.Token) bool {
	return name.Kind == syntax.KindQuotedIdentifier && name.Text[0] != '"'
}

// hasSQLiteSpelling reports whether the name or type of column cannot come from a PostgreSQL client.
func (r *Relation) hasSQLiteSpelling(column field) bool {
	typeName := column.definition.Type.GetText(r.text)
	return hasSQLiteQuotes(column.definition.Name) || column.Kind == types.Any && typeName != "" && !strings.EqualFold(typeName, "any")
}

var postgreSQLTypeName = regexp.MustCompile(`^(bytea|int[248]|float[48]|double precision)$|^(timestamp|character varying)|time zone$`)

// suggestsTypes reports whether column, which was parsed from text, is unusual in a schema written for SQLite.
func suggestsTypes(column *syntax.ColumnDefinition, text string) bool {
	if hasSQLiteQuotes(column.Name) {
		return false
	}
	typeName := strings.ToLower(column.Type.GetText(text))
	switch types.ParseDeclared(typeName).Kind {
	case types.Date, types.UUID, types.JSONB:
		return true
	case types.Numeric: // For SQLite, Prisma and Django write "name" DECIMAL, with such a key or indentation.
		return typeName != "decimal" || column.Name.Kind == syntax.KindWord ||
			!strings.Contains(text, "NOT NULL PRIMARY KEY") && !strings.Contains(text, "\" (\n    \"")
	default:
		return postgreSQLTypeName.MatchString(typeName) || IsTranslated(column.GetText(text))
	}
}

// IsTranslated reports whether definition holds SQL that only Translate writes, as one from a dump may.
func IsTranslated(definition string) bool {
	scanner := syntax.NewScanner(definition)
	for previous, token := scanner.Next(), scanner.Next(); token.Kind != syntax.KindEnd; previous, token = token, scanner.Next() {
		if token.Is("(") && strings.HasPrefix(previous.Text, function.Prefix) && function.Scalars[previous.Text[len(function.Prefix):]].Call != nil {
			return true
		}
	}
	return strings.Contains(definition, nowSQL)
}

// laterFormIndexName matches a form index that was not created together with its table.
var laterFormIndexName = regexp.MustCompile(`_[0-9a-f]{8}$`)

// contradictsTranslation reports whether column shows that CREATE TABLE did not come from a PostgreSQL client.
// r.mayAppearTyped must hold.
func (r *Relation) contradictsTranslation(column field) bool {
	tree := column.definition
	// An ORM writes DATETIME only for SQLite. It quotes every name, or else is SQLAlchemy with its separator.
	if strings.HasPrefix(strings.ToLower(tree.Type.GetText(r.text)), "datetime") &&
		(tree.Name.Kind != syntax.KindWord && r.table.Columns[r.findSuggestiveColumn()].Name.Kind != syntax.KindWord || strings.Contains(r.text, ", \n\t")) {
		return true
	}
	if isTimestamp(column.Kind) && tree.Default != nil && removeParentheses(tree.Default).Token.Is("CURRENT_TIMESTAMP") {
		return true
	}
	if len(column.origins) == 0 || !tree.IsPrimaryKey && !tree.IsInUniqueKey {
		return false
	}
	indexName := column.origins[0].formIndexName
	return indexName == "" || laterFormIndexName.MatchString(indexName)
}

// MarkDefinition returns sql with the marker that its first statement needs: CREATE TABLE gets that of
// isTyped, and ADD COLUMN keeps an untyped table untyped. A marker that the client wrote stays.
func MarkDefinition(sql string, isTyped bool, catalog Catalog) (string, error) {
	definition, rest := syntax.CutStatement(sql)
	if marker, _ := findMarker(definition); marker != "" {
		return sql, nil
	}
	if rest != "" {
		rest = ";" + rest
	}
	switch tree, _ := syntax.SQLite.Parse(definition); tree := tree.(type) { // SQLite reports a syntax error.
	case *syntax.CreateTable:
		if len(tree.Columns) == 0 || !isTyped && !newTable(tree, definition).mayAppearTyped() {
			break
		}
		marker, offset := untypedMarker, tree.Columns[0].Start // DROP COLUMN keeps the text before a column.
		if isTyped {
			marker = typedMarker
		}
		return definition[:offset] + formatMarkerComment(marker) + " " + definition[offset:] + rest, nil
	case *syntax.AddColumn:
		if !suggestsTypes(tree.Column, definition) {
			break
		}
		table, err := catalog.GetRelation(tree.Table.Unquote())
		if table == nil || table.table == nil || table.IsTyped() {
			return sql, err
		}
		if marker, _ := findMarker(table.text); marker == "" {
			offset := tree.Column.Name.EndOffset()
			return definition[:offset] + " " + formatMarkerComment(untypedMarker) + definition[offset:] + rest, nil
		}
	}
	return sql, nil
}

// GetTypingMarker returns the marker that would preserve the typing of r, or "" if r is no table.
// It must precede AdaptToSQLiteDialect.
func (r *Relation) GetTypingMarker() string {
	switch marker, _ := findMarker(r.text); {
	case r.table == nil:
		return ""
	case marker != "":
		return marker
	case r.IsTyped():
		return inferredMarker
	default:
		return untypedMarker
	}
}

// HasTypedMarker reports whether r is a table that is marked as typed.
func (r *Relation) HasTypedMarker() bool { return r.GetTypingMarker() == typedMarker }

// CheckReplacesTypedTable fails if r, which replaces the typed table replacedName, is a table whose typing the
// client may not have chosen. An untypedMarker comment can come from MarkDefinition.
func (r *Relation) CheckReplacesTypedTable(replacedName string) error {
	if marker, isConstraint := findMarker(r.text); r.table == nil || marker == typedMarker || isConstraint {
		return nil
	}
	return query.NewError(query.ClassSQL, "the rebuild would make the typed table %.64q untyped, so its transaction was rolled back: "+
		"create the new table %.64q over the PostgreSQL protocol, or write the original column types and %s before its first column; "+
		"for SQLite's typing, give it CONSTRAINT %s CHECK (1)", replacedName, r.table.Name.Unquote(), formatMarkerComment(typedMarker), untypedMarker)
}

// FindDeclaredUntypedTable returns the name of the table that sql, one statement, creates with untypedMarker, or "".
func FindDeclaredUntypedTable(sql string) string {
	if !strings.Contains(sql, untypedMarker) {
		return ""
	}
	definition, _ := syntax.CutStatement(sql)
	if marker, _ := findMarker(definition); marker == untypedMarker {
		if table := parseTableDefinition(definition); table != nil {
			return table.Name.Unquote()
		}
	}
	return ""
}

// NamesTypingMarker reports whether sql, an ALTER TABLE statement, adds or drops a marker.
func NamesTypingMarker(sql string) bool {
	marker, _ := findLastMarker(sql, typedMarker, untypedMarker, inferredMarker)
	return marker != ""
}

// AdaptToSQLiteDialect makes r what a statement through libSQL or HTTP sees, and returns r.IsTyped
// and whether a marker says so. It must precede any other use of r.
func (r *Relation) AdaptToSQLiteDialect() (isTyped, hasMarker bool) {
	isTyped = r.IsTyped()
	marker, isConstraint := findMarker(r.text)
	typings := fromUntypedTable
	if r.view != nil || isTyped && marker != "" {
		typings = fromMarkedTable
	} else if isTyped {
		typings = fromUnmarkedTable
	}
	for index := range r.fields {
		switch column := &r.fields[index]; {
		case r.view != nil:
		case !isTyped:
			column.valueType, column.isNullableKey = valueType{form: formStored, hasASCIIIndex: column.hasASCIIIndex}, false
		case marker != "" && !isConstraint && len(column.origins) > 0 && column.origins[0].formIndexName == "":
			column.form, column.origins = formCanonical, nil // The table has always been typed, so it holds no other form.
		}
		r.fields[index].typings = typings
	}
	return isTyped, marker != ""
}

// typingSet says from which tables the columns in an expression come. It is empty for a PostgreSQL client.
type typingSet uint8

const (
	fromUntypedTable typingSet = 1 << iota
	fromUnmarkedTable
	fromMarkedTable
)

// keepsSQLiteRules reports whether a value has SQLite's LIKE and NULL order even next to a marked table.
func (s typingSet) keepsSQLiteRules() bool { return s != 0 && s&fromMarkedTable == 0 }

// HasExactNumbers reports whether r is a translated view with a computed numeric, which SQLite sees as text.
func (r *Relation) HasExactNumbers() bool {
	return slices.ContainsFunc(r.fields, func(column field) bool { return column.isExactViewColumn })
}

// RemoveStoredTypes gives r, a translated view of only untyped tables, their typing. A computed column keeps its type.
func (r *Relation) RemoveStoredTypes() {
	for index := range r.fields {
		if r.fields[index].form == formStored {
			r.fields[index].valueType = valueType{form: formStored}
		}
		r.fields[index].typings = fromUntypedTable
	}
}

// IsExpandedView reports whether r is a view whose query is translated with each statement that uses it.
func (r *Relation) IsExpandedView() bool { return r.foreignView != nil }

// DisableExpansion makes such a view an untyped relation with the given columns, which SQLite evaluates.
func (r *Relation) DisableExpansion(columns []query.Column) {
	r.foreignView, r.fields = nil, NewRelation(columns).fields
	r.AdaptToSQLiteDialect()
}

// GetViewDefinition returns the CREATE VIEW statement of r, or "" if r is no view.
func (r *Relation) GetViewDefinition() string {
	if r.table != nil {
		return ""
	}
	return r.text
}

// CheckSideEffects examines a write that runs without translation. It fails if a trigger or foreign key
// action would not follow the types of a table, and otherwise returns text with its marker, and its precondition.
func CheckSideEffects(text string, statement syntax.Statement, catalog Catalog) (sql, precondition string, err error) {
	var target *syntax.Source
	var events eventSet
	switch statement := statement.(type) {
	case *syntax.Insert:
		target, events = statement.Table, eventInsert
		if len(statement.Upserts) > 0 {
			events |= eventUpdate | eventKeyUpdate
		}
	case *syntax.Update:
		target, events = statement.Table, eventUpdate|eventKeyUpdate
	case *syntax.Delete:
		target, events = statement.Table, eventDelete
	default:
		return text, "", nil
	}
	t := translator{translation: &translation{catalog: catalog, coveredWork: unreservedWork}, isSQLiteClient: true}
	defer t.expansion.Resize(0)
	var result Result
	err = catchError(func() {
		t.checkStoredDefinitions(t.getRelation(target.Name), events)
		t.setPrecondition(&result)
	})
	if t.catalogError != nil {
		return "", "", t.catalogError
	}
	return t.addRangeMarker(text), result.Precondition, err
}
