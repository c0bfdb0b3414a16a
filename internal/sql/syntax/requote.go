package syntax

import "strings"

// RequoteNames replaces "name" by `name` wherever sql needs a column. SQLite reads a double-quoted
// name that matches no column as a string, but reports one in backticks as an error. Double quotes
// stay where rqlite clients write strings in them; docs/sql.md lists those positions. It does not
// allocate if it changes nothing and at most 15 parentheses are open at once.
func RequoteNames(sql string) string { return requoteScript(NewScanner(sql), nameContext{}) }

// RequoteAllNames is RequoteNames with the exceptions for rqlite clients only in a schema change.
func RequoteAllNames(sql string) string {
	return requoteScript(NewScanner(sql), nameContext{isStrict: true})
}

func requoteScript(scanner Scanner, context nameContext) string {
	sql := scanner.text
	if !strings.Contains(sql, `"`) {
		return sql
	}
	requoted := requoteNamesOutside(scanner, context, nil)
	if requoted == sql {
		return sql
	}
	if expressions := findNamingExpressions(scanner); len(expressions) > 0 {
		return requoteNamesOutside(scanner, context, expressions)
	}
	return requoted
}

// requoteNamesOutside is RequoteNames for the text outside excludedRanges, which ascend.
func requoteNamesOutside(scanner Scanner, context nameContext, excludedRanges []textRange) string {
	outerGroups := make([]tokenGroup, 0, 15)
	return replaceTokens(scanner, func(token, next Token) string {
		for len(excludedRanges) > 0 && excludedRanges[0].end <= token.Offset {
			excludedRanges = excludedRanges[1:]
		}
		isExcluded := len(excludedRanges) > 0 && excludedRanges[0].start <= token.Offset
		needsName := token.Text[0] == '"' && !isExcluded && context.needsName(token, next)
		if context.isAlteration && token.Text[0] == '"' {
			needsName = context.group.isColumnExpression && context.needsNameInDefinition(token, next)
		}
		outerGroups = context.consumeToken(token, outerGroups)
		if !needsName {
			return token.Text
		}
		name := QuoteWithBackticks(token.Unquote())
		if getByte(scanner.text, token.EndOffset()) == '`' { // Two adjacent backticks are an escape.
			return name + " "
		}
		return name
	})
}

// RestoreDoubleQuotes replaces every `name` in expression by "name".
func RestoreDoubleQuotes(expression string) string {
	return replaceQuotes(expression, '`', QuoteIdentifier)
}

// QuoteWithBackticks returns name as an identifier that SQLite never takes for a string.
func QuoteWithBackticks(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }

// replaceQuotes applies quoteName to each identifier of text that is enclosed in delimiter.
func replaceQuotes(text string, delimiter byte, quoteName func(string) string) string {
	return replaceTokens(NewScanner(text), func(token, _ Token) string {
		if token.Kind == KindQuotedIdentifier && token.Text[0] == delimiter {
			return quoteName(token.Unquote())
		}
		return token.Text
	})
}

// replaceTokens calls getReplacement for each token of scanner in order, and keeps the text between them.
func replaceTokens(scanner Scanner, getReplacement func(token, next Token) string) string {
	var result strings.Builder
	text, offset := scanner.text, 0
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
