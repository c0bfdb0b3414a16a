package translate

import (
	"slices"
	"strings"

	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
)

// commonTable is an element of a WITH clause. It is lowered at its first use, which can precede it.
type commonTable struct {
	*syntax.CommonTable
	scope *scope
	// sqlName differs from Name if SQLite would resolve a name to this table where PostgreSQL does not.
	sqlName string
	// query is incomplete while it is being lowered.
	query                   *loweredQuery
	isComplete, isRecursive bool
	// sourceNames holds the distinct elements of translation.sourceNames that query has added.
	sourceNames []string
	// isVisible is set once the table shadows others of its name. Without RECURSIVE that is after its definition.
	isVisible bool
}

const commonTablePrefix = "quorate_common_table_"

// findShadowedTable searches s, which may be nil, and the scopes around it.
func (t *translator) findShadowedTable(s *scope, name string) *commonTable {
	for ; s != nil; s = s.outer {
		t.addWork(nameComparisonWork * len(s.commonTables))
		for _, table := range s.commonTables {
			if strings.EqualFold(table.Name.Unquote(), name) {
				return table
			}
		}
	}
	return nil
}

// lowerWith returns the clause with a trailing space, and the scope in which its tables are visible.
func (t *translator) lowerWith(with *syntax.With, outer *scope) (string, *scope) {
	if len(with.Tables) == 0 {
		return "", outer
	}
	s, prefix := &scope{outer: outer}, "WITH "
	for index := range with.Tables {
		tree := &with.Tables[index]
		s.commonTables = append(s.commonTables,
			&commonTable{CommonTable: tree, scope: s, sqlName: quoteToken(tree.Name), isVisible: with.IsRecursive || !t.isPostgreSQL})
	}
	for _, table := range s.commonTables {
		if shadowed := t.findShadowedTable(outer, table.Name.Unquote()); shadowed != nil && t.isPostgreSQL {
			t.checkDistinctNames(shadowed.Name, table.Name)
			// SQLite could take its use for a recursion of the outer one.
			table.sqlName = t.generateName(commonTablePrefix)
		}
	}
	if with.IsRecursive {
		prefix += "RECURSIVE "
	}
	return prefix + formatList(s.commonTables, func(table *commonTable) string {
		t.getCommonFields(table)
		table.isVisible = true
		hint := table.Hint.GetText(t.text)
		if table.query.isVolatile {
			hint = "MATERIALIZED"
		}
		sql := table.query.formatSQL(true)
		if !table.isRecursive && (table.query.isVolatile || t.mayShareSortedRows(table)) {
			sql = table.query.addBarrier(sql)
		}
		return table.sqlName + formatNames(table.Columns) + " AS" + formatClause("", hint) + " (" + sql + ")"
	}) + " ", s
}

// mayShareSortedRows reports whether table has an ORDER BY and may be read twice. SQLite can omit the
// sort for one reader, and still rely on it for another. It never omits a sort before LIMIT.
func (t *translator) mayShareSortedRows(table *commonTable) bool {
	if table.Select.OrderBy == nil || table.Select.Limit != nil {
		return false
	}
	t.addWork(len(t.text))
	scanner, nameCount := syntax.PostgreSQL.NewScanner(t.text), 0
	for token, next := scanner.Next(), scanner.Next(); token.Kind != syntax.KindEnd; token, next = next, scanner.Next() {
		if token.Is("MATERIALIZED") || !next.Is(".") && strings.EqualFold(token.Unquote(), table.Name.Unquote()) {
			nameCount++
		}
	}
	return nameCount > 2
}

func (t *translator) getCommonFields(table *commonTable) []field {
	switch {
	case table.query == nil:
		sourceCount := len(t.sourceNames)
		t.lowerSelect(table.Select, table.scope, table)
		t.addWork(len(t.sourceNames) - sourceCount)
		table.isComplete, table.sourceNames = true, slices.Compact(slices.Sorted(slices.Values(t.sourceNames[sourceCount:])))
	case len(table.query.cores) == 0:
		panic(sqlstate.NewError(sqlstate.SyntaxOrAccessRuleViolation, "circular reference: %.64s", table.Name.Text).
			WithHint("To read the table of the same name, write main.name."))
	case !table.isComplete && !table.isRecursive:
		table.isRecursive = true
		t.mergeCores(table.query, canonicalize)
		for index := range table.query.fields {
			table.query.fields[index].isNotNull = false // The recursive part is still unknown.
			table.query.fields[index].isIntegral = false
		}
	}
	return t.renameFields(table.query.fields, table.Columns)
}

// findCommonTable returns the common table that table names, or nil. As in SQLite, that can be one
// that is not visible yet, but only if the name has no other meaning.
func (t *translator) findCommonTable(table *syntax.Source, s *scope) (found *commonTable) {
	var skipped []*commonTable
	name := table.Name.Unquote()
	for ; s != nil && found == nil && table.Schema.Kind == syntax.KindEnd && !table.IsCall; s = s.outer {
		t.addWork(nameComparisonWork * len(s.commonTables))
		for _, candidate := range s.commonTables {
			switch {
			case !strings.EqualFold(candidate.Name.Unquote(), name):
			case candidate.isVisible:
				found = candidate
			default:
				skipped = append(skipped, candidate)
			}
		}
	}
	if found != nil && t.isPostgreSQL && foldName(found.Name) != foldName(table.Name) && t.findRelation(name) != nil {
		t.checkDistinctNames(found.Name, table.Name)
	}
	if found == nil && skipped != nil && t.findRelation(name) == nil {
		return skipped[0]
	}
	for _, candidate := range skipped {
		candidate.sqlName = t.generateName(commonTablePrefix)
	}
	return found
}
