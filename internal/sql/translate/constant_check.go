package translate

import (
	"slices"
	"strings"

	"quorate/internal/sql/function"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// PostgreSQL's planner evaluates an expression of literals, parameters and immutable functions, so that
// its error does not depend on the rows. This file does the same for the results and assignments of a
// statement. SQLite evaluates a constant guard once, before it reads a row.

// constantTracker collects such expressions while they are lowered.
type constantTracker struct {
	// mutableCount counts the columns, subqueries and operations that PostgreSQL's planner does not evaluate.
	mutableCount int
	// constantConditionCount counts the constant booleans and NULLs, after which that planner may skip an operand of AND.
	constantConditionCount int
	// constantParts holds the SQL of the largest constant expressions that can fail.
	constantParts []string
	// isConstant, unless it is nil, receives the constant expressions.
	isConstant map[*syntax.Expression]bool
}

var (
	// conditionalNames lists the operators and functions that may skip an operand.
	conditionalNames = indexByName(map[string]bool{"AND OR coalesce ifnull iif if": true})
	stableNames      = indexByName(map[string]bool{"now concat concat_ws format changes total_changes last_insert_rowid": true})
)

func isMutable(e *syntax.Expression, result operand) bool {
	return e.Kind == syntax.ExpressionColumn || e.Select != nil || result.clockKeyword != "" ||
		e.Call != nil && (e.Call.Over != nil || isAggregate(e) || volatileNames[e.Name] || stableNames[e.Name])
}

// recordExpression handles result, which was lowered from e. earlier is the state from before that.
func (c *constantTracker) recordExpression(e *syntax.Expression, result operand, earlier constantTracker) {
	if isMutable(e, result) {
		c.mutableCount++
	}
	if c.mutableCount == earlier.mutableCount {
		c.recordConstant(result, earlier)
		if result.Kind == types.Boolean || result.isNull() {
			c.constantConditionCount++
		}
		if c.isConstant != nil && e.Kind != syntax.ExpressionParameter {
			c.isConstant[e] = true
		}
	} else if e.Name == "AND" && c.constantConditionCount == earlier.constantConditionCount {
		c.dropParameterParts(earlier)
	} else if e.Kind == syntax.ExpressionCase || e.Select != nil || conditionalNames[e.Name] {
		c.constantParts = earlier.constantParts
	}
}

// dropParameterParts keeps, of the constant parts since earlier, those that consist of literals.
func (c *constantTracker) dropParameterParts(earlier constantTracker) {
	count := len(earlier.constantParts)
	count += len(slices.DeleteFunc(c.constantParts[count:], func(sql string) bool { return strings.Contains(sql, "$") }))
	c.constantParts = c.constantParts[:count]
}

// lowerWhere is lowerCondition with guards for the expressions of literals.
func (t *translator) lowerWhere(e *syntax.Expression, s *scope) operand {
	earlier := t.constantTracker
	condition := t.lowerCondition(e, s)
	t.dropParameterParts(earlier)
	t.addConstantGuards(s, earlier)
	return condition
}

func (c *constantTracker) recordConstant(value operand, earlier constantTracker) {
	c.constantParts = earlier.constantParts
	if value.constant == nil && strings.Contains(value.sql, function.Prefix) {
		c.constantParts = append(c.constantParts, value.sql)
	}
}

// recordConversion counts a cast that depends on DateStyle or the time zone in PostgreSQL.
func (c *constantTracker) recordConversion(value operand, kind types.Kind) {
	isTemporal := func(kind types.Kind) bool { return kind.HasDate() || kind == types.Interval }
	if value.form != formUntyped && value.Kind != kind && (value.Kind == types.Timestamptz || kind == types.Timestamptz ||
		kind == types.Text && isTemporal(value.Kind) || value.Kind == types.Text && (isTemporal(kind) || kind == types.Time)) {
		c.mutableCount++
	}
}

// addConstantGuards adds the constant parts since earlier to s, if that is the outermost query. PostgreSQL
// does not evaluate the unused results of a subquery.
func (t *translator) addConstantGuards(s *scope, earlier constantTracker) {
	for _, sql := range t.constantParts[len(earlier.constantParts):] {
		if t.depth <= 1 && t.isPostgreSQL && !t.isDefinition && s.acceptsGuards && len(s.sources) > 0 && len(s.guards) < maxConstantGuardCount {
			s.guards = append(s.guards, "length(typeof("+sql+"))") // A comparison would take the collation of sql.
		}
	}
	t.constantParts = earlier.constantParts
}

// maxConstantGuardCount keeps a WHERE clause far below SQLite's limit on the depth of an expression.
const maxConstantGuardCount = 100

// assignTracked is assignRow for values that were lowered since earlier.
func (t *translator) assignTracked(values []operand, targets []*field, earlier constantTracker) []operand {
	isConstant, isPlaceholder := t.mutableCount == earlier.mutableCount, values[0].isPlaceholder() && (values[0].Kind == targets[0].Kind || isNative(values[0].Kind))
	if !isConstant && len(values) == 1 && !values[0].isNull() { // It fails only if a row is written.
		values[0].constant = nil
	}
	values = t.assignRow(values, targets)
	if isConstant && len(values) == 1 && !isPlaceholder { // Like a generic plan of PostgreSQL, the usual UPDATE converts a parameter only once.
		t.recordConstant(values[0], earlier)
	}
	return values
}

var nullExpression = &syntax.Expression{Token: syntax.Token{Kind: syntax.KindWord, Text: "NULL"}}

// pruneChoice returns an expression with the value of e if constants alone select a constant branch, and otherwise NULL.
func (c *constantTracker) pruneChoice(e *syntax.Expression) *syntax.Expression {
	if e == nil || c.isConstant[e] {
		return e
	}
	pruned := *removeParentheses(e)
	operands := pruned.Operands
	switch {
	case pruned.Kind == syntax.ExpressionCall && pruned.Name == "coalesce" && len(operands) > 0 && c.isConstant[operands[0]]:
		return operands[0]
	case pruned.Kind == syntax.ExpressionCase && (operands[0] == nil || c.isConstant[operands[0]]) && c.isConstant[operands[1]]:
		pruned.Operands = []*syntax.Expression{operands[0], operands[1], c.pruneChoice(operands[2]), nil}
		if len(operands) == len(pruned.Operands) {
			pruned.Operands[3] = c.pruneChoice(operands[3])
		}
		return &pruned
	default:
		return nullExpression
	}
}

// recordAssignedChoice handles e, which is assigned to column, if it is not constant but may reduce to a constant.
func (t *translator) recordAssignedChoice(e *syntax.Expression, column *field, s *scope) {
	if pruned := t.pruneChoice(e); pruned != e && pruned != nullExpression && column.IsLimited && t.isPostgreSQL {
		earlier := t.constantTracker
		value := t.lowerValue(pruned, s)
		t.recordConstant(t.assignValue(value, column), earlier)
	}
}
