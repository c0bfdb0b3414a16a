package httpapi

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"unicode/utf8"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

func describeValue(value query.Value) string {
	return fmt.Sprintf("%s %d %q", value.Kind(), value.Integer(), value.Bytes())
}

var parameterCases = map[string]query.Value{
	`null`: {}, `true`: query.NewInteger(1), `false`: query.NewInteger(0),
	`9223372036854775807`:    query.NewInteger(math.MaxInt64),
	`-9223372036854775808`:   query.NewInteger(math.MinInt64),
	`100000000000000000000`:  query.NewReal(1e20),
	`1.0`:                    query.NewReal(1),
	`-9E+999`:                query.NewReal(math.Inf(-1)),
	`"x'cafe'"`:              query.NewText("x'cafe'"),
	`"a\u0000\n\"\/é\u00e9"`: query.NewText("a\x00\n\"/éé"),
	`"\ud83d\ude9a truck"`:   query.NewText("🚚 truck"),
	`[ 202 , 254,0]`:         query.NewBlob([]byte{202, 254, 0}),
	`[]`:                     query.NewBlob(nil),
	`["text","/w=="]`:        query.NewText("\xff"),
	`["blob","MDEyMzQ1Njc4OTAxMjM0NTY3ODkwMTIzNDU2Nzg5"]`: query.NewBlob([]byte("012345678901234567890123456789")),
}

var invalidBodies = map[string]string{
	``: "no statements", ` [ ] `: "no statements",
	`SELECT 1`:                    "text/plain",
	`{"sql":"SELECT 1"}`:          "expected a JSON array",
	`["a",]`:                      "statement 2: expected a string",
	`["a"] ["b"]`:                 "unexpected text",
	"[\"a\"]\x00":                 "unexpected text",
	`[[]]`:                        "expected a string",
	`[["a",9223372036854775808]]`: "does not fit in 64 bits",
	`[["a",007]]`:                 "unexpected byte 48 '0' at 7",
	`[["a",NaN]]`:                 "expected a parameter value",
	`[["a",[256]]]`:               "0 to 255",
	`[["a",["x","y"]]]`:           "byte array",
	`[["a",1,{"b":1}]]`:           "expected a parameter value",
	`[["a",{"b":1},1]]`:           "expected ']'",
	`[["a",{"b":1,"b":2}]]`:       "occurs twice",
	`[["a","\ud83d"]]`:            "no partner",
	"[\"a\nb\"]":                  "control character",
	"[\"K\xf6ln\"]":               "not valid UTF-8",
}

func TestParametersKeepTheirStorageClassAndContent(t *testing.T) {
	for text, expected := range parameterCases {
		statements, err := new(requestDecoder).decodeBody([]byte(byteOrderMark+`[["SELECT ?",`+text+"]]\r\n"), false)
		require.NoError(t, err)
		if actual := statements[0].Parameters[0]; describeValue(actual) != describeValue(expected) {
			t.Errorf("%s decoded as %s, expected %s", text, describeValue(actual), describeValue(expected))
		}
	}
}

func TestInvalidBodyIsRefusedWithItsCause(t *testing.T) {
	for body, expected := range invalidBodies {
		_, err := new(requestDecoder).decodeBody([]byte(body), false)
		if query.GetClass(err) != query.ClassInvalid || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error %v, expected %q", body, err, expected)
		}
	}
}

func TestBodyBeyondACountOrNestingLimitIsRefused(t *testing.T) {
	require.LongRun(t)
	for expected, body := range map[string]string{
		"more than 250000 statements":        "[" + strings.Repeat(`"",`, maxStatementCount) + `""]`,
		"more than 2000000 parameter values": `[[""` + strings.Repeat(",0", maxValueCount+1) + "]]",
		"statement 1: expected a digit":      `[["",` + strings.Repeat("[", 1<<20),
	} {
		if _, err := new(requestDecoder).decodeBody([]byte(body), false); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
	}
}

// decodeReferenceValue states the grammar of a parameter in terms of encoding/json.
func decodeReferenceValue(document any) (query.Value, bool) {
	switch value := document.(type) {
	case bool:
		return query.NewInteger(map[bool]int64{true: 1}[value]), true
	case string:
		return query.NewText(value), true
	case json.Number:
		if integer, err := value.Int64(); err == nil {
			return query.NewInteger(integer), true
		}
		number, _ := value.Float64()
		return query.NewReal(number), strings.ContainsAny(string(value), ".eE") || strconv.FormatFloat(number, 'f', -1, 64) == string(value)
	case []any:
		if len(value) == 2 && (value[0] == "blob" || value[0] == "text") {
			text, isString := value[1].(string)
			content, err := base64.StdEncoding.DecodeString(text)
			return map[any]query.Value{
				"blob": query.NewBlob(content), "text": query.NewTextBytes(content),
			}[value[0]], isString && err == nil
		}
		var blob []byte
		for _, element := range value {
			number, _ := element.(json.Number)
			parsed, err := strconv.ParseUint(string(number), 10, 8)
			if err != nil {
				return query.Value{}, false
			}
			blob = append(blob, byte(parsed))
		}
		return query.NewBlob(blob), true
	}
	return query.Value{}, document == nil
}

// decodeReferenceBody maps each statement's index, and each parameter's name or index, to its content.
func decodeReferenceBody(body []byte) (map[string]string, bool) {
	var statements []any
	body = bytes.TrimPrefix(body, []byte(byteOrderMark))
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	isValid := utf8.Valid(body) && json.Valid(body) && decoder.Decode(&statements) == nil && len(statements) > 0
	contents := map[string]string{}
	for index, statement := range statements {
		elements, _ := statement.([]any)
		if len(elements) == 0 {
			elements = []any{statement}
		}
		sql, isString := elements[0].(string)
		contents[strconv.Itoa(index)], isValid = sql, isValid && isString
		parameters := map[string]any{}
		for position, element := range elements[1:] {
			parameters[strconv.Itoa(position)] = element
		}
		if named, isObject := parameters["0"].(map[string]any); isObject && len(parameters) == 1 {
			parameters = named
		}
		for name, parameter := range parameters {
			value, isValue := decodeReferenceValue(parameter)
			contents[fmt.Sprint(index, ":", name)], isValid = describeValue(value), isValid && isValue
		}
	}
	return contents, isValid
}

// hasRepeatedName reports whether encoding/json drops a member of an object in body, which is valid.
func hasRepeatedName(body []byte) bool {
	countTokens := func(text []byte) (tokenCount int) {
		decoder := json.NewDecoder(bytes.NewReader(text))
		decoder.UseNumber()
		for _, err := decoder.Token(); err == nil; _, err = decoder.Token() {
			tokenCount++
		}
		return tokenCount
	}
	body = bytes.TrimPrefix(body, []byte(byteOrderMark))
	var document any
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	_ = decoder.Decode(&document)
	encoded, _ := json.Marshal(document)
	return countTokens(encoded) < countTokens(body)
}

func FuzzDecoderAgreesWithEncodingJSON(f *testing.F) {
	for text := range parameterCases {
		f.Add([]byte(`["a", ["b", 1, ` + text + `], ["c", {"d": ` + text + `, "e": 2}]]`))
	}
	for body := range invalidBodies {
		f.Add([]byte(body))
	}
	var decoder requestDecoder
	f.Fuzz(func(t *testing.T, body []byte) {
		expected, isValid := decodeReferenceBody(body)
		statements, err := decoder.decodeBody(bytes.Clone(body), false)
		if err != nil {
			// encoding/json silently alters these two.
			if isValid && !strings.Contains(err.Error(), "no partner") && !hasRepeatedName(body) {
				t.Fatalf("%q was refused: %v", body, err)
			}
			return
		}
		actual := map[string]string{}
		for index, statement := range statements {
			actual[strconv.Itoa(index)] = statement.SQL
			for position, value := range statement.Parameters {
				name := strconv.Itoa(position)
				if len(statement.Names) > 0 {
					name = statement.Names[position]
				}
				actual[fmt.Sprint(index, ":", name)] = describeValue(value)
			}
		}
		if !isValid || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("%q decoded as %q, expected %q (valid: %v)", body, actual, expected, isValid)
		}
	})
}
