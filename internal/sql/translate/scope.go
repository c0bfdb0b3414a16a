package translate

import (
	"slices"
	"strings"

	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// field is a column of a table or of a query.
type field struct {
	valueType
	name string
	// sqlName is the quoted name under which SQLite knows the column. It is unique in its table.
	sqlName string
	// definition and table are set for a column of an ordinary table.
	definition *syntax.ColumnDefinition
	table      *Relation
	// isNullableKey marks a column of a primary key in which SQLite would accept NULL.
	isNullableKey bool
	isInUniqueKey bool
	// isInPlainUniqueKey marks a column whose stored value itself is a part of a unique key.
	isInPlainUniqueKey bool
	// isRowID marks an INTEGER PRIMARY KEY.
	isRowID   bool
	isNotNull bool
	// isIntegral marks a result column whose values all have operand.isIntegral.
	isIntegral bool
	// isExactViewColumn marks a numeric in canonical form in a translated view.
	isExactViewColumn bool
	// isHidden marks a column that PostgreSQL lacks. A star omits it, and it shadows no other column.
	isHidden bool
	// cascadedTypes holds the narrower types of the columns to which ON UPDATE CASCADE copies the value.
	cascadedTypes []types.Type
	// computeValue is set for a column that SQLite does not have, such as the result of USING.
	computeValue func() operand
}

// hasAffinity reports whether SQLite converts the numbers that the column stores.
func (f *field) hasAffinity() bool {
	return f.definition != nil && f.definition.Type.End > f.definition.Type.Start
}

var rowIDField = field{valueType: newType(types.Integer), name: "rowid", sqlName: "rowid", isNotNull: true, isHidden: true}

// source is a table that a scope makes visible.
type source struct {
	name, sqlName string
	// token is the name as it is written. It is empty for a table that the statement does not name.
	token     syntax.Token
	fields    []field
	hasRowID  bool
	indexKeys [][]*field
	// relation and relationName are set for a stored table or view. RENAME TO rewrites that token.
	relation     *Relation
	relationName syntax.Token
	// query is set for a view or subquery.
	query *loweredQuery
	// text is the statement from which the definitions of fields were parsed.
	text string
	// needsQualifier marks the rows excluded, new and old.
	needsQualifier bool
	// isNullable marks the side of an outer join that can be absent.
	isNullable bool
	// hasUnknownColumns marks a virtual table, whose hidden columns only SQLite knows.
	hasUnknownColumns bool
	// joinedNames lists the columns that need a qualifier, because USING has merged them.
	joinedNames []string
	// mergedColumns maps a column to the result of USING that a star lists at its position, as in SQLite.
	mergedColumns map[*field]reference
	// isListedInPlace marks the source that has those results.
	isListedInPlace bool
}

func containsName(names []string, name string) bool {
	return slices.ContainsFunc(names, func(candidate string) bool { return strings.EqualFold(candidate, name) })
}

func (s *source) findField(name string) *field {
	var found *field
	for index := range s.fields { // SQLite distinguishes the cases of letters outside ASCII.
		if candidate := &s.fields[index]; candidate.name == name {
			return candidate
		} else if found == nil && len(candidate.name) == len(name) && strings.EqualFold(candidate.name, name) {
			found = candidate
		}
	}
	if found == nil && s.hasRowID && containsName([]string{"rowid", "oid", "_rowid_"}, name) {
		return &rowIDField
	}
	return found
}

// reference is a column of a source.
type reference struct {
	source *source
	field  *field
}

// scope holds the names that one query or WITH clause defines.
type scope struct {
	outer        *scope
	sources      []*source
	commonTables []*commonTable
	// joinStart is the index of the first source that PostgreSQL shows to the current ON clause.
	joinStart int
	// qualifiesNames is set where SQLite shows further tables to an expression, as in the arguments of a table function.
	qualifiesNames bool
	// volatileCount is the part of translation.volatileCount that is in no subquery of this scope.
	volatileCount int
	// aliases holds the result columns that the current clause can name, as SQLite allows.
	aliases []syntax.ResultColumn
	// joinAliases holds the result columns that SQLite shows to the conditions of the next lowerJoins.
	joinAliases []syntax.ResultColumn

	// guards are conditions that the WHERE clause evaluates first, if acceptsGuards is set.
	guards        []string
	acceptsGuards bool

	// ungrouped holds the references to sources that are inside no aggregate and no group key.
	ungrouped                   []reference
	isAggregated, hasWindowCall bool
	// groupColumns and groupExpressions hold the keys of GROUP BY, the latter as normalizeSQL returns them.
	groupColumns     []reference
	groupExpressions []string
}

// formatWhere returns the WHERE clause with the guards. Call it after all other clauses are lowered.
func (s *scope) formatWhere(condition operand) string {
	if len(s.guards) == 0 {
		return formatClause("WHERE ", condition.sql)
	}
	return " WHERE " + strings.Join(s.guards, " AND ") + formatClause("AND ", condition.encloseAbove(bindingAnd))
}

// normalizeSQL removes the qualifiers from the column references in lowered SQL, if they are optional.
func (s *scope) normalizeSQL(sql string) string {
	if len(s.sources) > 1 {
		return sql
	}
	var parts []string
	for _, token := range syntax.Tokenize(sql) {
		if token.Text == "." {
			parts = parts[:len(parts)-1]
		} else {
			parts = append(parts, token.Text)
		}
	}
	return strings.Join(parts, " ")
}

// applyGroupKeys forgets the references after the first referenceCount if sql, which has them, is a group key.
func (s *scope) applyGroupKeys(sql string, referenceCount int) {
	if len(s.groupExpressions) > 0 && len(s.ungrouped) > referenceCount && slices.Contains(s.groupExpressions, s.normalizeSQL(sql)) {
		s.ungrouped = s.ungrouped[:referenceCount]
	}
}

// checkGrouping refuses a column that has no single value in a group. SQLite would pick any row.
func (s *scope) checkGrouping() {
	if !s.isAggregated {
		return
	}
	for _, column := range s.ungrouped {
		if !slices.Contains(s.groupColumns, column) && !s.isGroupedByPrimaryKey(column.source) {
			panic(sqlstate.NewError(sqlstate.GroupingError, "column %.64q must appear in the GROUP BY clause or be used in an aggregate function",
				column.field.name).WithHint("Add it to GROUP BY, or select min(column)."))
		}
	}
}

func (s *scope) isGroupedByPrimaryKey(table *source) (hasKey bool) {
	if slices.Contains(s.groupColumns, reference{table, &rowIDField}) {
		return true
	}
	for index := range table.fields {
		if column := &table.fields[index]; column.definition != nil && column.definition.IsPrimaryKey {
			if !slices.Contains(s.groupColumns, reference{table, column}) {
				return false
			}
			hasKey = true
		}
	}
	return hasKey
}

// countReferences returns the number of ungrouped references in s, which may be nil, and around it.
func (s *scope) countReferences() (count int) {
	for ; s != nil; s = s.outer {
		count += len(s.ungrouped)
	}
	return count
}
