package translate

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
)

// commonTable is an element of a WITH clause. It is lowered at its first use, which can precede it.
type commonTable struct {
	*syntax.CommonTable
	scope *scope
	// query is incomplete while it is being lowered.
	query                   *loweredQuery
	isComplete, isRecursive bool
}

// lowerWith returns the clause with a trailing space, and the scope in which its tables are visible.
func (t *translator) lowerWith(with *syntax.With, outer *scope) (string, *scope) {
	if len(with.Tables) == 0 {
		return "", outer
	}
	s, prefix := &scope{outer: outer}, "WITH "
	for index := range with.Tables {
		s.commonTables = append(s.commonTables, &commonTable{CommonTable: &with.Tables[index], scope: s})
	}
	if with.IsRecursive {
		prefix += "RECURSIVE "
	}
	return prefix + formatList(s.commonTables, func(table *commonTable) string {
		t.getCommonFields(table)
		return quoteToken(table.Name) + formatNames(table.Columns) + " AS" + formatClause("", table.Hint.GetText(t.text)) +
			" (" + table.query.formatSQL(true) + ")"
	}) + " ", s
}

func (t *translator) getCommonFields(table *commonTable) []field {
	switch {
	case table.query == nil:
		t.lowerSelect(table.Select, table.scope, table)
		table.isComplete = true
	case len(table.query.cores) == 0:
		panic(sqlstate.NewError(sqlstate.SyntaxOrAccessRuleViolation, "circular reference: %.64s", table.Name.Text).
			WithHint("To read the table of the same name, write main.name."))
	case !table.isComplete && !table.isRecursive:
		table.isRecursive = true
		t.mergeCores(table.query, canonicalize)
	}
	return renameFields(table.query.fields, table.Columns)
}

func renameFields(fields []field, names []syntax.Token) []field {
	if len(names) == 0 {
		return fields
	}
	if len(names) != len(fields) {
		panic(sqlstate.NewError(sqlstate.SyntaxError, "%d column names are given for a query with %d columns", len(names), len(fields)))
	}
	renamed := slices.Clone(fields)
	for index, name := range names {
		renamed[index].name, renamed[index].sqlName = name.Unquote(), quoteToken(name)
	}
	return renamed
}

func (t *translator) findRelation(name string) *Relation {
	relation, err := t.catalog.GetRelation(name)
	if err != nil {
		t.catalogError = cmp.Or(t.catalogError, err)
		panic(sqlstate.ConvertError(err))
	}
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
	return &source{name: name.Unquote(), sqlName: quoteToken(name), fields: fields}
}

// getVisibleName returns the alias of a table, or its name.
func getVisibleName(table *syntax.Source) syntax.Token { return cmp.Or(table.Alias, table.Name) }

func (t *translator) formatTableName(table *syntax.Source) string {
	if table.Schema.Kind != syntax.KindEnd {
		return quoteToken(table.Schema) + "." + quoteToken(table.Name)
	}
	return quoteToken(table.Name)
}

func (t *translator) formatAliasAndHint(table *syntax.Source) string {
	return formatClause("AS ", quoteToken(table.Alias)) + formatClause("", table.IndexHint.GetText(t.text))
}

// lowerSources adds the tables of a FROM clause to s, and returns the clause without its keyword.
func (t *translator) lowerSources(tables []*syntax.Source, s *scope) string {
	parts, start := make([]string, len(tables)), len(s.sources)
	for index, table := range tables {
		end := len(s.sources)
		parts[index] = t.lowerSource(table, s)
		if index > 0 {
			parts[index] = table.Operator + " " + parts[index] + formatClause("USING", formatNames(table.Using))
			t.joinColumns(table, s, s.sources[start:end], s.sources[end:])
		}
	}
	for index, table := range tables { // SQLite lets a condition name a later table.
		parts[index] += formatClause("ON ", t.lowerCondition(table.On, s).sql)
	}
	return strings.Join(parts, " ")
}

// joinColumns checks the columns of USING or NATURAL, which SQLite compares without any conversion.
func (t *translator) joinColumns(join *syntax.Source, s *scope, leftSources, rightSources []*source) {
	isNatural := strings.Contains(join.Operator, "NATURAL")
	for _, right := range rightSources {
		for index := range right.fields {
			name := right.fields[index].name
			if !isNatural && !slices.ContainsFunc(join.Using, func(used syntax.Token) bool { return strings.EqualFold(used.Unquote(), name) }) {
				continue
			}
			if left, found := t.findReference(leftSources, "", name); found {
				right.joinedNames = append(right.joinedNames, name)
				t.checkJoinedColumns(s.useReference(left, true), s.useReference(reference{right, &right.fields[index]}, true))
			}
		}
	}
}

func (t *translator) checkJoinedColumns(left, right operand) {
	if leftKey, rightKey := t.preparePair("=", left, right); leftKey.sql != left.sql || rightKey.sql != right.sql {
		panic(sqlstate.NewError(sqlstate.FeatureNotSupported, "USING and NATURAL cannot join %.64s of type %s with %.64s of type %s",
			left.sql, left.Kind, right.sql, right.Kind).WithHint("Write the condition with ON."))
	}
}

func (t *translator) lowerSource(table *syntax.Source, s *scope) string {
	switch {
	case table.Select != nil:
		subquery := t.lowerSelect(table.Select, s.outer, nil)
		return t.addSubquery(s, table.Alias, subquery.formatSQL(true), subquery.fields)
	case table.Nested != nil && table.Alias.Kind == syntax.KindEnd:
		return "(" + t.lowerSources(table.Nested, s) + ")"
	case table.Nested != nil:
		all := &syntax.Select{Cores: []*syntax.Core{{Columns: []syntax.ResultColumn{{}}, From: table.Nested}}}
		return t.lowerSource(&syntax.Source{Select: all, Alias: table.Alias}, s)
	}
	if common := t.findCommonTable(table, s); common != nil {
		t.sourceNames = append(t.sourceNames, "")
		s.sources = append(s.sources, newSource(getVisibleName(table), t.getCommonFields(common)))
		return quoteToken(table.Name) + t.formatAliasAndHint(table)
	}
	var relation *Relation
	if table.IsCall {
		relation = tableFunctions[strings.ToLower(table.Name.Unquote())]
	}
	if relation == nil {
		relation = t.getRelation(table.Name)
	}
	if relation.foreignView != nil {
		sql, fields := t.expandView(relation)
		return t.addSubquery(s, getVisibleName(table), sql, fields)
	}
	sql := t.formatTableName(table)
	if t.isForeign && table.Schema.Kind == syntax.KindEnd && !table.IsCall { // No WITH clause around a view may hide its tables.
		sql = "main." + sql
	}
	if table.IsCall {
		sql += t.lowerTableArguments(table, s)
	}
	added := relation.newSource(getVisibleName(table))
	if relation.view != nil && (!t.isDefinition || t.audit != nil) {
		added.fields = t.auditView(relation)
	} else if relation.view != nil {
		t.sourceNames = append(t.sourceNames, "")
	}
	t.sourceNames = append(t.sourceNames, table.Name.Unquote())
	s.sources = append(s.sources, added)
	return sql + t.formatAliasAndHint(table)
}

func (t *translator) lowerTableArguments(table *syntax.Source, s *scope) string {
	arguments := t.lowerValues(table.Arguments, s)
	for index, argument := range arguments {
		if table.Name.Is("generate_series") {
			arguments[index] = t.convertToInteger(argument)
		} else {
			arguments[index] = convertToDynamic(argument)
		}
	}
	return formatRow(arguments)
}

func (t *translator) findCommonTable(table *syntax.Source, s *scope) *commonTable {
	for name := table.Name.Unquote(); s != nil && table.Schema.Kind == syntax.KindEnd && !table.IsCall; s = s.outer {
		t.addWork(len(s.commonTables))
		for _, candidate := range s.commonTables {
			if strings.EqualFold(candidate.Name.Unquote(), name) {
				return candidate
			}
		}
	}
	return nil
}

func (t *translator) addSubquery(s *scope, alias syntax.Token, sql string, fields []field) string {
	if alias.Kind == syntax.KindEnd {
		t.aliasCount++
		alias = syntax.Token{Kind: syntax.KindWord, Text: "unnamed_subquery_" + strconv.Itoa(t.aliasCount)}
	}
	t.addWork(len(sql))
	s.sources = append(s.sources, newSource(alias, fields))
	return "(" + sql + ") AS " + quoteToken(alias)
}

// expandView lowers the query of a view that was stored without translation.
func (t *translator) expandView(view *Relation) (string, []field) {
	nested := *t
	nested.text, nested.isForeign = view.text, true
	lowered := nested.lowerSelect(view.foreignView.Select, nil, nil)
	fields := renameFields(lowered.fields, view.foreignView.Columns)
	for index := range fields {
		fields[index].sqlName = lowered.fields[index].sqlName
	}
	return lowered.formatSQL(true), fields
}
