package translate

import (
	"slices"
	"strings"

	"quorate/internal/sql/function"
	"quorate/internal/sql/syntax"
)

// columnReference is a use of a column in the stored text of a view or trigger.
type columnReference struct {
	reference
	// name is the token that RENAME COLUMN rewrites. It is empty for a target of an INSERT without a column list.
	name syntax.Token
}

func (r columnReference) isPositional() bool { return r.name.Kind == syntax.KindEnd }

// definitionIndex says what the names in the stored text of one view or trigger refer to.
type definitionIndex struct {
	text string
	// name is that of the view or trigger.
	name         syntax.Token
	references   []columnReference
	dependencies []columnDependency
	// subqueries holds those with an alias in a FROM clause.
	subqueries []viewCopy
	// isConverted has the columns whose values a call of package function reads or computes.
	isConverted map[*syntax.ColumnDefinition]bool
	// isSummed has the columns within sum(), whose result type depends on the width of an integer.
	isSummed map[*syntax.ColumnDefinition]bool
	// isIncomplete is set if a part of text could not be resolved.
	isIncomplete bool
}

// getDefinitionIndex returns nil unless indexDefinition is resolving t.text.
func (t *translator) getDefinitionIndex() *definitionIndex {
	if t.definitionIndex == nil || t.definitionIndex.text != t.text {
		return nil
	}
	return t.definitionIndex
}

func (t *translator) recordReference(column reference, name syntax.Token) {
	if index := t.getDefinitionIndex(); index != nil {
		index.references = append(index.references, columnReference{reference: column, name: name})
	}
}

// recordTargets records the columns of table that a write assigns. names is nil if it has no column list.
func (t *translator) recordTargets(table *source, columns []*field, names []syntax.Token) {
	for index, column := range columns {
		var name syntax.Token
		if names != nil {
			name = names[index]
		}
		t.recordReference(reference{table, column}, name)
		t.recordDependency(column, propertyType, names == nil)
	}
}

// indexDefinition resolves the names in text, a view or trigger in the form that SQLite stores. Like any audit, it
// skips the parts that it cannot lower.
func indexDefinition(text string, catalog Catalog) (*definitionIndex, error) {
	index := &definitionIndex{text: text, isConverted: map[*syntax.ColumnDefinition]bool{}, isSummed: map[*syntax.ColumnDefinition]bool{}}
	t := translator{translation: &translation{catalog: catalog, definitionIndex: index, coveredWork: unreservedWork},
		text: text, isDefinition: true, isForeign: true, audit: &audit{}}
	defer t.expansion.Resize(0)
	if !t.expansion.RaiseTo(EstimateBytes(text)) {
		return nil, newMemoryError()
	}
	err := catchError(func() {
		switch tree, _ := syntax.SQLite.Parse(text); tree := tree.(type) {
		case *syntax.CreateView:
			index.name = tree.Name
			t.runAuditStep(func() { t.lowerSelect(tree.Select, nil, nil) })
		case *syntax.CreateTrigger:
			index.name = tree.Name
			t.runAuditStep(func() { t.lowerTrigger(&textEditor{text: text}, tree, t.getRelation(tree.Table)) })
		default:
			index.isIncomplete = true
		}
		t.addWork(0) // The audit has ignored any excess.
	})
	if err != nil && t.work <= maxWork { // A definition that is too complex for any audit must not prevent a schema change.
		return nil, newMemoryError()
	}
	index.dependencies = t.dependencies
	return index, t.catalogError
}

// recordConvertedOperands follows the audit of e, whose references are the last that were recorded.
func (t *translator) recordConvertedOperands(e *syntax.Expression) {
	index := t.getDefinitionIndex()
	if index == nil || e.Call == nil || !strings.HasPrefix(e.Name, function.Prefix) && e.Name != "sum" {
		return
	}
	columns := index.isConverted
	if e.Name == "sum" {
		columns = index.isSummed
	}
	for _, use := range slices.Backward(index.references) {
		if use.name.Offset < e.Start || use.name.Offset >= e.End {
			break
		}
		columns[use.field.definition] = true
	}
}

func (t *translator) recordConvertedTarget(value operand, column *field) {
	if index := t.getDefinitionIndex(); index != nil && strings.Contains(value.sql, function.Prefix) {
		index.isConverted[column.definition] = true
	}
}
