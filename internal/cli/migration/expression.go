package migration

import (
	"fmt"
	"slices"
	"strings"

	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// storedNow is the text that the translator stores for now().
const storedNow = `rtrim(rtrim(strftime('%Y-%m-%d %H:%M:%f', 'now'), '0'), '.')`

// callFormats has the PostgreSQL form of each function with an equivalent, by its name and number of arguments.
var callFormats = map[string]string{
	"abs/1": "abs(%s)", "length/1": "length(%s)", "nullif/2": "nullif(%s, %s)", "ifnull/2": "coalesce(%s, %s)", "coalesce/2": "coalesce(%s, %s)",
	"coalesce/3": "coalesce(%s, %s, %s)", "trim/1": "btrim(%s)", "ltrim/1": "ltrim(%s)", "rtrim/1": "rtrim(%s)", "instr/2": "strpos(%s, %s)",
	"lower/1": "lower(%s)", "upper/1": "upper(%s)", "pg_lower/1": "lower(%s)", "pg_upper/1": "upper(%s)",
	"pg_numeric_pad/2": "%[1]s", "pg_numeric_abs/1": "abs(%s)", "pg_numeric_round/2": "round(%s, %s)", "pg_numeric_trunc/2": "trunc(%s, %s)",
	"pg_date_add/2": "(%s + %s)", "pg_date_subtract/2": "(%s - %s)", "pg_date_difference/2": "(%s - %s)",
	"pg_timestamp_add/2": "(%s + %s::interval)", "pg_timestamp_subtract/2": "(%s - %s::interval)", "pg_jsonb_get/2": "(%s -> %s)",
}

// arithmeticOperators is keyed by the end of the name of a function such as pg_numeric_add.
var arithmeticOperators = map[string]string{"add": "+", "subtract": "-", "multiply": "*", "divide": "/", "modulo": "%"}

// portableOperators omits / and %, whose result in SQLite depends on the storage class of each value.
var portableOperators = []string{"=", "<>", "<", "<=", ">", ">=", "+", "-", "*", "||"}

// expressionConverter writes the expressions of one stored definition in PostgreSQL's dialect. It converts only constructs
// that keep their meaning; the database checks their types.
type expressionConverter struct {
	table *sourceTable
	// sql is the text of the definition.
	sql string
	// refusal is the first construct that has no equivalent.
	refusal error
	// foldsUnicode says that an expression changes the case of letters outside ASCII.
	foldsUnicode bool
}

func (c *expressionConverter) refuse(expression *syntax.Expression) string {
	if c.refusal == nil {
		c.refusal = fmt.Errorf("%.100s has no known equivalent", expression.GetText(c.sql))
	}
	return ""
}

// convertAssigned converts the default or the generated value of a column, whose assignment applies the type's modifiers.
func (c *expressionConverter) convertAssigned(expression *syntax.Expression, columnType types.Type) string {
	for expression.Kind == syntax.ExpressionRow && len(expression.Operands) == 1 || expression.Kind == syntax.ExpressionCall && expression.Name == "pg_store" {
		expression = expression.Operands[0]
	}
	switch text, kind := strings.ToLower(expression.GetText(c.sql)), columnType.Kind; {
	case text == "current_timestamp" || text == "datetime('now')":
		if kind == types.Text {
			return "to_char(now() AT TIME ZONE 'UTC', 'YYYY-MM-DD HH24:MI:SS')"
		}
		return "now()"
	case (text == "current_date" || text == "date('now')") && kind.HasDate():
		return "current_date"
	case text == "current_time" && kind == types.Time:
		return "localtime"
	}
	return c.convertOperand(expression, columnType.Kind)
}

// convertOperand converts a value that meets one of the given kind. SQLite writes a boolean as 0 or 1.
func (c *expressionConverter) convertOperand(expression *syntax.Expression, kind types.Kind) string {
	switch text := expression.GetText(c.sql); {
	case kind == types.Boolean && (text == "0" || text == "1"):
		return fmt.Sprint(text == "1")
	case expression.Kind == syntax.ExpressionRow && len(expression.Operands) == 1:
		return c.convertOperand(expression.Operands[0], kind)
	case expression.Kind == syntax.ExpressionCase:
		return c.convertCase(expression.Operands, kind)
	}
	return c.convert(expression)
}

func (c *expressionConverter) convertCondition(expression *syntax.Expression) string {
	return c.convertOperand(expression, types.Boolean)
}

// convertOperands converts values that are compared with each other.
func (c *expressionConverter) convertOperands(expressions []*syntax.Expression) (operands []string) {
	kind := types.Any
	for _, expression := range expressions {
		if column := c.table.findColumn(expression.Token.Unquote()); expression.Kind == syntax.ExpressionColumn && column != nil {
			kind = c.table.getColumnType(column).Kind
		}
	}
	for _, expression := range expressions {
		operands = append(operands, c.convertOperand(expression, kind))
	}
	return operands
}

func (c *expressionConverter) convert(expression *syntax.Expression) string {
	negation := ""
	if expression.IsNegated {
		negation = "NOT "
	}
	switch kind, operands := expression.Kind, expression.Operands; {
	case kind == syntax.ExpressionLiteral:
		return c.convertLiteral(expression)
	case kind == syntax.ExpressionColumn:
		if column := c.table.findColumn(expression.Token.Unquote()); column != nil {
			return formatName(column.Name)
		} else if strings.HasPrefix(expression.Token.Text, `"`) { // SQLite reads such a name as a string.
			return syntax.QuoteString(expression.Token.Unquote())
		}
	case kind == syntax.ExpressionRow && len(operands) == 1, kind == syntax.ExpressionCollate && expression.Token.Is("pg_numeric"):
		return c.convert(operands[0])
	case kind == syntax.ExpressionUnary && expression.Name != "~":
		return "(" + expression.Name + " " + c.convert(operands[0]) + ")"
	case kind == syntax.ExpressionBinary && (expression.Name == "AND" || expression.Name == "OR"):
		return fmt.Sprintf("(%s %s %s)", c.convertCondition(operands[0]), expression.Name, c.convertCondition(operands[1]))
	case kind == syntax.ExpressionBinary && expression.Name == "IS":
		return c.convertIs(expression, negation)
	case kind == syntax.ExpressionBinary && slices.Contains(portableOperators, expression.Name):
		return "(" + strings.Join(c.convertOperands(operands), " "+expression.Name+" ") + ")"
	case kind == syntax.ExpressionBetween:
		values := c.convertOperands(operands)
		return fmt.Sprintf("(%s %sBETWEEN %s AND %s)", values[0], negation, values[1], values[2])
	case kind == syntax.ExpressionIn && expression.Select == nil && len(operands) > 1:
		values := c.convertOperands(operands)
		return fmt.Sprintf("(%s %sIN (%s))", values[0], negation, strings.Join(values[1:], ", "))
	case kind == syntax.ExpressionMatch && len(operands) == 2 && expression.Name == "LIKE":
		return fmt.Sprintf("(%s %sILIKE %s ESCAPE '')", c.convert(operands[0]), negation, c.convert(operands[1]))
	case kind == syntax.ExpressionMatch && expression.Name == "GLOB" && operands[1].Kind == syntax.ExpressionLiteral && operands[1].Token.IsString():
		if pattern, isConverted := convertGlobPattern(operands[1].Token.Unquote()); isConverted {
			return fmt.Sprintf("(%s %sLIKE %s)", c.convert(operands[0]), negation, syntax.QuoteString(pattern))
		}
	case kind == syntax.ExpressionCase:
		return c.convertCase(operands, types.Any)
	case kind == syntax.ExpressionCall:
		return c.convertCall(expression)
	}
	return c.refuse(expression)
}

func (c *expressionConverter) convertLiteral(expression *syntax.Expression) string {
	switch token := expression.Token; {
	case token.Kind == syntax.KindBlob:
		return `'\x` + token.Text[2:] + "::bytea"
	case token.Kind == syntax.KindString, token.Kind == syntax.KindNumber, token.IsAny("NULL", "TRUE", "FALSE"):
		return token.Text
	}
	return c.refuse(expression)
}

func (c *expressionConverter) convertIs(expression *syntax.Expression, negation string) string {
	values := c.convertOperands(expression.Operands)
	if right := expression.Operands[1]; right.Kind == syntax.ExpressionLiteral && right.Token.IsAny("NULL", "TRUE", "FALSE") {
		return fmt.Sprintf("(%s IS %s%s)", values[0], negation, values[1])
	}
	if expression.IsNegated {
		return fmt.Sprintf("(%s IS DISTINCT FROM %s)", values[0], values[1])
	}
	return fmt.Sprintf("(%s IS NOT DISTINCT FROM %s)", values[0], values[1])
}

func (c *expressionConverter) convertCase(operands []*syntax.Expression, resultKind types.Kind) string {
	words, last := []string{"CASE"}, len(operands)-1
	if operands[0] != nil {
		words = append(words, c.convert(operands[0]))
	}
	for index := 1; index < last; index += 2 {
		words = append(words, "WHEN", c.convert(operands[index]), "THEN", c.convertOperand(operands[index+1], resultKind))
	}
	if operands[last] != nil {
		words = append(words, "ELSE", c.convertOperand(operands[last], resultKind))
	}
	return "(" + strings.Join(words, " ") + " END)"
}

func (c *expressionConverter) convertCall(call *syntax.Expression) string {
	switch text := call.GetText(c.sql); {
	case text == storedNow:
		return "now()"
	case text == "pg_uuid_v4(randomblob(16))":
		return "gen_random_uuid()"
	case call.Name == "pg_json_unquote" && call.Operands[0].Name == "pg_jsonb_get":
		member := call.Operands[0].Operands
		return fmt.Sprintf("(%s ->> %s)", c.convert(member[0]), c.convert(member[1]))
	}
	var arguments []any
	for _, operand := range call.Operands {
		arguments = append(arguments, c.convert(operand))
	}
	c.foldsUnicode = c.foldsUnicode || call.Name == "pg_lower" || call.Name == "pg_upper"
	if format, found := callFormats[fmt.Sprintf("%s/%d", call.Name, len(arguments))]; found {
		return fmt.Sprintf(format, arguments...)
	}
	// The cast keeps the type in which the translator computed, which an integer operand does not show.
	if parts := strings.Split(call.Name, "_"); len(parts) == 3 && parts[0] == "pg" && arithmeticOperators[parts[2]] != "" &&
		slices.Contains([]string{"bigint", "numeric", "float8"}, parts[1]) {
		return fmt.Sprintf("(%s::%s %s %s)", arguments[0], parts[1], arithmeticOperators[parts[2]], arguments[1])
	}
	return c.refuse(call)
}

// globReplacer leaves "[" only at the start of a class of several characters.
var globReplacer = strings.NewReplacer("[*]", "*", "[?]", "?", "[[]", "\x00", "*", "%", "?", "_", "%", `\%`, "_", `\_`, `\`, `\\`)

// convertGlobPattern returns the pattern of PostgreSQL's LIKE that matches the same texts.
func convertGlobPattern(pattern string) (_ string, isConverted bool) {
	converted := globReplacer.Replace(pattern)
	return strings.ReplaceAll(converted, "\x00", "["), !strings.Contains(converted, "[")
}
