package translate

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"

	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// These functions exist in both dialects. A call that PostgreSQL accepts has PostgreSQL's result or
// is refused, and any other has SQLite's.

// lowerJSONArray omits NULL, and keeps the digits of a numeric.
func lowerJSONArray(t *translator, c *call) operand {
	elements, kind := []operand{newTextConstant(", "), {sql: "NULL"}}, types.JSON
	for _, argument := range c.arguments {
		elements, kind = append(elements, t.formatJSONElement(argument)), max(kind, argument.Kind)
	}
	return t.convertKind(newOperation(types.JSON, "'[' || "+callBuiltin("concat_ws", untypedType, elements...).sql+" || ']'"), kind)
}

// formatJSONElement returns the JSON text of value, or NULL.
func (t *translator) formatJSONElement(value operand) operand {
	value.clockKeyword = ""
	switch kind := value.Kind; {
	case kind == types.Float: // The conversion refuses an infinite number.
		return callConversion(t.convertKind(value, types.Text), types.JSON)
	case kind == types.Boolean, kind.IsNumber(), kind.IsJSON():
		return t.convertKind(value, types.Text)
	case isTimestamp(kind):
		value = replaceText(t.convertKind(value, types.Text), newTextConstant(" "), newTextConstant("T"))
		value = replaceText(value, newTextConstant("+00"), newTextConstant("+00:00"))
	case kind != types.Any:
		value = t.convertKind(value, types.Text)
	}
	return callBuiltin("nullif", untypedType, callBuiltin("json_quote", untypedType, value), newTextConstant("null"))
}

func lowerArrayLength(t *translator, c *call) operand {
	result := signatures[c.name](t, c)
	if len(c.arguments) != 1 {
		return result
	}
	return failWhen("json_type("+c.arguments[0].sql+") <> 'array'", newFailure(sqlstate.InvalidParameterValue, "cannot get array length of a non-array"), result)
}

// lowerJSONObject refuses PostgreSQL's form with an array of keys and an array of values.
func lowerJSONObject(t *translator, c *call) operand {
	const hint = "Arrays are not supported. Write json_object('a', 1, 'b', 2)."
	if len(c.arguments) == 2 && c.arguments[0].form == formUntyped && c.arguments[1].form == formUntyped {
		if key := c.arguments[0]; key.isPlaceholder() {
			c.arguments[0] = failWhen("ltrim("+key.sql+") GLOB '{*'", newFailure(sqlstate.FeatureNotSupported, hint), key)
		} else if key.constant != nil && bytes.HasPrefix(bytes.TrimSpace(key.constant.Bytes()), []byte("{")) {
			panic(c.newError(hint))
		}
	}
	return signatures[c.name](t, c)
}

// lowerJSONConstructor is a cast, unless the argument is a blob or comes from one of SQLite's functions.
func lowerJSONConstructor(t *translator, c *call) operand {
	argument := c.arguments[0]
	if argument.form == formUntyped && argument.constant != nil && !argument.isNull() && !json.Valid(argument.constant.Bytes()) { // It may be JSON5.
		return signatures[c.name](t, c)
	}
	if argument.Kind.IsJSON() || argument.Kind == types.Text && (argument.form != formUntyped || argument.constant != nil || argument.isPlaceholder()) {
		return t.castValue(argument, types.ParseDeclared(c.name))
	}
	return signatures[c.name](t, c)
}

var memberFunctionKinds = map[string]types.Kind{"json_each": types.JSON, "jsonb_each": types.JSONB}

// adaptMemberFunction makes result, the rows of json_each(document), have the members of an object as JSON
// of the given kind. The elements of an array, which PostgreSQL refuses, stay SQLite's values. It returns the argument.
func (t *translator) adaptMemberFunction(document operand, kind types.Kind, result *source, s *scope) operand {
	const keyIndex, valueIndex = 0, 1
	if document.Kind != kind && (document.form != formUntyped || document.constant == nil && !document.isPlaceholder()) {
		return document // PostgreSQL has no such function.
	}
	original, memberType, prefix := result.fields, jsonValueType, result.sqlName+"."
	result.fields = slices.Clone(original)
	isObject := document.constant != nil && bytes.HasPrefix(bytes.TrimSpace(document.constant.Bytes()), []byte("{"))
	if isObject || kind == types.JSONB && (document.Kind == kind || document.isPlaceholder()) {
		document, memberType, result.fields[keyIndex].valueType = t.convertKind(document, kind), newType(kind), newType(types.Text)
		document = failWhen("json_type("+document.sql+") <> 'object'", newFailure(sqlstate.InvalidParameterValue, "cannot call jsonb_each on a non-object"), document)
	}
	for index := valueIndex + 1; (document.Kind.IsJSON() || document.isPlaceholder()) && index < len(original); index++ {
		result.fields[index].isHidden = true
	}
	result.fields[valueIndex].computeValue = func() operand {
		value, isMember := s.useReference(reference{result, &original[valueIndex]}, true), "typeof("+prefix+"key) = 'text'"
		// Only the last case parses the document again.
		member := callScalar(kind.String()+"_get", kind, operand{sql: prefix + "json"}, operand{sql: prefix + "key"})
		return operand{valueType: memberType, memberCondition: isMember, sql: "CASE WHEN NOT " + isMember + " THEN " + value.sql +
			" WHEN " + prefix + "type IN ('true', 'false', 'null') THEN " + prefix + "type WHEN typeof(" + value.sql + ") = 'integer' THEN " + value.sql +
			" WHEN " + prefix + "type = 'text' AND NOT instr(" + prefix + "json, '\\') THEN json_quote(" + value.sql + ") ELSE " + member.sql + " END"}
	}
	return document
}

// extractFromMember is extractMember for a document that is of type json only in some rows.
func (t *translator) extractFromMember(operator string, document, key operand) operand {
	condition := document.memberCondition
	document.memberCondition = ""
	result := t.extractMember(operator, document, key)
	document.valueType = newType(types.JSON)
	result.sql = "CASE WHEN " + condition + " THEN " + t.extractMember(operator, document, key).sql + " ELSE " + result.sql + " END"
	result.memberCondition = condition
	return result
}

// checkRemovalPrecedence refuses a subtraction e from jsonb that PostgreSQL would evaluate before an adjacent ->.
func (t *translator) checkRemovalPrecedence(e *syntax.Expression, left, right operand) {
	if e.Name != "-" || left.Kind != types.JSONB || !t.isPostgreSQL || t.isSQLiteClient {
		return
	}
	if e.Operands[0].Kind == syntax.ExpressionBinary && e.Operands[0].Name == "->" && e.Operands[0].Operands[1].Token.Kind != syntax.KindString && right.Kind == types.Integer ||
		strings.HasPrefix(e.Operands[1].Name, "->") && (right.form == formUntyped || right.isFromJSON) {
		panic(sqlstate.NewError(sqlstate.FeatureNotSupported, "- and -> have another precedence in SQLite than in PostgreSQL").WithHint("Add parentheses."))
	}
}
