package client

import (
	"database/sql/driver"
	"encoding/json"
	"errors"
	"fmt"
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
	if !utf8.ValidString(statement.SQL) {
		return nil, errors.New("the SQL text is not valid UTF-8")
	}
	document := append(make([]any, 0, 1+len(statement.Parameters)), statement.SQL)
	for index, parameter := range statement.Parameters {
		value, err := encodeValue(parameter)
		if err != nil {
			return nil, fmt.Errorf("parameter %d: %w", index+1, err)
		}
		document = append(document, value)
	}
	if len(statement.NamedParameters) == 0 {
		return document, nil
	}
	if len(statement.Parameters) > 0 {
		return nil, errors.New("both Parameters and NamedParameters are set")
	}
	namedValues := make(map[string]any, len(statement.NamedParameters))
	for name, parameter := range statement.NamedParameters {
		var err error
		if namedValues[name], err = encodeValue(parameter); err != nil {
			return nil, fmt.Errorf("parameter %q: %w", name, err)
		}
	}
	return append(document, namedValues), nil
}

// encodeValue returns a value whose JSON encoding keeps the storage class and every bit of parameter.
func encodeValue(parameter any) (any, error) {
	converted, err := driver.DefaultParameterConverter.ConvertValue(parameter)
	if err != nil {
		return nil, err
	}
	switch value := converted.(type) {
	case float64:
		return encodeReal(value)
	case []byte:
		if value == nil {
			return nil, nil
		}
		return []any{blobTag, value}, nil
	case string:
		if !utf8.ValidString(value) {
			return []any{textTag, []byte(value)}, nil
		}
	case time.Time:
		return value.UTC().Format(time.DateTime + ".999999999"), nil // Sorts with CURRENT_TIMESTAMP.
	}
	return converted, nil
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
