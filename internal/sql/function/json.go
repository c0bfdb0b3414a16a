package function

import (
	"bytes"
	"encoding/json"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/types"
)

var jsonFunctions = map[string]Scalar{
	"json_get":     newBinary(types.JSON.ConvertValue, readValue, getMember),
	"jsonb_get":    newBinary(types.JSON.ConvertValue, readValue, getCanonicalMember),
	"json_unquote": newUnary(readValue, unquoteMember),
	"jsonb_remove": newBinary(readCanonicalDocument, readValue, removeMember),
	"jsonb_concat": newBinary(readCanonicalDocument, readCanonicalDocument, concatenateDocuments),
	// The results of jsonb_key are equal if and only if the documents are.
	"jsonb_key": newUnary(readValue, func(document query.Value) (query.Value, error) {
		return types.NewJSONB(types.FormatValue(document), normalizeNumber)
	}),
}

func readCanonicalDocument(value query.Value) ([]byte, error) {
	document, err := types.NewJSONB(types.FormatValue(value), types.Numeric.ParseText)
	return document.Bytes(), err
}

// resolveIndex returns the index that key selects in array, where a negative key counts from the end.
func resolveIndex(key query.Value, array []byte) int {
	index := int(key.Integer())
	if index < 0 {
		for range types.ListJSONMembers(array) {
			index++
		}
	}
	return index
}

// getMember returns the text of a field or element as the document has it, or NULL.
func getMember(document, key query.Value) (result query.Value, _ error) {
	switch text := bytes.TrimSpace(document.Bytes()); {
	case text[0] == '[' && key.Kind() == query.KindInteger:
		selectedIndex := resolveIndex(key, text)
		for index, element := range types.ListJSONMembers(text) {
			if index == selectedIndex {
				return query.NewTextBytes(element.Value), nil
			}
		}
	case text[0] == '{' && key.Kind() == query.KindText:
		for _, member := range types.ListJSONMembers(text) {
			if member.HasName(key.Bytes()) {
				result = query.NewTextBytes(member.Value)
			}
		}
	}
	return result, nil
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

func removeMember(document []byte, key query.Value) (query.Value, error) {
	isName := key.Kind() == query.KindText
	if document[0] != '[' && (document[0] != '{' || !isName) {
		return query.Value{}, sqlstate.NewError(sqlstate.InvalidParameterValue, "cannot delete from a JSON scalar, or by an index from an object")
	}
	result, removedIndex := append(make([]byte, 0, len(document)), document[0]), -1
	if !isName {
		removedIndex = resolveIndex(key, document)
	}
	for index, member := range types.ListJSONMembers(document) {
		if index == removedIndex || isName && member.HasName(key.Bytes()) {
			continue
		}
		if len(result) > 1 {
			result = append(result, ", "...)
		}
		if member.Key != nil {
			result = append(append(result, member.Key...), ": "...)
		}
		result = append(result, member.Value...)
	}
	return query.NewTextBytes(append(result, document[len(document)-1])), nil
}

func concatenateDocuments(left, right []byte) (query.Value, error) {
	brackets := []byte("[]")
	if left[0] == '{' && right[0] == '{' {
		brackets = []byte("{}")
	}
	result := append(make([]byte, 0, len(left)+len(right)+len("[,]")), brackets[0])
	for _, content := range [...][]byte{left, right} {
		if content[0] == brackets[0] {
			content = content[1 : len(content)-1]
		}
		if len(result) > 1 && len(content) > 0 {
			result = append(result, ',')
		}
		result = append(result, content...)
	}
	return types.NewJSONB(append(result, brackets[1]), types.Numeric.ParseText)
}

// normalizeNumber removes trailing zeros from the fraction of a JSON number.
func normalizeNumber(text []byte) (query.Value, error) {
	if number, err := types.ReadDecimal(query.NewTextBytes(text)); err == nil {
		text = []byte(number.String())
	}
	return types.Numeric.ParseText(text)
}

// requireNormalizedNumbers examines a document for a unique key, in which SQLite compares the text.
func requireNormalizedNumbers(document []byte) (query.Value, error) {
	key, err := types.NewJSONB(document, normalizeNumber)
	if err == nil && !bytes.Equal(key.Bytes(), document) {
		return query.Value{}, sqlstate.NewError(sqlstate.FeatureNotSupported, "a unique jsonb column cannot hold %.64s, in which a number has trailing zeros", document).
			WithHint("Write 1.5 instead of 1.50, or use a unique index on CAST(column AS JSONB) instead of the column.")
	}
	return key, err
}
