package syntax

import "strings"

// tokenGroup is the state of one level of parentheses.
type tokenGroup struct {
	// isInValues is set in the rows of a VALUES clause.
	isInValues bool
	// isValueList is set in a list whose elements are values, such as that of IN.
	isValueList bool
	// isColumnExpression is set in a CHECK constraint or the expression of a generated column.
	isColumnExpression bool
	// isInBetween is set from BETWEEN to its AND.
	isInBetween bool
	// hasWindowClause is set from the first definition of a WINDOW clause.
	hasWindowClause bool
}

// nameContext decides from the preceding tokens whether the next one must be a column name.
type nameContext struct {
	previous, secondPrevious Token
	group                    tokenGroup
	// isDefinition is set in the definition of a table or index, which RequoteDefinition checks.
	isDefinition bool
	// isAlteration is set in ALTER TABLE, whose new column SQLite checks only in the stored text.
	isAlteration bool
	// hasColumns is set from the first clause of a statement whose expressions can name columns.
	hasColumns bool
	// isStrict permits a double-quoted string only in a schema change, which isSchemaChange marks.
	isStrict, isSchemaChange bool
	// expectsValue is set if the next token starts a right operand or an element of a value list.
	expectsValue bool
}

// needsName reports whether the double-quoted token could become a string, and must not.
func (c *nameContext) needsName(token, next Token) bool {
	isStrict := c.isStrict && !c.isSchemaChange
	switch {
	case token.Kind != KindQuotedIdentifier:
		return false
	case !c.hasColumns, c.group.isInValues:
		return isStrict && c.group.isInValues
	case next.Text == ".", c.previous.IsAny(".", "AS", "JOIN"), c.previous.Is("FROM") && !c.secondPrevious.Is("DISTINCT"), c.isWindowName(next):
		return false
	case strings.HasSuffix(c.previous.Text, "`"): // An alias, which would merge with the name before it.
		return false
	case isStrict:
		return true
	case c.expectsValue && !continuesOperand(next):
		return false
	}
	// A format, a JSON path, a separator or a modifier of a date function is meant as a string.
	first := token.Text[1]
	return isIdentifierByte(first) && first != '$' && !strings.HasPrefix(token.Text, `"start of `) &&
		!token.IsAny(`"now"`, `"utc"`, `"localtime"`, `"unixepoch"`)
}

// continuesOperand reports whether next is an operator that binds more tightly than AND.
func continuesOperand(next Token) bool {
	return next.Kind == KindSymbol && !next.IsAny(",", ")", ";") || isPredicate(next) || next.IsAny("IS", "ISNULL", "NOTNULL", "NOT")
}

// isWindowName reports whether the token before next names a window. SQLite compares such names with
// their quotes, so a definition and its references must keep the same ones.
func (c *nameContext) isWindowName(next Token) bool {
	return c.previous.Is("OVER") || c.previous.Is("(") && c.secondPrevious.IsAny("OVER", "AS") ||
		next.Is("AS") && (c.previous.Is("WINDOW") || c.group.hasWindowClause)
}

// consumeToken moves c past token. outerGroups is the stack of the groups that enclose c.group.
func (c *nameContext) consumeToken(token Token, outerGroups []tokenGroup) []tokenGroup {
	switch last := len(outerGroups) - 1; {
	case token.Text == ";":
		*c, outerGroups = nameContext{isStrict: c.isStrict}, outerGroups[:0]
	case token.Text == "(":
		isTableFunction := c.previous.IsName() && c.secondPrevious.IsAny("FROM", "JOIN")
		outerGroups = append(outerGroups, c.group)
		c.group = tokenGroup{
			isInValues: c.group.isInValues, isValueList: c.expectsValue || isTableFunction,
			isColumnExpression: c.group.isColumnExpression || c.isDefinition && c.previous.IsAny("CHECK", "AS"),
		}
	case token.Text == ")" && last >= 0:
		c.group, outerGroups = outerGroups[last], outerGroups[:last]
	case token.Kind == KindWord:
		c.enterClause(token)
	}
	c.expectsValue = c.precedesValue(token)
	c.group.isInBetween = token.Is("BETWEEN") || c.group.isInBetween && !token.Is("AND")
	c.previous, c.secondPrevious = token, c.previous
	return outerGroups
}

func (c *nameContext) enterClause(keyword Token) {
	switch {
	case keyword.IsAny("CREATE", "ALTER"):
		c.isSchemaChange = true
	case keyword.Is("SELECT"):
		c.group, c.isDefinition, c.hasColumns = tokenGroup{}, false, true
	case keyword.Is("VALUES"):
		c.group.isInValues = true
	case keyword.IsAny("TABLE", "INDEX"):
		c.isDefinition = true
		c.isAlteration = c.previous.Is("ALTER")
	case keyword.IsAny("SET", "WHERE", "RETURNING"):
		c.group, c.hasColumns = tokenGroup{}, !c.isDefinition
	case keyword.Is("AS") && c.secondPrevious.Is("WINDOW"):
		c.group.hasWindowClause = true
	case keyword.Is("WHEN"):
		c.hasColumns = !c.isDefinition
	}
}

func (c *nameContext) precedesValue(token Token) bool {
	switch token.Text {
	case "=", "==", "<>", "!=", "<", "<=", ">", ">=", "->", "->>":
		return true
	case "(", ",":
		return c.group.isValueList
	}
	return token.IsAny("IS", "IN", "LIKE", "GLOB", "MATCH", "REGEXP", "ESCAPE", "BETWEEN", "RAISE") ||
		token.Is("NOT") && c.previous.Is("IS") || token.Is("FROM") && c.previous.Is("DISTINCT") || token.Is("AND") && c.group.isInBetween
}
