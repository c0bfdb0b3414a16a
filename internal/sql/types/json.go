package types

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func (k Kind) parseJSON(text []byte) (query.Value, error) {
	if k == JSON && json.Valid(text) {
		return query.NewTextBytes(text), nil
	}
	document, err := ReadDocument(query.NewTextBytes(text))
	if err != nil {
		return query.Value{}, err
	}
	canonical, err := NewJSONB(document)
	// The decoder replaces an unpaired surrogate instead of refusing it.
	if bytes.Contains(canonical.Bytes(), []byte("\ufffd")) && !bytes.ContainsRune(text, utf8.RuneError) &&
		!bytes.Contains(bytes.ToLower(text), []byte(`\ufffd`)) {
		return query.Value{}, k.convertParseError(strconv.ErrSyntax, text)
	}
	return canonical, err
}

// ReadDocument decodes a JSON value, which is not NULL, as encoding/json does with UseNumber.
func ReadDocument(value query.Value) (document any, _ error) {
	text := FormatValue(value)
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if err := decoder.Decode(&document); err != nil || len(bytes.TrimLeft(text[decoder.InputOffset():], " \t\r\n")) > 0 {
		return nil, JSON.convertParseError(strconv.ErrSyntax, text)
	}
	return document, nil
}

// NewJSONB returns the canonical form of a result of ReadDocument, which is PostgreSQL's text output.
func NewJSONB(document any) (query.Value, error) {
	var writer documentWriter
	writer.writeValue(document)
	return query.NewTextBytes(writer.text), writer.err
}

type documentWriter struct {
	text []byte
	err  error
}

func (w *documentWriter) writeValue(value any) {
	if len(w.text) > query.MaxValueBytes && w.err == nil {
		w.err = sqlstate.NewError(sqlstate.StringTooLong, "jsonb value exceeds the limit of %d bytes", query.MaxValueBytes)
	}
	if w.err != nil {
		return
	}
	switch value := value.(type) {
	case string:
		w.writeString(value)
	case json.Number:
		exact, err := Numeric.ParseText([]byte(value))
		w.text, w.err = append(w.text, exact.Bytes()...), err
	case []any:
		w.writeList("[]", len(value), func(index int) { w.writeValue(value[index]) })
	case map[string]any:
		keys := slices.SortedFunc(maps.Keys(value), func(left, right string) int {
			return cmp.Or(len(left)-len(right), strings.Compare(left, right))
		})
		w.writeList("{}", len(keys), func(index int) {
			w.writeString(keys[index])
			w.text = append(w.text, ": "...)
			w.writeValue(value[keys[index]])
		})
	case bool:
		w.text = strconv.AppendBool(w.text, value)
	default:
		w.text = append(w.text, "null"...)
	}
}

func (w *documentWriter) writeList(brackets string, count int, writeElement func(index int)) {
	w.text = append(w.text, brackets[0])
	for index := range count {
		if index > 0 {
			w.text = append(w.text, ", "...)
		}
		writeElement(index)
	}
	w.text = append(w.text, brackets[1])
}

// writeString escapes exactly the characters that PostgreSQL escapes, unlike encoding/json.
func (w *documentWriter) writeString(value string) {
	w.text = append(w.text, '"')
	for _, character := range []byte(value) {
		switch index := strings.IndexByte("\"\\\b\f\n\r\t", character); {
		case index >= 0:
			w.text = append(w.text, '\\', `"\bfnrt`[index])
		case character == 0:
			w.err = sqlstate.NewError(sqlstate.CharacterNotInRepertoire, `jsonb cannot hold the character \u0000`)
		case character < ' ':
			w.text = fmt.Appendf(w.text, `\u%04x`, character)
		default:
			w.text = append(w.text, character)
		}
	}
	w.text = append(w.text, '"')
}

// storeJSON refuses a document that is a lone number whose text would change. A column that is
// declared JSON has NUMERIC affinity, so SQLite stores such a document as a number.
func storeJSON(value query.Value) (query.Value, error) {
	if first := bytes.TrimSpace(value.Bytes())[0]; first != '-' && (first < '0' || first > '9') {
		return value, nil
	}
	stored, err := Type{Kind: Numeric}.StoreValue(value)
	if err != nil || !bytes.Equal(FormatValue(stored), value.Bytes()) {
		return query.Value{}, sqlstate.NewError(sqlstate.FeatureNotSupported, "a column cannot keep the digits of the JSON document %.64s", value.Bytes()).
			WithHint("Put the number in an object or array.")
	}
	return stored, nil
}
