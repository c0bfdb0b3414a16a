package client

import (
	"database/sql/driver"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"strconv"
	"time"
	"unicode/utf8"
)

// Tags of the [tag, base64] form, which carries bytes that a JSON string cannot.
const (
	blobTag = "blob"
	textTag = "text"
)

func encodeStatements(statements []Statement) ([]byte, error) {
	if len(statements) == 0 {
		return nil, errors.New("the request has no statements")
	}
	documents := make([][]any, len(statements))
	for index, statement := range statements {
		var err error
		if documents[index], err = encodeStatement(statement); err != nil {
			return nil, fmt.Errorf("statement %d: %w", index+1, err)
		}
	}
	return json.Marshal(documents)
}

func encodeStatement(statement Statement) ([]any, error) {
	values, namedValues, err := encodeParameters(statement, encodeValue)
	if len(namedValues) > 0 {
		return []any{statement.SQL, namedValues}, err
	}
	return append([]any{statement.SQL}, values...), err
}

// encodeParameters validates statement and applies encode to the normalized value of each parameter.
func encodeParameters(statement Statement, encode func(any) (any, error)) (values []any, namedValues map[string]any, err error) {
	if !utf8.ValidString(statement.SQL) {
		return nil, nil, errors.New("the SQL text is not valid UTF-8")
	}
	if len(statement.Parameters) > 0 && len(statement.NamedParameters) > 0 {
		return nil, nil, errors.New("both Parameters and NamedParameters are set")
	}
	encodeParameter := func(parameter any) (any, error) {
		normalized, err := normalizeValue(parameter)
		if err != nil {
			return nil, err
		}
		return encode(normalized)
	}
	values, namedValues = make([]any, len(statement.Parameters)), maps.Clone(statement.NamedParameters)
	for index, parameter := range statement.Parameters {
		values[index], err = encodeParameter(parameter)
		if err != nil {
			return nil, nil, fmt.Errorf("parameter %d: %w", index+1, err)
		}
	}
	for name, parameter := range statement.NamedParameters {
		namedValues[name], err = encodeParameter(parameter)
		if err != nil {
			return nil, nil, fmt.Errorf("parameter %q: %w", name, err)
		}
	}
	return values, namedValues, nil
}

// normalizeValue returns nil, a bool, an int64, a float64, a string or a []byte that is not nil.
func normalizeValue(parameter any) (any, error) {
	converted, err := driver.DefaultParameterConverter.ConvertValue(parameter)
	switch value := converted.(type) {
	case []byte:
		if value == nil {
			return nil, nil
		}
	case time.Time:
		return value.UTC().Format(time.DateTime + ".999999999"), nil // Sorts with CURRENT_TIMESTAMP.
	}
	return converted, err
}

// encodeValue returns a value whose JSON encoding keeps the storage class and every bit of normalized.
func encodeValue(normalized any) (any, error) {
	switch value := normalized.(type) {
	case float64:
		return encodeReal(value)
	case []byte:
		return []any{blobTag, value}, nil
	case string:
		if !utf8.ValidString(value) {
			return []any{textTag, []byte(value)}, nil
		}
	}
	return normalized, nil
}

func encodeReal(value float64) (json.Number, error) {
	switch {
	case math.IsNaN(value):
		return "", errors.New("SQLite cannot store NaN")
	case math.IsInf(value, 1):
		return "9e999", nil
	case math.IsInf(value, -1):
		return "-9e999", nil
	default:
		// The exponent keeps a whole number from being read as an INTEGER.
		return json.Number(strconv.FormatFloat(value, 'e', -1, 64)), nil
	}
}
