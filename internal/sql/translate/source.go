package translate

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
)

func (t *translator) renameFields(fields []field, names []syntax.Token) []field {
	if len(names) == 0 {
		return fields
	}
	if len(names) != len(fields) {
		panic(sqlstate.NewError(sqlstate.SyntaxError, "%d column names are given for a query with %d columns", len(names), len(fields)))
	}
	renamed := slices.Clone(fields)
	for index, name := range names {
		renamed[index].name, renamed[index].sqlName = name.Unquote(), quoteToken(name)
		if t.isPostgreSQL && !t.isSQLiteClient {
			renamed[index].name = foldName(name)
		}
		for _, other := range names[:index] {
			t.checkDistinctNames(other, name)
		}
	}
	return renamed
}

func (t *translator) abortOnCatalogError(err error) {
	if err != nil {
		t.catalogError = cmp.Or(t.catalogError, err)
		panic(sqlstate.ConvertError(err))
	}
}

func (t *translator) findRelation(name string) *Relation {
	relation, err := t.catalog.GetRelation(name)
	t.abortOnCatalogError(err)
	t.needsLiterals = t.needsLiterals || t.audit == nil && relation != nil && (relation.table == nil || relation.hasIndexExpression)
	return relation
}

func (t *translator) getRelation(name syntax.Token) *Relation {
	relation := t.findRelation(name.Unquote())
	if relation == nil {
		panic(sqlstate.NewError(sqlstate.UndefinedTable, "no such table: %.200s", name.Unquote()))
	}
	return relation
}

func newSource(name syntax.Token, fields []field) *source {
	return &source{name: name.Unquote(), sqlName: quoteToken(name), token: name, fields: fields}
}

// getVisibleName returns the alias of a table, or its name.
func getVisibleName(table *syntax.Source) syntax.Token { return cmp.Or(table.Alias, table.Name) }

func (t *translator) formatTableName(table *syntax.Source) string {
	if table.Schema.Kind != syntax.KindEnd {
		return quoteToken(table.Schema) + "." + quoteToken(table.Name)
	}
	return quoteToken(table.Name)
}

func (t *translator) formatAliasAndHint(tree *syntax.Source, table *source) string {
	hint := formatClause("", tree.IndexHint.GetText(t.text))
	if table.sqlName == quoteToken(tree.Name) {
		return hint
	}
	return " AS " + table.sqlName + hint
}

// addSource renames table if an outer query has its name. A qualifier then selects one table, whichever
// tables SQLite shows to a clause. Unknown columns keep the client's qualifier, so their table keeps its name.
func (t *translator) addSource(s *scope, table *source) {
	hasSameName := func(other *source) bool {
		return strings.EqualFold(strings.Trim(other.sqlName, "`"), strings.Trim(table.sqlName, "`"))
	}
	for _, other := range s.sources {
		t.checkDistinctNames(other.token, table.token)
	}
	for outer := s.outer; outer != nil && !table.hasUnknownColumns; outer = outer.outer {
		for _, other := range outer.sources {
			t.checkDistinctNames(other.token, table.token)
		}
		if slices.ContainsFunc(outer.sources, hasSameName) {
			table.sqlName = t.generateName("quorate_table_")
		}
	}
	s.sources = append(s.sources, table)
}

func (t *translator) lowerSource(table *syntax.Source, s *scope) string {
	switch {
	case table.Select != nil:
		sourceCount := len(t.sourceNames)
		subquery := t.lowerSelect(table.Select, s.outer, nil)
		t.auditViewCopy(table, subquery, t.sourceNames[sourceCount:])
		return t.findViewComments(table) + t.addSubquery(s, table.Alias, subquery, subquery.fields)
	case table.Nested != nil && table.Alias.Kind == syntax.KindEnd:
		return "(" + t.lowerSources(table.Nested, s) + ")"
	case table.Nested != nil:
		all := &syntax.Select{Cores: []*syntax.Core{{Columns: []syntax.ResultColumn{{}}, From: table.Nested}}}
		return t.lowerSource(&syntax.Source{Select: all, Alias: table.Alias}, s)
	}
	if common := t.findCommonTable(table, s); common != nil {
		t.sourceNames = append(t.sourceNames, "")
		added := newSource(getVisibleName(table), t.getCommonFields(common))
		t.sourceNames = append(t.sourceNames, common.sourceNames...)
		t.addWork(16 * len(common.sourceNames))
		if t.addSource(s, added); common.sqlName == added.sqlName {
			return common.sqlName
		}
		return common.sqlName + " AS " + added.sqlName
	}
	var relation *Relation
	if table.IsCall {
		relation = tableFunctions[strings.ToLower(table.Name.Unquote())]
	}
	if relation == nil {
		relation = t.getRelation(table.Name)
	}
	if relation.foreignView != nil {
		lowered, fields := t.expandView(relation)
		return t.formatViewDependency(table.Name, relation) + t.addSubquery(s, getVisibleName(table), lowered, fields)
	}
	sql := t.formatTableName(table)
	if t.isForeign && table.Schema.Kind == syntax.KindEnd && !table.IsCall { // No WITH clause around a view may hide its tables.
		sql = "main." + sql
	}
	added, volatileCount := relation.newSource(getVisibleName(table)), t.volatileCount
	added.relation, added.relationName = relation, table.Name
	if table.IsCall {
		sql += t.lowerTableArguments(table, added, s)
	}
	if relation.view != nil && (!t.isDefinition || t.audit != nil) && t.definitionIndex == nil {
		added.fields, added.query = t.auditView(relation)
	} else if relation.view != nil {
		t.sourceNames = append(t.sourceNames, "")
	}
	t.sourceNames = append(t.sourceNames, table.Name.Unquote())
	t.addSource(s, added)
	if relation.view != nil && t.volatileCount > volatileCount { // Release 0.3.0 stored views without a barrier.
		return "(" + formatBarrier(sql, added.fields) + ") AS " + added.sqlName
	}
	return t.formatViewDependency(table.Name, relation) + sql + t.formatAliasAndHint(table, added)
}

func (t *translator) generateName(prefix string) string {
	t.aliasCount++
	return prefix + strconv.Itoa(t.aliasCount)
}

func (t *translator) addSubquery(s *scope, alias syntax.Token, lowered *loweredQuery, fields []field) string {
	if alias.Kind == syntax.KindEnd {
		alias = syntax.Token{Kind: syntax.KindWord, Text: t.generateName("unnamed_subquery_")}
	}
	added, sql := newSource(alias, fields), lowered.formatSubquery()
	added.query = lowered
	t.addWork(len(sql))
	t.addSource(s, added)
	return "(" + sql + ") AS " + added.sqlName
}

// expandView lowers the query of a view that was stored without translation.
func (t *translator) expandView(view *Relation) (*loweredQuery, []field) {
	nested := *t
	nested.text, nested.isForeign, nested.isPostgreSQL, nested.definitionName = view.text, true, false, syntax.Token{}
	lowered := nested.lowerSelect(view.foreignView.Select, nil, nil)
	fields := nested.renameFields(lowered.fields, view.foreignView.Columns)
	for index := range fields {
		fields[index].sqlName = lowered.fields[index].sqlName
	}
	return lowered, fields
}
