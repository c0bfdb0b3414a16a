package translate

import (
	"fmt"
	"slices"
	"strings"

	"quorate/internal/sql/function"
	"quorate/internal/sql/syntax"
)

// Releases 0.3.0 and 0.4.0 stored the query of an untranslated view in place of its name, without a comment. Such
// a copy is recognized by its alias, its tables and columns, and the schema name that expandView gives each table.

// viewCopy is a subquery in a stored definition, or the current expansion of a view.
type viewCopy struct {
	// name is the alias of the subquery or the name of the view.
	name       string
	sql        string
	fields     []field
	tableNames []string
	// offset is that of the subquery's opening parenthesis.
	offset int
}

func newViewCopy(name syntax.Token, sql string, lowered *loweredQuery, sourceNames []string) viewCopy {
	result := viewCopy{name: name.Unquote(), sql: sql, fields: lowered.fields}
	for _, sourceName := range sourceNames {
		result.tableNames = append(result.tableNames, strings.ToLower(sourceName))
	}
	slices.Sort(result.tableNames)
	result.tableNames = slices.Compact(result.tableNames)
	return result
}

func (c viewCopy) hasSchemaNames() bool { return strings.Contains(c.sql, "FROM main.") }

// computeViewCopy returns what a new definition would store for view. Its sql is "" if view cannot be lowered.
func (t *translator) computeViewCopy(view *Relation) (result viewCopy) {
	nested := translator{translation: &translation{catalog: t.catalog, coveredWork: unreservedWork}, isDefinition: true}
	defer nested.expansion.Resize(0)
	_ = catchError(func() {
		lowered, _ := nested.expandView(view)
		result = newViewCopy(view.foreignView.Name, lowered.formatSubquery(), lowered, nested.sourceNames)
	})
	if t.catalogError == nil {
		t.catalogError = nested.catalogError
	}
	return result
}

// auditViewCopy examines table, a subquery of a stored definition that reads sourceNames. It fails the statement
// if that is a copy of the view of the same name, and the view has received other constants.
func (t *translator) auditViewCopy(table *syntax.Source, lowered *loweredQuery, sourceNames []string) {
	if t.audit == nil || table.Alias.Kind == syntax.KindEnd || table.End == 0 || t.findViewComments(table) != "" {
		return
	}
	t.addWork(nameComparisonWork * len(sourceNames))
	stored := newViewCopy(table.Alias, table.Select.GetText(t.text), lowered, sourceNames)
	if index := t.getDefinitionIndex(); index != nil {
		stored.offset = table.Start
		index.subqueries = append(index.subqueries, stored)
	}
	if t.definitionIndex != nil || t.definitionName.Kind == syntax.KindEnd || !stored.hasSchemaNames() {
		return
	}
	if view := t.findRelation(stored.name); view != nil && view.foreignView != nil {
		if hasSameStructure, hasSameConstants := stored.compareTokens(t.computeViewCopy(view)); hasSameStructure && !hasSameConstants {
			t.refuseOutdatedDefinition(t.definitionName, fmt.Sprintf("view %.64q", stored.name))
		}
	}
}

// compareTokens ignores generated aliases and the messages of newFailure.
func (c viewCopy) compareTokens(other viewCopy) (hasSameStructure, hasSameConstants bool) {
	own, others := syntax.Tokenize(c.sql), syntax.Tokenize(other.sql)
	if len(own) != len(others) {
		return false, false
	}
	hasSameConstants = true
	for index, token := range own {
		switch counterpart := others[index]; {
		case index+2 < len(own) && strings.HasPrefix(own[index+2].Text, "'"+function.ErrorPrefix):
		case token.Kind == counterpart.Kind && (token.Kind == syntax.KindNumber || token.Kind == syntax.KindString):
			hasSameConstants = hasSameConstants && token.Text == counterpart.Text
		case strings.HasPrefix(token.Text, "quorate_"), strings.HasPrefix(token.Text, "unnamed_subquery_"):
		case !strings.EqualFold(token.Unquote(), counterpart.Unquote()):
			return false, false
		}
	}
	return true, hasSameConstants
}

// findOriginals returns the elements of views of which c is most likely a copy.
func (c viewCopy) findOriginals(views []viewCopy) []viewCopy {
	var byName, byText, byColumns []viewCopy
	for _, view := range views {
		if !slices.Equal(c.tableNames, view.tableNames) {
			continue
		}
		isMissing := func(column field) bool { return (&source{fields: view.fields}).findField(column.name) == nil }
		switch _, isEqual := c.compareTokens(view); {
		case strings.EqualFold(c.name, view.name) && (c.hasSchemaNames() || isEqual):
			byName = append(byName, view)
		case isEqual:
			byText = append(byText, view)
		case c.hasSchemaNames() && !slices.ContainsFunc(c.fields, isMissing):
			byColumns = append(byColumns, view)
		}
	}
	for _, candidates := range [][]viewCopy{byName, byText} {
		if candidates != nil {
			return candidates
		}
	}
	return byColumns
}
