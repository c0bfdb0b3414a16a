package sqltext

import "strings"

// RequoteNames replaces "name" by `name` wherever sql needs a column. SQLite reads a double-quoted
// name that matches no column as a string, but reports one in backticks as an error. Double quotes
// stay where rqlite clients write strings in them; docs/sql.md lists those positions. It does not
// allocate if it changes nothing and at most 15 parentheses are open at once.
func RequoteNames(sql string) string {
	if !strings.Contains(sql, `"`) {
		return sql
	}
	requoted := requoteNamesOutside(sql, nil)
	if requoted == sql {
		return sql
	}
	if expressions := findNamingExpressions(sql); len(expressions) > 0 {
		return requoteNamesOutside(sql, expressions)
	}
	return requoted
}

// requoteNamesOutside is RequoteNames for the text outside excludedRanges, which ascend.
func requoteNamesOutside(sql string, excludedRanges []textRange) string {
	var context nameContext
	outerGroups := make([]tokenGroup, 0, 15)
	return replaceTokens(sql, func(token, next Token) string {
		for len(excludedRanges) > 0 && excludedRanges[0].end <= token.Offset {
			excludedRanges = excludedRanges[1:]
		}
		isExcluded := len(excludedRanges) > 0 && excludedRanges[0].start <= token.Offset
		needsName := token.Text[0] == '"' && !isExcluded && context.needsName(token, next)
		if outerGroups = context.advance(token, outerGroups); !needsName {
			return token.Text
		}
		name := "`" + strings.ReplaceAll(token.Unquote(), "`", "``") + "`"
		if getByte(sql, token.EndOffset()) == '`' { // Two adjacent backticks are an escape.
			return name + " "
		}
		return name
	})
}

// RestoreDoubleQuotes replaces every `name` in expression by "name".
func RestoreDoubleQuotes(expression string) string {
	return replaceTokens(expression, func(token, _ Token) string {
		if token.Kind == KindQuotedIdentifier && token.Text[0] == '`' {
			return QuoteIdentifier(token.Unquote())
		}
		return token.Text
	})
}

// replaceTokens calls getReplacement for each token of text in order, and keeps the text between them.
func replaceTokens(text string, getReplacement func(token, next Token) string) string {
	var result strings.Builder
	scanner, offset := NewScanner(text), 0
	for token, next := scanner.Next(), scanner.Next(); token.Kind != KindEnd; token, next = next, scanner.Next() {
		if replacement := getReplacement(token, next); replacement != token.Text {
			result.Grow(len(text) - offset)
			result.WriteString(text[offset:token.Offset])
			result.WriteString(replacement)
			offset = token.EndOffset()
		}
	}
	if offset == 0 {
		return text
	}
	result.WriteString(text[offset:])
	return result.String()
}

// tokenGroup is the state of one level of parentheses.
type tokenGroup struct {
	// isInValues is set in the rows of a VALUES clause.
	isInValues bool
	// isValueList is set in a list whose elements are values, such as that of IN.
	isValueList bool
	// isInBetween is set from BETWEEN to its AND.
	isInBetween bool
}

// nameContext is what the preceding tokens say about the next one.
type nameContext struct {
	previous, secondPrevious Token
	group                    tokenGroup
	// isDefinition is set in the definition of a table or index, where SQLite itself is strict.
	isDefinition bool
	// hasColumns is set from the first clause of a statement whose expressions can name columns.
	hasColumns bool
	// expectsValue is set if the next token starts a right operand or an element of a value list.
	expectsValue bool
}

// needsName reports whether the double-quoted token could become a string, and must not.
func (c *nameContext) needsName(token, next Token) bool {
	switch {
	case token.Kind != KindQuotedIdentifier, !c.hasColumns, c.group.isInValues:
		return false
	case next.Text == ".", c.previous.IsAny(".", "AS", "FROM", "JOIN"):
		return false
	case strings.HasSuffix(c.previous.Text, "`"): // An alias, which would merge with the name before it.
		return false
	case c.expectsValue && !next.IsAny("+", "-", "*", "/", "%", "||"):
		return false
	}
	// A format, a JSON path, a separator or a modifier of a date function is meant as a string.
	first := token.Text[1]
	return isIdentifierByte(first) && first != '$' && !strings.HasPrefix(token.Text, `"start of `) &&
		!token.IsAny(`"now"`, `"utc"`, `"localtime"`, `"unixepoch"`)
}

// advance consumes token. outerGroups is the stack of the groups that enclose c.group.
func (c *nameContext) advance(token Token, outerGroups []tokenGroup) []tokenGroup {
	switch last := len(outerGroups) - 1; {
	case token.Text == ";":
		*c = nameContext{}
	case token.Text == "(":
		isTableFunction := c.previous.IsName() && c.secondPrevious.IsAny("FROM", "JOIN")
		outerGroups = append(outerGroups, c.group)
		c.group = tokenGroup{isInValues: c.group.isInValues, isValueList: c.expectsValue || isTableFunction}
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
	case keyword.Is("SELECT"):
		c.group, c.isDefinition, c.hasColumns = tokenGroup{}, false, true
	case keyword.Is("VALUES"):
		c.group.isInValues = true
	case keyword.IsAny("TABLE", "INDEX"):
		c.isDefinition = true
	case keyword.IsAny("SET", "WHERE", "RETURNING"):
		c.group, c.hasColumns = tokenGroup{}, !c.isDefinition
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
		token.Is("NOT") && c.previous.Is("IS") || token.Is("AND") && c.group.isInBetween
}
