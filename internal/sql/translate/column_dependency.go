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

var columnDependencyPattern = regexp.MustCompile(` ?` + regexp.QuoteMeta(columnDependencyPrefix) + `((?: \d+:#?\d+:[a-z_]+:[a-z0-9(),]*)*) \*/`)

// columnProperty names a fact on which a definition can depend.
type columnProperty string

const (
	propertyType       columnProperty = "type"
	propertyNotNull    columnProperty = "notnull"
	propertyPrimaryKey columnProperty = "key"
	// propertyRepresentation is the type without its length, width or precision. A column of a view can have it too.
	// The underscore makes a member of cluster version 4 ignore the comment. It would read another name as propertyCount.
	propertyRepresentation columnProperty = "value_representation"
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
	if !t.isDefinition || t.audit != nil && t.getDefinitionIndex() == nil || column == nil || column.table == nil || property == propertyType && column.Kind == types.Any {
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
	if key.isNotNull && t.isDefinition && (t.audit == nil && t.isPostgreSQL || t.definitionIndex != nil) && key.column != &rowIDField {
		t.recordDependency(key.column, propertyNotNull, false)
		return key.column != nil && key.column.table != nil
	}
	return key.isNotNull
}

// addDependencyComment returns sql, a lowered view or trigger, with the comment at offset, the end of its name.
func (t *translator) addDependencyComment(sql string, offset int) string {
	body := sql[offset:]
	if match := findDependencyComment(body); match != nil { // The definition comes from a dump or from sqlite_schema.
		body = body[match[1]:]
		t.checkStoredConversions()
	}
	index, err := indexDefinition(sql[:offset]+body, t.catalog)
	t.abortOnCatalogError(err)
	comment := newDependencyComment(index, offset)
	for _, used := range t.dependencies {
		t.addWork(len(index.references) + len(comment.tokens))
		comment.addDependency(used)
	}
	return sql[:offset] + formatClause("", comment.formatText()) + body
}

// dependencyComment collects the entries of the comment at offset in the text of a definition.
type dependencyComment struct {
	*definitionIndex
	offset int
	// tokens holds those after offset, and tokenNumbers maps an offset in text to an index in tokens.
	tokens       []syntax.Token
	tokenNumbers map[int]int
	// isResolved has the numbers of the names in references.
	isResolved map[int]bool
	entries    []string
}

func newDependencyComment(index *definitionIndex, offset int) *dependencyComment {
	c := &dependencyComment{definitionIndex: index, offset: offset, tokens: syntax.Tokenize(index.text[offset:]), tokenNumbers: map[int]int{}, isResolved: map[int]bool{}}
	for number, token := range c.tokens {
		c.tokenNumbers[offset+token.Offset] = number
	}
	for _, use := range index.references {
		if !use.isPositional() {
			c.isResolved[c.tokenNumbers[use.name.Offset]] = true
		}
	}
	return c
}

func (c *dependencyComment) addEntry(tableNumber int, selector string, property columnProperty, value string) {
	c.entries = append(c.entries, fmt.Sprintf(" %d:%s:%s:%s", tableNumber, selector, property, value))
}

// addReference adds an entry for use, whose source must be a stored table or view.
func (c *dependencyComment) addReference(use columnReference, property columnProperty, value string) {
	selector := strconv.Itoa(c.tokenNumbers[use.name.Offset])
	if use.isPositional() {
		selector = "#" + strconv.Itoa(slices.IndexFunc(use.source.fields, func(column field) bool { return column.name == use.field.name }))
	}
	c.addEntry(c.tokenNumbers[use.source.relationName.Offset], selector, property, value)
}

// addDependency adds an entry for each occurrence of the table through which the column is used. With
// PRAGMA legacy_alter_table, RENAME TO rewrites only the occurrence after a trigger's ON.
func (c *dependencyComment) addDependency(used columnDependency) {
	tableName, columnName := used.table.table.Name.Unquote(), used.column.Name.Unquote()
	var tableOffsets []int
	for _, use := range c.references {
		if use.field.table != nil && use.field.name == columnName && use.field.table.table.Name.Unquote() == tableName &&
			use.isPositional() == used.isPositional && !slices.Contains(tableOffsets, use.source.relationName.Offset) {
			tableOffsets = append(tableOffsets, use.source.relationName.Offset)
			c.addReference(use, used.property, used.computeValue())
		}
	}
	if tableOffsets != nil || !c.isIncomplete || used.isPositional {
		return
	}
	if tableNumber, columnNumber := c.findUnresolvedName(tableName), c.findUnresolvedName(columnName); tableNumber >= 0 && columnNumber >= 0 {
		c.addEntry(tableNumber, strconv.Itoa(columnNumber), used.property, used.computeValue())
	}
}

// findUnresolvedName returns the number of the first token with name that is neither an alias nor a known column, or -1.
func (c *dependencyComment) findUnresolvedName(name string) int {
	for number, token := range c.tokens {
		if number > 0 && token.IsName() && !c.isResolved[number] && !c.tokens[number-1].Is("AS") && strings.EqualFold(token.Unquote(), name) {
			return number
		}
	}
	return -1
}

// formatText returns "" if there is no entry.
func (c *dependencyComment) formatText() string {
	if len(c.entries) == 0 {
		return ""
	}
	return columnDependencyPrefix + strings.Join(c.entries, "") + " */"
}

// findDependencyComment returns the submatch indexes of a comment at the start of body, or nil.
func findDependencyComment(body string) []int {
	if match := columnDependencyPattern.FindStringSubmatchIndex(body); match != nil && match[0] == 0 {
		return match
	}
	return nil
}

// checkStoredConversions examines t.text, a translated definition that is created again. A second translation
// keeps its calls of package function, so their columns must still have the recorded representation.
func (t *translator) checkStoredConversions() {
	index, err := indexDefinition(t.text, t.catalog)
	t.abortOnCatalogError(err)
	t.checkColumnDependencies(index.name, func(table *Relation, column *field, property columnProperty, value string) bool {
		if property == propertyType {
			recorded := parseTypeName(value)
			if recorded.Kind == types.Integer && index.isSummed[column.definition] {
				return table.hasProperty(column, property, value)
			}
			recorded.form = formStored
			property, value = propertyRepresentation, formatRepresentation(recorded)
		}
		return property != propertyRepresentation || !index.isConverted[column.definition] || table.hasProperty(column, property, value)
	})
}

// checkColumnDependencies fails the statement if a recorded column of t.text, the stored definition of name, has
// changed. SQLite itself reports a missing table or column.
func (t *translator) checkColumnDependencies(name syntax.Token, isValid func(*Relation, *field, columnProperty, string) bool) {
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
		if table == nil || table.table == nil && columnProperty(parts[2]) != propertyRepresentation {
			continue
		}
		column := table.findField(getName(parts[1]))
		if index, err := strconv.Atoi(parts[1][1:]); parts[1][0] == '#' && err == nil && index < len(table.fields) {
			column = &table.fields[index]
		}
		switch property := columnProperty(parts[2]); {
		case table.foreignView == nil && (column == nil || isValid(table, column, property, parts[3])):
		case table.table == nil:
			t.refuseOutdatedDefinition(name, fmt.Sprintf("view %.64q", getName(parts[0])))
		case property == propertyCount:
			t.refuseOutdatedDefinition(name, fmt.Sprintf("table %.64q", table.table.Name.Unquote()))
		default:
			t.refuseOutdatedDefinition(name, fmt.Sprintf("column %.64q of table %.64q", column.name, table.table.Name.Unquote()))
		}
	}
}

// hasProperty reports whether a definition that has recorded value can still use column, which belongs to r.
func (r *Relation) hasProperty(column *field, property columnProperty, value string) bool {
	if property == propertyRepresentation {
		return r.formatRepresentation(column) == value
	}
	return column.definition == nil || columnDependency{table: r, column: column.definition, property: property}.computeValue() == value ||
		property == propertyCount && r.hasOnlyGeneratedColumnsAfter(value) ||
		property == propertyType && isLongerVarchar(parseColumnType(column.definition, r.text), parseTypeName(value))
}

// isLongerVarchar recognizes a change after which only the limit of an assignment can be outdated, which an audit finds.
func isLongerVarchar(current, recorded valueType) bool {
	return current.Kind == types.Text && recorded.Kind == types.Text && !current.isPadded && !recorded.isPadded &&
		current.IsLimited && recorded.IsLimited && current.Precision > recorded.Precision
}

// hasOnlyGeneratedColumnsAfter reports whether table r has further columns after the first countText, which an INSERT skips.
func (r *Relation) hasOnlyGeneratedColumnsAfter(countText string) bool {
	count, err := strconv.Atoi(countText)
	return err == nil && count < len(r.table.Columns) &&
		!slices.ContainsFunc(r.table.Columns[count:], func(column *syntax.ColumnDefinition) bool { return column.Generated == nil })
}

// refuseOutdatedDefinition sets t.catalogError, because an audit ignores every other error.
func (t *translator) refuseOutdatedDefinition(name syntax.Token, object string) {
	t.catalogError = cmp.Or[error](t.catalogError, sqlstate.NewError(sqlstate.FeatureNotSupported,
		"trigger or view %.64q was created for an earlier definition of %s", name.Unquote(), object).
		WithHint("Drop "+syntax.QuoteIdentifier(name.Unquote())+" and create it again from its original statement."))
}
