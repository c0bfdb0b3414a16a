package translate

import (
	"slices"
	"strings"

	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// Other interfaces can store a value in a form that compares wrongly, such as an upper-case UUID. A
// guard in a WHERE clause cannot see a row that an index, a join or a stored definition skips. Such a
// statement gets a precondition instead, which searches the form index of the column.

// ColumnName names a column of a table.
type ColumnName struct{ Table, Column string }

// formColumn is a column of a table whose kind has other forms. It is immutable after ParseRelation.
type formColumn struct {
	ColumnName
	kind      types.Kind
	isIndexed bool
	// formIndexName is "" if the column has no form index.
	formIndexName string
}

func (c *formColumn) formatCondition() string {
	return c.kind.FormatOtherFormCondition(syntax.QuoteWithBackticks(c.Column))
}

func (c *formColumn) getDefaultIndexName() string {
	return types.FormIndexPrefix + c.Table + "_" + c.Column
}

func (c *formColumn) formatIndex(nameSuffix string) string {
	return "CREATE INDEX IF NOT EXISTS " + syntax.QuoteWithBackticks(c.getDefaultIndexName()+nameSuffix) + " ON " +
		syntax.QuoteWithBackticks(c.Table) + " (" + syntax.QuoteWithBackticks(c.Column) + ") WHERE " + c.formatCondition()
}

// formatCheck returns a subquery that fails if the column holds another form. Without a form index it scans the table.
func (c *formColumn) formatCheck() string {
	check := callScalar("check_"+c.kind.String(), types.Boolean, operand{sql: syntax.QuoteWithBackticks(c.Column)}, newTextConstant(c.Table+"."+c.Column))
	table := syntax.QuoteWithBackticks(c.Table)
	if c.formIndexName != "" {
		table += " INDEXED BY " + syntax.QuoteWithBackticks(c.formIndexName)
	}
	return "(SELECT count(" + check.sql + ") FROM main." + table + " WHERE " + c.formatCondition() + ")"
}

func isFormIndex(index *syntax.CreateIndex) bool {
	return index.Where != nil && strings.HasPrefix(index.Name.Unquote(), types.FormIndexPrefix)
}

func (r *Relation) findFormColumn(name string) *formColumn {
	if column := r.findField(name); column != nil && len(column.origins) > 0 {
		return column.origins[0]
	}
	return nil
}

// recordFormIndex compares tokens, because ALTER TABLE changes the quotes of a name.
func (r *Relation) recordFormIndex(index *syntax.CreateIndex, text string) {
	column := r.findFormColumn(index.Columns[0].Expression.Token.Unquote())
	if column != nil && slices.EqualFunc(syntax.Tokenize(index.Where.GetText(text)), syntax.Tokenize(column.formatCondition()),
		func(actual, expected syntax.Token) bool { return actual.Unquote() == expected.Unquote() }) {
		column.formIndexName = index.Name.Unquote()
	}
}

// FormatMissingFormIndex returns the statement that creates the form index of a column, or "" if it needs none.
func (r *Relation) FormatMissingFormIndex(columnName, nameSuffix string) string {
	if column := r.findFormColumn(columnName); column != nil && column.formIndexName == "" {
		return column.formatIndex(nameSuffix)
	}
	return ""
}

// HasOtherForms reports whether a column of the table has a kind with other forms.
func (r *Relation) HasOtherForms() bool {
	return slices.ContainsFunc(r.fields, func(column field) bool { return column.origins != nil })
}

// formatKeyFormIndexes returns the statements that follow CREATE TABLE, so that the inserts of the same
// transaction need no scan. Their text is the same when the request is repeated under an idempotency key.
func (t *translator) formatKeyFormIndexes(tree *syntax.CreateTable) (sql string) {
	for _, created := range newTable(tree, t.text).fields {
		if created.origins == nil || !created.isInUniqueKey {
			continue
		}
		if tree.IfNotExists {
			if existing := t.findRelation(tree.Name.Unquote()); existing != nil {
				if column := existing.findFormColumn(created.name); column == nil || column.formIndexName != column.getDefaultIndexName() {
					continue
				}
			}
		}
		sql += "; " + created.origins[0].formatIndex("")
	}
	return sql
}

// requireStoredForms adds columns to the precondition of the statement.
func (t *translator) requireStoredForms(columns ...*formColumn) {
	if t.isDefinition && t.audit == nil {
		return
	}
	for _, column := range columns {
		if t.lacksPrecondition(column) {
			t.formColumns = append(t.formColumns, column)
		}
	}
}

func (t *translator) lacksPrecondition(column *formColumn) bool {
	return !slices.ContainsFunc(t.formColumns, func(required *formColumn) bool { return required.ColumnName == column.ColumnName })
}

// requireFormsOfKey handles a stored value that is compared, sorted or grouped.
func (t *translator) requireFormsOfKey(value operand) {
	for _, column := range value.origins {
		if t.audit != nil || column.isIndexed && value.acceptsGuard() {
			t.requireStoredForms(column)
		}
	}
}

// requireFormsOfFilter handles values in a condition, which a join or subquery can evaluate before the guard.
func (t *translator) requireFormsOfFilter(values ...operand) {
	isCorrelation := len(values) == 2 && values[0].owner != nil && values[1].owner != nil && values[0].owner != values[1].owner
	for index := range values {
		value := &values[index]
		if value.origins != nil && value.acceptsGuard() && (isCorrelation || len(value.owner.sources) > 1 || value.owner.sources[0].fields[0].definition == nil) {
			t.requireStoredForms(value.origins...)
		}
	}
}

// requireFormsOfUniqueKeys keeps a write from missing a conflict with a value in another form.
func (t *translator) requireFormsOfUniqueKeys(table *source) {
	for index := range table.fields {
		if column := &table.fields[index]; column.isInUniqueKey {
			t.requireStoredForms(column.origins...)
		}
	}
}

// isConversion recognizes UPDATE t SET a = a, b = b, which must run although the columns hold other forms.
func isConversion(update *syntax.Update) bool {
	return update.From == nil && update.With.Tables == nil && !slices.ContainsFunc(update.Assignments, func(assignment syntax.Assignment) bool {
		value := assignment.Value
		return value.Kind != syntax.ExpressionColumn || value.Name != "" || !strings.EqualFold(value.Token.Unquote(), assignment.Columns[0].Unquote())
	})
}

func (t *translator) setPrecondition(result *Result) {
	if len(t.formColumns) > 0 {
		checks := formatList(t.formColumns, (*formColumn).formatCheck)
		if result.Precondition != "" {
			checks += ", (" + result.Precondition + ")"
		}
		result.Precondition = "SELECT " + checks
	}
	for _, column := range t.formColumns {
		if column.formIndexName == "" {
			result.ScannedColumns = append(result.ScannedColumns, column.ColumnName)
		}
	}
}
