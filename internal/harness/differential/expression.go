package differential

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// column is anything that an expression can refer to.
type column struct {
	sql       string
	valueType *valueType
}

// expressionGenerator draws the shape of a statement and its constants from separate sources, so that one shape can recur
// with other constants, as a plan cache needs.
type expressionGenerator struct {
	shape, constants *rand.Rand
	tables           []table
	aliasCount       int
}

func choose[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }

func (g *expressionGenerator) isChosen(percent int) bool { return g.shape.IntN(100) < percent }

// chooseType prefers the types of columns.
func (g *expressionGenerator) chooseType(scope []column) *valueType {
	if len(scope) > 0 && g.isChosen(80) {
		return choose(g.shape, scope).valueType
	}
	return choose(g.shape, valueTypes)
}

func (g *expressionGenerator) generateConstant(t *valueType) string {
	if g.isChosen(6) {
		return "NULL::" + t.name
	}
	return "(" + choose(g.constants, t.literals) + ")"
}

// generateExpression returns a primary expression. It has subqueries only if g has tables.
func (g *expressionGenerator) generateExpression(t *valueType, scope []column, depth int) string {
	switch {
	case depth > 0 && len(g.tables) > 0 && g.isChosen(map[bool]int{true: 14, false: 5}[t.name == "bool"]):
		return "(" + g.generateSubquery(t, scope, depth-1) + ")"
	case depth > 0 && (t.name == "bool" || g.isChosen(55)):
		return "(" + g.expand(choose(g.shape, t.productions), t, scope, depth-1) + ")"
	}
	if candidates := slices.DeleteFunc(slices.Clone(scope), func(c column) bool { return c.valueType != t }); len(candidates) > 0 && g.isChosen(70) {
		return choose(g.shape, candidates).sql
	}
	return g.generateConstant(t)
}

func (g *expressionGenerator) generateCondition(scope []column, depth int) string {
	return g.generateExpression(findValueType("bool"), scope, max(depth, 1))
}

// expand replaces the placeholders of a production of type t.
func (g *expressionGenerator) expand(production string, t *valueType, scope []column, depth int) string {
	var output strings.Builder
	other := g.chooseType(scope)
	for {
		before, rest, hasBrace := strings.Cut(production, "{")
		name, after, _ := strings.Cut(rest, "}")
		switch output.WriteString(before); {
		case !hasBrace:
			return output.String()
		case strings.HasSuffix(before, "'"): // The braces belong to a constant.
			output.WriteString("{" + name + "}")
		case name == "T":
			output.WriteString(g.generateExpression(t, scope, depth))
		case name == "U":
			output.WriteString(g.generateExpression(other, scope, depth))
		default:
			output.WriteString(g.generateExpression(findValueType(name), scope, depth))
		}
		production = after
	}
}

// generateAggregate refers to a column of scope, so that the aggregate belongs to the query of scope.
func (g *expressionGenerator) generateAggregate(t *valueType, scope []column, depth int) string {
	call := g.expand(choose(g.shape, t.aggregates), t, scope, depth)
	if strings.HasSuffix(call, ")") && g.isChosen(20) {
		call += " FILTER (WHERE " + g.generateCondition(scope, depth) + ")"
	}
	return "(" + fmt.Sprintf(t.canonicalForm, call) + ")"
}

func (g *expressionGenerator) newAlias() string {
	g.aliasCount++
	return fmt.Sprintf("a%d", g.aliasCount)
}

// generateSubquery returns an expression with a subquery, which is usually correlated.
func (g *expressionGenerator) generateSubquery(t *valueType, outer []column, depth int) string {
	source, inner := g.generateTableSource()
	both := slices.Concat(inner, inner, outer)
	rest := " FROM " + source + " WHERE " + g.generateJoinCondition(inner, outer, depth)
	other := g.chooseType(inner)
	switch choice := g.shape.IntN(6); {
	case t.name == "bool" && choice < 2:
		return []string{"EXISTS", "NOT EXISTS"}[choice] + " (SELECT" + rest + ")"
	case t.name == "bool" && choice < 5:
		operator := choose(g.shape, []string{"IN", "IN", "NOT IN", "< ANY", ">= ALL", "<> ANY", "= ALL"})
		return fmt.Sprintf("%s %s (SELECT %s%s)", g.generateExpression(other, outer, 0), operator, g.generateExpression(other, both, depth), rest)
	case t.name == "int4[]" && choice < 3:
		return fmt.Sprintf("ARRAY(SELECT %s::int4%s ORDER BY %s)", g.generateExpression(findValueType("int4"), both, depth), rest, inner[0].sql)
	case choice%2 == 0:
		return "SELECT " + g.generateAggregate(t, inner, 0) + rest
	}
	return fmt.Sprintf("SELECT %s%s ORDER BY %s LIMIT 1", g.generateExpression(t, both, depth), rest, inner[0].sql)
}

// generateTableSource returns the key first.
func (g *expressionGenerator) generateTableSource() (string, []column) {
	t, alias := choose(g.shape, g.tables), g.newAlias()
	return t.name + " " + alias, qualifyColumns(alias, t.columns)
}

func qualifyColumns(alias string, columns []column) (qualified []column) {
	for _, c := range columns {
		qualified = append(qualified, column{alias + "." + c.sql, c.valueType})
	}
	return qualified
}

// generateEquality returns "" if no two columns have the same type.
func (g *expressionGenerator) generateEquality(left, right []column) string {
	var equalities []string
	for _, l := range left {
		for _, r := range right {
			if l.valueType == r.valueType {
				equalities = append(equalities, l.sql+" = "+r.sql)
			}
		}
	}
	if equalities == nil {
		return ""
	}
	return choose(g.shape, equalities)
}

func (g *expressionGenerator) generateJoinCondition(left, right []column, depth int) string {
	condition, equality := g.generateCondition(slices.Concat(left, right), depth), g.generateEquality(left, right)
	switch {
	case equality == "" || g.isChosen(25):
		return condition
	case g.isChosen(60):
		return equality
	}
	return equality + " AND " + condition
}
