package querygen

import (
	"slices"
	"strings"
)

func (g *Generator) drawColumn(visible []column, kind valueKind) string {
	matches := slices.DeleteFunc(slices.Clone(visible), func(c column) bool { return c.kind != kind })
	if len(matches) == 0 {
		return g.drawLiteral(kind)
	}
	return pick(g, matches...).sql
}

func (g *Generator) drawExpression(visible []column, kind valueKind, depth int) string {
	draw := func(kind valueKind) string { return g.drawExpression(visible, kind, depth-1) }
	switch choice := g.random.IntN(20); {
	case choice == 0:
		return g.drawLiteral(kind)
	case depth <= 0 || choice < 11 && kind != kindBoolean:
		return g.drawColumn(visible, kind)
	case choice == 11:
		return "CASE WHEN " + draw(kindBoolean) + " THEN " + draw(kind) + " ELSE " + draw(kind) + " END"
	case choice == 12:
		return pick(g, "coalesce(", "nullif(", "greatest(") + draw(kind) + ", " + draw(kind) + ")"
	case choice == 13:
		operand := g.drawKind()
		return "CASE " + draw(operand) + " WHEN " + draw(operand) + " THEN " + draw(kind) + " END"
	case choice == 14:
		alias := g.newAlias()
		return "(SELECT c1 FROM (" + g.drawQuery(visible, []valueKind{kind}, depth-1) + ") " + alias + " ORDER BY 1" + pick(g, "", " DESC") + " LIMIT 1)"
	}
	switch kind {
	case kindInteger:
		return pick(g, "("+draw(kind)+pick(g, " + ", " - ")+draw(kind)+")", "length("+draw(kindText)+")::bigint")
	case kindNumeric:
		return "(" + draw(kind) + " + " + draw(pick(g, kindNumeric, kindInteger)) + ")"
	case kindText:
		return pick(g, "lower("+draw(kind)+")", "("+draw(kind)+" || "+draw(kind)+")", draw(kind)+"::char(2)::text")
	case kindDate:
		return "(" + draw(kind) + " + 1)"
	}
	return g.drawCondition(visible, depth)
}

func (g *Generator) drawCondition(visible []column, depth int) string {
	draw := func(kind valueKind) string { return g.drawExpression(visible, kind, depth-1) }
	kind, operator := g.drawKind(), pick(g, " = ", " = ", " = ", " <> ", " < ", " >= ")
	switch g.random.IntN(14) {
	case 0, 1:
		return "(" + draw(kindBoolean) + pick(g, " AND ", " OR ") + draw(kindBoolean) + ")"
	case 2:
		return pick(g, "(NOT "+draw(kindBoolean)+")", "("+draw(kindBoolean)+pick(g, " IS TRUE)", " IS NOT FALSE)"))
	case 3:
		return "(" + draw(kind) + pick(g, " IS NULL", " IS NOT NULL", " IS DISTINCT FROM "+draw(kind), " IS NOT DISTINCT FROM "+draw(kind)) + ")"
	case 4:
		return "(" + draw(kind) + pick(g, " IN (", " NOT IN (") + draw(kind) + ", " + g.drawLiteral(kind) + ", " + g.drawLiteral(kind) + "))"
	case 5:
		return "(" + pick(g, "", "NOT ") + "EXISTS (" + g.drawQuery(visible, g.drawKinds(), depth-1) + "))"
	case 6:
		kinds, values := g.drawKinds(), []string(nil)
		for _, kind := range kinds {
			values = append(values, draw(kind))
		}
		return "((" + strings.Join(values, ", ") + ")" + pick(g, " IN ", " NOT IN ", operator+"ANY ", operator+"ALL ") + "(" + g.drawQuery(visible, kinds, depth-1) + "))"
	case 7:
		array := pick(g, "ARRAY["+draw(kind)+", "+draw(kind)+"]", "ARRAY("+g.drawQuery(visible, []valueKind{kind}, depth-1)+")", "NULL::"+kindNames[kind]+"[]")
		return "(" + draw(kind) + operator + pick(g, "ANY (", "ALL (") + array + "))"
	case 8:
		return pick(g, "("+draw(kindText)+" LIKE "+pick(g, "'a%'", "'%b'", "'a_'", "'a'")+")", "("+draw(kindInteger)+operator+draw(kindNumeric)+")",
			"("+draw(kindDate)+operator+draw(kindDate)+" + interval "+pick(g, "'0'", "'5 hours'")+")")
	}
	return "(" + draw(kind) + operator + draw(kind) + ")"
}

// drawRestriction returns a condition of the forms that package optimize rewrites.
func (g *Generator) drawRestriction(visible []column) string {
	c := pick(g, visible...)
	value, other := g.drawLiteral(c.kind), g.drawLiteral(c.kind)
	comparison := c.sql + pick(g, " = ", " = ", " = ", " <> ", " < ", " >= ") + value
	return "(" + pick(g, comparison, comparison, comparison, c.sql+" IN ("+value+", "+other+")", c.sql+" IS NOT NULL", c.sql+" IS NULL",
		other+" IS NULL OR "+comparison, value+" = "+other+" OR "+comparison, "NOT ("+comparison+")", "NOT ("+comparison+" OR "+pick(g, visible...).sql+" IS NOT NULL)",
		"("+comparison+") = "+g.drawLiteral(kindBoolean), "("+comparison+") = false", "CASE WHEN "+value+" > "+other+" THEN "+comparison+" ELSE "+g.drawLiteral(kindBoolean)+" END",
		c.sql+" = coalesce("+value+", "+c.sql+")") + ")"
}

// drawSemiJoin returns an EXISTS or an IN over a plain subquery.
func (g *Generator) drawSemiJoin(visible []column, depth int) string {
	from, local := g.drawFromItem(visible, nil, depth-1)
	key, filter := pick(g, visible...), " WHERE "+pick(g, "true", g.drawRestriction(local), g.drawRestriction(local), g.drawEquality(local, visible))
	if g.random.IntN(2) == 0 {
		return key.sql + " IN (SELECT " + g.drawColumn(local, key.kind) + " FROM " + from + filter + ")"
	}
	return "EXISTS (SELECT FROM " + from + filter + " AND " + g.drawEquality(local, visible) + ")"
}
