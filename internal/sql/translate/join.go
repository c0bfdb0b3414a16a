package translate

import (
	"cmp"
	"slices"
	"strings"

	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// maxSourceCount is SQLite's limit on the terms of a FROM clause.
const maxSourceCount = 200

// lowerSources adds the tables of a FROM clause to s, and returns the clause without its keyword.
func (t *translator) lowerSources(tables []*syntax.Source, s *scope) string {
	if len(tables) > maxSourceCount {
		panic(sqlstate.NewError(sqlstate.StatementTooComplex, "a FROM clause exceeds the limit of %d tables", maxSourceCount))
	}
	var parts []string
	for start, end := 0, 1; end <= len(tables); end++ {
		// In PostgreSQL a comma binds more loosely than JOIN, and in SQLite equally.
		if end < len(tables) && (tables[end].Operator != "," || !t.isPostgreSQL || tables[end].On != nil || tables[end].Using != nil) {
			continue
		}
		sql := t.lowerJoins(tables[start:end], s)
		if start > 0 && slices.ContainsFunc(tables[start:end], keepsRightRows) { // For other joins the order is irrelevant.
			sql = "(" + sql + ")"
		}
		parts, start = append(parts, sql), end
	}
	return strings.Join(parts, ", ")
}

func keepsLeftRows(join *syntax.Source) bool {
	return strings.Contains(join.Operator, "LEFT") || strings.Contains(join.Operator, "FULL")
}

func keepsRightRows(join *syntax.Source) bool {
	return strings.Contains(join.Operator, "RIGHT") || strings.Contains(join.Operator, "FULL")
}

// lowerJoins joins tables from left to right. The result has ON in place of USING and NATURAL.
func (t *translator) lowerJoins(tables []*syntax.Source, s *scope) string {
	parts, start := make([]string, len(tables)), len(s.sources)
	aliases := s.joinAliases
	parts[0] = t.lowerSource(tables[0], s)
	s.joinAliases = nil // SQLite reads a join in parentheses as a subquery, unless it comes first.
	for index := 1; index < len(tables); index++ {
		join, middle := tables[index], len(s.sources)
		t.checkJoinNesting(tables[1:index], join)
		parts[index] = strings.Replace(join.Operator, "NATURAL ", "", 1) + " " + t.lowerSource(join, s)
		for offset, table := range s.sources[start:] {
			isLeft := start+offset < middle
			table.isNullable = table.isNullable || isLeft && keepsRightRows(join) || !isLeft && keepsLeftRows(join)
		}
		if join.Using != nil || strings.Contains(join.Operator, "NATURAL") {
			parts[index] += " ON " + t.joinByName(join, s, start, middle)
		}
		if t.isPostgreSQL {
			parts[index] += t.lowerJoinCondition(join, s, start)
		}
	}
	for index := 1; index < len(tables) && !t.isPostgreSQL; index++ { // SQLite lets a condition name a later table, or a result column.
		s.aliases = aliases
		parts[index] += t.lowerJoinCondition(tables[index], s, start)
		s.aliases = nil
	}
	return strings.Join(parts, " ")
}

// checkJoinNesting refuses a LEFT JOIN b CROSS JOIN c ON x, whose condition belongs to the first join in PostgreSQL.
func (t *translator) checkJoinNesting(earlierJoins []*syntax.Source, join *syntax.Source) {
	isOpen := func(earlier *syntax.Source) bool {
		return earlier.On == nil && earlier.Using == nil && !strings.HasPrefix(earlier.Operator, "NATURAL") &&
			(keepsLeftRows(earlier) || keepsRightRows(earlier) || join.Using != nil && earlier.Operator != join.Operator)
	}
	if t.isPostgreSQL && join.Operator == "CROSS JOIN" && (join.On != nil || join.Using != nil) && slices.ContainsFunc(earlierJoins, isOpen) {
		panic(sqlstate.NewError(sqlstate.FeatureNotSupported, "a condition after CROSS JOIN belongs to another join in SQLite than in PostgreSQL").
			WithHint("Put the CROSS JOIN in parentheses."))
	}
}

func (t *translator) lowerJoinCondition(join *syntax.Source, s *scope, start int) string {
	s.joinStart = start
	condition := t.lowerCondition(join.On, s)
	s.joinStart = 0
	return formatClause("ON ", condition.sql)
}

// joinByName returns the condition of USING or NATURAL, whose sides begin at the indexes start and middle
// of s.sources. It inserts the merged columns before both, where a star lists them in PostgreSQL.
func (t *translator) joinByName(join *syntax.Source, s *scope, start, middle int) string {
	leftSources, rightSources := s.sources[start:middle], s.sources[middle:]
	names := t.listJoinedNames(join, leftSources, rightSources)
	merged := &source{fields: make([]field, 0, min(len(names), maxColumnCount)), isListedInPlace: !t.isPostgreSQL}
	var conditions []string
	for index, name := range names {
		left, right := t.takeJoinedColumn(leftSources, name), t.takeJoinedColumn(rightSources, name)
		t.recordDependency(left.field, propertyType, false)
		t.recordDependency(right.field, propertyType, false)
		sides := []operand{s.useReference(left, true), s.useReference(right, true)}
		conditions = append(conditions, t.compareValues("=", sides[0], sides[1]).sql)
		common := findCommonType("USING", sides).Type
		if mergesToFloat4(sides) {
			common = types.Float4
		}
		merged.fields = append(merged.fields, field{name: left.field.name, computeValue: func() operand {
			switch {
			case !keepsRightRows(join):
				return t.convertToMergedType(s.useReference(left, true), common)
			case !keepsLeftRows(join):
				return t.convertToMergedType(s.useReference(right, true), common)
			default:
				value := lowerChoice(t, &call{name: "coalesce", arguments: []operand{s.useReference(left, true), s.useReference(right, true)}})
				t.addWork(len(value.sql))
				return value
			}
		}})
		if merged.isListedInPlace {
			if left.source.mergedColumns == nil {
				left.source.mergedColumns = map[*field]reference{}
			}
			left.source.mergedColumns[left.field] = reference{merged, &merged.fields[index]}
		}
	}
	s.sources = slices.Insert(s.sources, start, merged)
	return cmp.Or(strings.Join(conditions, " AND "), "1")
}

func (t *translator) listJoinedNames(join *syntax.Source, leftSources, rightSources []*source) (names []string) {
	for _, name := range join.Using {
		names = append(names, foldName(name))
	}
	if join.Using != nil {
		return names
	}
	for _, column := range appendStarColumns(nil, &scope{sources: leftSources}, "") {
		if t.findReference(rightSources, "", column.field.name).match > matchHidden && !containsName(names, column.field.name) {
			t.checkJoinedName(rightSources, column.field)
			names = append(names, column.field.name)
		}
	}
	return names
}

// takeJoinedColumn returns the column of one side of a join, which from then on needs a qualifier.
func (t *translator) takeJoinedColumn(sources []*source, name string) reference {
	column := t.findReference(sources, "", name)
	if column.match == matchNone {
		panic(sqlstate.NewError(sqlstate.UndefinedColumn, "column %.64q of USING is not on both sides of the join", name))
	}
	if column.isAmbiguous && t.isPostgreSQL {
		panic(newAmbiguityError(name))
	}
	t.checkJoinedName(sources, column.field)
	column.source.joinedNames = append(column.source.joinedNames, name)
	return column.reference
}
