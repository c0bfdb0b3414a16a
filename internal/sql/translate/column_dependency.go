package translate

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// A translated view or trigger is correct only for the column definitions that its translation saw. A comment
// after its name lists them as "table:column:property:value". The table and the column are the numbers of
// tokens after the comment, because RENAME rewrites names but not comments. A column that the text does not
// name is "#" and its index in the table. Schemas contain the comment, so it cannot change under this version.
const columnDependencyPrefix = "/* quorate columns 1:"

var columnDependencyPattern = regexp.MustCompile(` ?` + regexp.QuoteMeta(columnDependencyPrefix) + `((?: \d+:#?\d+:[a-z]+:[a-z0-9(),]*)*) \*/`)

// columnProperty names a fact on which a definition can depend.
type columnProperty string

const (
	propertyType       columnProperty = "type"
	propertyNotNull    columnProperty = "notnull"
	propertyPrimaryKey columnProperty = "key"
	// propertyCount is the number of columns of the table, for an INSERT without a column list.
	propertyCount columnProperty = "count"
)

// columnDependency is a fact that the translation of a definition has used.
type columnDependency struct {
	table    *Relation
	column   *syntax.ColumnDefinition
	property columnProperty
	// isPositional is set if the definition selects the column by its index.
	isPositional bool
}

// computeValue reads the stored definition, which AdaptToSQLiteDialect does not change.
func (d columnDependency) computeValue() string {
	switch d.property {
	case propertyType:
		return formatTypeName(parseColumnType(d.column, d.table.text))
	case propertyNotNull:
		return strconv.FormatBool(d.column.IsNotNull || d.column.IsPrimaryKey)
	case propertyPrimaryKey:
		return strconv.FormatBool(d.column.IsPrimaryKey && len(d.table.listPrimaryKeyNames()) == 1)
	default:
		return strconv.Itoa(len(d.table.table.Columns))
	}
}

// recordDependency does nothing unless t lowers a definition and column belongs to a table.
func (t *translator) recordDependency(column *field, property columnProperty, isPositional bool) {
	if !t.isDefinition || t.audit != nil || column == nil || column.table == nil || property == propertyType && column.Kind == types.Any {
		return
	}
	added := columnDependency{column.table, column.definition, property, isPositional}
	t.addWork(len(t.dependencies))
	if !slices.Contains(t.dependencies, added) {
		t.dependencies = append(t.dependencies, added)
	}
}

// reliesOnNotNull reports whether a sort by key may omit the order of NULL.
func (t *translator) reliesOnNotNull(key operand) bool {
	if key.isNotNull && t.isDefinition && t.audit == nil && t.isPostgreSQL && key.column != &rowIDField {
		t.recordDependency(key.column, propertyNotNull, false)
		return key.column != nil && key.column.table != nil
	}
	return key.isNotNull
}

// addDependencyComment returns sql, a lowered view or trigger, with the comment at offset, the end of its name.
func (t *translator) addDependencyComment(sql string, offset int) string {
	body := sql[offset:]
	if match := findDependencyComment(body); match != nil { // The definition comes from a dump.
		body = body[match[1]:]
	}
	tokenNumbers := map[string]int{}
	tokens := syntax.Tokenize(body)
	for number, token := range tokens {
		if token.IsName() && (number == 0 || !tokens[number-1].Is("AS")) { // RENAME leaves an alias.
			tokenNumbers[strings.ToLower(token.Unquote())] = number
		}
	}
	var list strings.Builder
	for _, used := range t.dependencies {
		tableNumber, hasTable := tokenNumbers[strings.ToLower(used.table.table.Name.Unquote())]
		columnNumber, hasColumn := tokenNumbers[strings.ToLower(used.column.Name.Unquote())]
		selector := strconv.Itoa(columnNumber)
		if used.isPositional {
			selector = "#" + strconv.Itoa(slices.Index(used.table.table.Columns, used.column))
		}
		if hasTable && (hasColumn || used.isPositional) {
			fmt.Fprintf(&list, " %d:%s:%s:%s", tableNumber, selector, used.property, used.computeValue())
		}
	}
	if list.Len() == 0 {
		return sql[:offset] + body
	}
	return sql[:offset] + " " + columnDependencyPrefix + list.String() + " */" + body
}

// findDependencyComment returns the submatch indexes of a comment at the start of body, or nil.
func findDependencyComment(body string) []int {
	if match := columnDependencyPattern.FindStringSubmatchIndex(body); match != nil && match[0] == 0 {
		return match
	}
	return nil
}

// checkColumnDependencies fails the statement if a recorded column of t.text, the stored definition of name, has
// changed. SQLite itself reports a missing table or column.
func (t *translator) checkColumnDependencies(name syntax.Token) {
	body := t.text[name.EndOffset():]
	match := findDependencyComment(body)
	if match == nil {
		return
	}
	tokens := syntax.Tokenize(body)
	getName := func(numberText string) string {
		if number, err := strconv.Atoi(numberText); err == nil && number < len(tokens) {
			return tokens[number].Unquote()
		}
		return ""
	}
	for entry := range strings.FieldsSeq(body[match[2]:match[3]]) {
		parts := strings.Split(entry, ":")
		table := t.findRelation(getName(parts[0]))
		if table == nil || table.table == nil {
			continue
		}
		column := table.findField(getName(parts[1]))
		if index, err := strconv.Atoi(parts[1][1:]); parts[1][0] == '#' && err == nil && index < len(table.fields) {
			column = &table.fields[index]
		}
		if column == nil || column.definition == nil {
			continue
		}
		current := columnDependency{table: table, column: column.definition, property: columnProperty(parts[2])}
		if current.computeValue() == parts[3] {
			continue
		}
		object := fmt.Sprintf("table %.64q", table.table.Name.Unquote())
		if current.property != propertyCount {
			object = fmt.Sprintf("column %.64q of %s", column.name, object)
		}
		t.refuseOutdatedDefinition(name, object)
	}
}

// refuseOutdatedDefinition sets t.catalogError, because an audit ignores every other error.
func (t *translator) refuseOutdatedDefinition(name syntax.Token, object string) {
	t.catalogError = cmp.Or[error](t.catalogError, sqlstate.NewError(sqlstate.FeatureNotSupported,
		"trigger or view %.64q was created for an earlier definition of %s", name.Unquote(), object).
		WithHint("Drop "+syntax.QuoteIdentifier(name.Unquote())+" and create it again from its original statement."))
}
