package translate

import (
	"slices"
	"strings"

	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
)

// nameMatch says how well a column matches a name. PostgreSQL accepts only matchExact.
type nameMatch uint8

const (
	matchNone nameMatch = iota
	matchHidden
	matchIgnoringCase
	matchExact
)

// resolution is the best match for a name among some sources.
type resolution struct {
	reference
	match       nameMatch
	isAmbiguous bool
}

// matchName compares f with a result of foldName.
func (f *field) matchName(name string) nameMatch {
	switch {
	case len(f.name) != len(name) || !strings.EqualFold(f.name, name):
		return matchNone
	case f.isHidden:
		return matchHidden
	case f.name == name, f.definition != nil && foldName(f.definition.Name) == name:
		return matchExact
	default:
		return matchIgnoringCase
	}
}

func (r *resolution) addCandidate(column reference, match nameMatch) {
	if match > r.match {
		*r = resolution{reference: column, match: match}
	} else if match == r.match && match != matchNone {
		r.isAmbiguous = true
	}
}

func (s *source) matchesQualifier(qualifier string) bool {
	if qualifier == "" {
		return !s.needsQualifier
	}
	return strings.EqualFold(s.name, qualifier)
}

func (t *translator) findReference(sources []*source, qualifier, name string) (best resolution) {
	for _, table := range sources {
		t.addWork(len(table.fields) + 1)
		if !table.matchesQualifier(qualifier) || qualifier == "" && containsName(table.joinedNames, name) {
			continue
		}
		for index := range table.fields {
			if t.isPostgreSQL || best.source != table { // SQLite takes the first column of a subquery that has the name.
				best.addCandidate(reference{table, &table.fields[index]}, table.fields[index].matchName(name))
			}
		}
		if best.source != table && table.findField(name) == &rowIDField {
			best.addCandidate(reference{table, &rowIDField}, matchHidden)
		}
	}
	return best
}

func newAmbiguityError(name string) *sqlstate.Error {
	return sqlstate.NewError(sqlstate.AmbiguousColumn, "column reference %.64q is ambiguous", name).
		WithHint("Give the tables and columns distinct aliases, and qualify the name.")
}

// resolveColumn returns the column that e names, and its scope. If e names a result column, the
// resolution is empty. If it names nothing, the scope is nil too.
func (t *translator) resolveColumn(e *syntax.Expression, innermost *scope) (best resolution, owner *scope) {
	name := foldName(e.Token)
	for s := innermost; s != nil; s = s.outer {
		found := t.findReference(s.sources[s.joinStart:], e.Name, name)
		if found.match == matchNone && t.isPostgreSQL { // SQLite also shows the tables before a comma to an ON clause.
			found = t.findReference(s.sources[:s.joinStart], e.Name, name)
			found.match = min(found.match, matchHidden)
		}
		if found.match > best.match {
			// A client of either dialect could mean the inner column, or no qualifier could exclude it.
			found.isAmbiguous = found.isAmbiguous || best.match == matchIgnoringCase || best.match == matchHidden && strings.EqualFold(best.source.sqlName, found.source.sqlName)
			best, owner = found, s
		}
		if owner == nil && t.findAlias(e, s) >= 0 {
			owner = s
		}
		hasTable := e.Name != "" && slices.ContainsFunc(s.sources[s.joinStart:], func(table *source) bool { return table.matchesQualifier(e.Name) })
		if best.match == matchExact || t.isPostgreSQL && hasTable || !t.isPostgreSQL && owner != nil {
			break
		}
	}
	if best.isAmbiguous {
		panic(newAmbiguityError(name))
	}
	return best, owner
}

func (s *scope) useReference(column reference, isQualified bool) operand {
	if column.field.computeValue != nil {
		referenceCount := len(s.ungrouped)
		result := column.field.computeValue()
		s.applyGroupKeys(result.sql, referenceCount)
		return result
	}
	s.ungrouped = append(s.ungrouped, column)
	result := operand{valueType: column.field.valueType, sql: column.field.sqlName, owner: s, column: column.field, isIntegral: column.field.isIntegral}
	result.isNotNull = column.field.isNotNull && !column.source.isNullable && !column.source.needsQualifier
	if isQualified {
		result.sql = column.source.sqlName + "." + result.sql
	}
	return result
}

// lowerColumn omits the qualifier only for the single table of the innermost query, which SQLite searches first.
func (t *translator) lowerColumn(e *syntax.Expression, innermost *scope) operand {
	switch column, owner := t.resolveColumn(e, innermost); {
	case column.match != matchNone && t.isPostgreSQL && isSessionKeyword(e, column.field):
		panic(sqlstate.NewError(sqlstate.FeatureNotSupported, "the keyword %s is not supported here", e.Token.Text).WithHint("To read the column, quote its name."))
	case column.match != matchNone:
		t.recordDependency(column.field, propertyType, false)
		t.recordReference(column.reference, e.Token)
		return owner.useReference(column.reference, e.Name != "" || owner != innermost || len(owner.sources) > 1 || owner.qualifiesNames)
	case owner != nil:
		return t.lowerAlias(t.findAlias(e, owner), owner, owner != innermost)
	case t.isForeign && e.Name == "" && e.Token.Text[0] == '"':
		return newTextConstant(e.Token.Unquote())
	case t.isPostgreSQL && !innermost.hasUnknownColumns(e.Name):
		panic(sqlstate.NewError(sqlstate.UndefinedColumn, "no such column: %.200s", strings.TrimPrefix(e.Name+"."+e.Token.Unquote(), ".")))
	case e.Name != "":
		return operand{sql: syntax.QuoteWithBackticks(e.Name) + "." + quoteToken(e.Token)}
	default:
		return operand{sql: quoteToken(e.Token)}
	}
}

func (s *scope) hasUnknownColumns(qualifier string) bool {
	return s != nil && (s.outer.hasUnknownColumns(qualifier) ||
		slices.ContainsFunc(s.sources, func(table *source) bool { return table.hasUnknownColumns && table.matchesQualifier(qualifier) }))
}

// findAlias returns the index of the element of s.aliases that e names, or -1.
func (t *translator) findAlias(e *syntax.Expression, s *scope) int {
	t.addWork(len(s.aliases))
	return slices.IndexFunc(s.aliases, func(column syntax.ResultColumn) bool {
		return e.Name == "" && column.Expression != nil && strings.EqualFold(column.Alias.Unquote(), e.Token.Unquote())
	})
}

// lowerAlias repeats the expression of a result column of s.
func (t *translator) lowerAlias(index int, s *scope, isInSubquery bool) operand {
	aliases := s.aliases
	if isInSubquery && containsAggregate(aliases[index].Expression) { // It would aggregate the rows of the subquery.
		panic(sqlstate.NewError(sqlstate.UndefinedColumn, "a subquery cannot use the result column %.64s", aliases[index].Alias.Text).
			WithHint("Compute it as a column of an inner query."))
	}
	volatileCount, qualifiesNames := t.volatileCount, s.qualifiesNames
	s.aliases, s.qualifiesNames = nil, qualifiesNames || isInSubquery
	result := t.lowerValue(aliases[index].Expression, s)
	t.refuseVolatileCall(t.volatileCount > volatileCount, "a result column that another clause names")
	s.aliases, s.qualifiesNames = aliases, qualifiesNames
	return result
}

func containsAggregate(e *syntax.Expression) bool {
	return e != nil && (e.Call != nil && (e.Call.Over != nil || isAggregate(e)) || slices.ContainsFunc(e.Operands, containsAggregate))
}

// isSessionKeyword reports whether PostgreSQL reads e as a function instead of column. It could not
// have created a column with that name unquoted.
func isSessionKeyword(e *syntax.Expression, column *field) bool {
	return e.Name == "" && column.definition != nil && column.definition.Name.Text[0] == '"' &&
		e.Token.IsAny("user", "current_user", "session_user", "current_role", "current_schema", "current_catalog", "localtime", "localtimestamp")
}
