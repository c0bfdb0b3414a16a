package function

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/types"
)

var jsonFunctions = map[string]Scalar{
	"json_get":     newBinary(types.JSON.ConvertValue, readValue, getMember),
	"jsonb_get":    newBinary(types.JSON.ConvertValue, readValue, getCanonicalMember),
	"json_unquote": newUnary(readValue, unquoteMember),
	"jsonb_remove": newBinary(types.ReadDocument, readValue, removeMember),
	"jsonb_concat": newBinary(types.ReadDocument, types.ReadDocument, concatenateDocuments),
	// The results of jsonb_key are equal if and only if the documents are.
	"jsonb_key": newUnary(types.ReadDocument, func(document any) (query.Value, error) { return types.NewJSONB(normalizeNumbers(document)) }),
}

// resolveIndex returns the index that key selects in an array, where a negative key counts from the end.
func resolveIndex(key query.Value, length int) (index int, found bool) {
	index = int(key.Integer())
	if index < 0 {
		index += length
	}
	return index, 0 <= index && index < length
}

// getMember returns the text of a field or element as the document has it, or NULL.
func getMember(document, key query.Value) (query.Value, error) {
	var elements []json.RawMessage
	var fields map[string]json.RawMessage
	switch first := bytes.TrimSpace(document.Bytes())[0]; {
	case first == '[' && key.Kind() == query.KindInteger && json.Unmarshal(document.Bytes(), &elements) == nil:
		if index, found := resolveIndex(key, len(elements)); found {
			return query.NewTextBytes(elements[index]), nil
		}
	case first == '{' && key.Kind() == query.KindText && json.Unmarshal(document.Bytes(), &fields) == nil:
		if field, found := fields[string(key.Bytes())]; found {
			return query.NewTextBytes(field), nil
		}
	}
	return query.Value{}, nil
}

// getCanonicalMember is getMember for jsonb, in which PostgreSQL treats a scalar as an array of one element.
func getCanonicalMember(document, key query.Value) (query.Value, error) {
	if first := bytes.TrimSpace(document.Bytes())[0]; first != '[' && first != '{' {
		document = query.NewText("[" + string(document.Bytes()) + "]")
	}
	member, err := getMember(document, key)
	if member.Kind() == query.KindNull {
		return member, err
	}
	return types.JSONB.ConvertValue(member)
}

// unquoteMember turns the result of -> into that of ->>.
func unquoteMember(member query.Value) (query.Value, error) {
	var content string
	switch text := member.Bytes(); {
	case string(text) == "null":
		return query.Value{}, nil
	case bytes.HasPrefix(text, []byte(`"`)) && json.Unmarshal(text, &content) == nil:
		return types.Text.ParseText([]byte(content))
	default:
		return member, nil
	}
}

func removeMember(document any, key query.Value) (query.Value, error) {
	elements, isArray := document.([]any)
	fields, isObject := document.(map[string]any)
	switch name := string(key.Bytes()); {
	case isObject && key.Kind() == query.KindText:
		delete(fields, name)
	case isArray && key.Kind() == query.KindText:
		document = slices.DeleteFunc(elements, func(element any) bool { return element == name })
	case isArray:
		if index, found := resolveIndex(key, len(elements)); found {
			document = slices.Delete(elements, index, index+1)
		}
	default:
		return query.Value{}, sqlstate.NewError(sqlstate.InvalidParameterValue, "cannot delete from a JSON scalar, or by an index from an object")
	}
	return types.NewJSONB(document)
}

func wrapInArray(document any) []any {
	if elements, isArray := document.([]any); isArray {
		return elements
	}
	return []any{document}
}

func concatenateDocuments(left, right any) (query.Value, error) {
	leftFields, isLeftObject := left.(map[string]any)
	if rightFields, isRightObject := right.(map[string]any); isLeftObject && isRightObject {
		maps.Copy(leftFields, rightFields)
		return types.NewJSONB(leftFields)
	}
	return types.NewJSONB(append(wrapInArray(left), wrapInArray(right)...))
}

// normalizeNumbers removes trailing zeros from the fractions in document, in place.
func normalizeNumbers(document any) any {
	switch document := document.(type) {
	case json.Number:
		if number, err := types.ReadDecimal(query.NewText(string(document))); err == nil {
			return json.Number(number.String())
		}
	case []any:
		for index, element := range document {
			document[index] = normalizeNumbers(element)
		}
	case map[string]any:
		for name, field := range document {
			document[name] = normalizeNumbers(field)
		}
	}
	return document
}
