package types

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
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
	canonical, err := NewJSONB(text, Numeric.ParseText)
	// The decoder replaces an unpaired surrogate instead of refusing it.
	if bytes.Contains(canonical.Bytes(), []byte("\ufffd")) && !bytes.ContainsRune(text, utf8.RuneError) &&
		!bytes.Contains(bytes.ToLower(text), []byte(`\ufffd`)) {
		return query.Value{}, k.convertParseError(strconv.ErrSyntax, text)
	}
	return canonical, err
}

// NewJSONB returns the canonical form of a document, which is PostgreSQL's text output. It builds no
// tree, which would take many times the memory of the text.
func NewJSONB(text []byte, convertNumber func([]byte) (query.Value, error)) (query.Value, error) {
	if !json.Valid(text) {
		return query.Value{}, JSON.convertParseError(strconv.ErrSyntax, text)
	}
	writer := documentWriter{input: jsonScanner{text}, convertNumber: convertNumber, text: make([]byte, 0, len(text)+len(text)/4)}
	writer.writeValue(writer.input.readToken())
	return query.NewTextBytes(writer.text), writer.err
}

// maxSortedBytes bounds the copying for nested objects whose keys are out of order.
const maxSortedBytes int64 = 64 * query.MaxValueBytes

type documentWriter struct {
	input         jsonScanner
	convertNumber func([]byte) (query.Value, error)
	text          []byte
	// members holds those of the open objects.
	members     []objectMember
	sortBuffer  []byte
	sortedBytes int64
	err         error
}

// objectMember is a decoded key, and the range of the key and its value in documentWriter.text.
type objectMember struct {
	key        []byte
	start, end int32
}

func compareKeys(left, right objectMember) int {
	return cmp.Or(len(left.key)-len(right.key), bytes.Compare(left.key, right.key))
}

// writeValue writes the value that starts with token.
func (w *documentWriter) writeValue(token []byte) {
	if len(w.text) > query.MaxValueBytes && w.err == nil {
		w.err = sqlstate.NewError(sqlstate.StringTooLong, "jsonb value exceeds the limit of %d bytes", query.MaxValueBytes)
	}
	if w.err != nil {
		return
	}
	switch token[0] {
	case '"':
		w.writeString(decodeJSONString(token))
	case '[':
		w.writeList("[]", w.writeValue)
	case '{':
		outerCount := len(w.members)
		w.writeList("{}", w.writeMember)
		w.sortMembers(w.members[outerCount:])
		w.members = w.members[:outerCount]
	case 't', 'f', 'n':
		w.text = append(w.text, token...)
	default:
		exact, err := w.convertNumber(token)
		w.text, w.err = append(w.text, exact.Bytes()...), err
	}
}

func (w *documentWriter) writeList(brackets string, writeElement func(token []byte)) {
	w.text = append(w.text, brackets[0])
	separator := ""
	for token := w.input.readToken(); w.err == nil && token[0] != brackets[1]; token = w.input.readToken() {
		w.text, separator = append(w.text, separator...), ", "
		writeElement(token)
	}
	w.text = append(w.text, brackets[1])
}

func (w *documentWriter) writeMember(keyToken []byte) {
	key, start := decodeJSONString(keyToken), len(w.text)
	w.writeString(key)
	w.text = append(w.text, ": "...)
	w.writeValue(w.input.readToken())
	w.members = append(w.members, objectMember{key, int32(start), int32(len(w.text))})
}

// sortMembers rewrites the object at the end of w.text. Of equal keys it keeps the last.
func (w *documentWriter) sortMembers(members []objectMember) {
	isSorted := true
	for index := 1; index < len(members) && isSorted; index++ {
		isSorted = compareKeys(members[index-1], members[index]) < 0
	}
	if isSorted || w.err != nil {
		return
	}
	start := members[0].start
	w.sortBuffer = append(w.sortBuffer[:0], w.text[start:]...)
	if w.sortedBytes += int64(len(w.sortBuffer)); w.sortedBytes > maxSortedBytes {
		w.err = sqlstate.NewError(sqlstate.StatementTooComplex, "jsonb value is too deeply nested for its size")
		return
	}
	slices.SortFunc(members, func(left, right objectMember) int {
		return cmp.Or(compareKeys(left, right), int(right.start-left.start))
	})
	w.text = w.text[:start]
	for index, member := range slices.CompactFunc(members, func(left, right objectMember) bool { return compareKeys(left, right) == 0 }) {
		if index > 0 {
			w.text = append(w.text, ", "...)
		}
		w.text = append(w.text, w.sortBuffer[member.start-start:member.end-start]...)
	}
	w.text = append(w.text, '}')
}

// writeString escapes exactly the characters that PostgreSQL escapes, unlike encoding/json.
func (w *documentWriter) writeString(value []byte) {
	w.text = append(w.text, '"')
	for _, character := range value {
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
