package syntax

import "strings"

// RequoteDefinition applies the rules of RequoteNames to a CREATE TABLE or CREATE INDEX statement,
// and returns any other statement unchanged. In addition, "a" < "b" compares two names. The result
// is for validation only, because tools parse the stored text of these definitions.
func RequoteDefinition(statement string) string {
	scanner := NewScanner(statement)
	if !scanner.Next().Is("CREATE") || !scanner.Next().IsAny("TABLE", "UNIQUE", "INDEX") || !strings.Contains(statement, `"`) {
		return statement
	}
	var context nameContext
	var outerGroups []tokenGroup
	isInQuery := false
	return replaceTokens(NewScanner(statement), func(token, next Token) string {
		isInQuery = isInQuery || token.IsAny("SELECT", "VALUES")
		needsName := token.Text[0] == '"' && !isInQuery && context.needsNameInDefinition(token, next)
		outerGroups = context.consumeToken(token, outerGroups)
		if !needsName {
			return token.Text
		}
		return " " + QuoteWithBackticks(token.Unquote()) + " "
	})
}

// needsNameInDefinition is needsName for the expressions of a table or index.
func (c *nameContext) needsNameInDefinition(token, next Token) bool {
	expression := *c
	expression.hasColumns = true
	if c.secondPrevious.Is("AS") { // A generated column, not a window.
		expression.secondPrevious = Token{}
	}
	if strings.HasPrefix(c.secondPrevious.Text, `"`) && !c.group.isValueList && !c.previous.Is("AND") {
		expression.expectsValue = false
	}
	return expression.needsName(token, next)
}
