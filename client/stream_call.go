package client

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"unicode/utf8"
)

type object = map[string]any

// streamCall runs one statement of a transaction through libSQL's protocol.
type streamCall struct {
	call
	// wasAnswered is set once the node has returned the statement's result or error, and the next baton.
	wasAnswered bool
	result      Result
	// isPartial is set if a script has failed and its earlier statements have not been undone.
	isPartial bool
}

// pipelineDocument is the response to a pipeline of one request.
type pipelineDocument struct {
	Baton   string
	Results []struct {
		Error    *errorDocument
		Response struct {
			Result struct {
				statementDocument
				batchDocument
			}
		}
	}
}

type statementDocument struct {
	Cols []struct{ Name, Decltype string }
	Rows [][]valueDocument

	RowsAffected int64 `json:"affected_row_count"`
	LastInsertID int64 `json:"last_insert_rowid,string"`
}

type valueDocument struct {
	Type, Base64 string
	Value        json.RawMessage
}

func (t *Transaction) buildCall(statement Statement) (*streamCall, error) {
	script := newStreamScript(statement)
	request, err := encodeStreamRequest(statement, script)
	if err != nil {
		return nil, newError(ClassInvalid, "%w", err)
	}
	body, err := json.Marshal(object{"baton": t.baton, "requests": []any{request}})
	if err != nil {
		return nil, newError(ClassInvalid, "%w", err)
	}
	built := &streamCall{call: call{method: http.MethodPost, path: "/v3/pipeline", body: body}}
	built.readResponse = func(response *http.Response) (err error) {
		var document pipelineDocument
		if err := newDocumentReader(&document)(response); err != nil {
			return err
		}
		if len(document.Results) != 1 || document.Baton == "" {
			return errors.New("read response: expected one result and a baton")
		}
		received := &document.Results[0]
		result, failure := &received.Response.Result.statementDocument, received.Error
		if script != nil && failure == nil {
			if result, failure, built.isPartial, err = script.selectOutcome(&received.Response.Result.batchDocument); err != nil {
				return err
			}
		}
		if failure != nil {
			t.baton, built.wasAnswered = document.Baton, true
			return failure.convertToError()
		}
		built.result, err = result.convertToResult()
		t.baton, built.wasAnswered = document.Baton, err == nil
		return err
	}
	return built, nil
}

func encodeStreamRequest(statement Statement, script *streamScript) (object, error) {
	values, namedValues, err := encodeParameters(statement, encodeStreamValue)
	if script != nil {
		return object{"type": "batch", "batch": object{"steps": script.steps}}, err
	}
	var namedArguments []object
	for name, value := range namedValues {
		namedArguments = append(namedArguments, object{"name": name, "value": value})
	}
	return object{"type": "execute", "stmt": object{"sql": statement.SQL, "args": values, "named_args": namedArguments}}, err
}

// encodeStreamValue takes a result of normalizeValue.
func encodeStreamValue(normalized any) (any, error) {
	switch value := normalized.(type) {
	case bool:
		if value {
			return encodeStreamValue(int64(1))
		}
		return encodeStreamValue(int64(0))
	case int64:
		return object{"type": "integer", "value": strconv.FormatInt(value, 10)}, nil
	case float64:
		number, err := encodeReal(value)
		return object{"type": "float", "value": number}, err
	case string:
		if !utf8.ValidString(value) {
			return nil, errors.New("a string in a transaction must be valid UTF-8; pass a []byte to CAST(? AS TEXT)")
		}
		return object{"type": "text", "value": value}, nil
	case []byte:
		return object{"type": "blob", "base64": value}, nil
	default:
		return object{"type": "null"}, nil
	}
}

func (d *statementDocument) convertToResult() (Result, error) {
	result := Result{RowsAffected: d.RowsAffected, LastInsertID: d.LastInsertID}
	for _, column := range d.Cols {
		result.Columns, result.Types = append(result.Columns, column.Name), append(result.Types, strings.ToLower(column.Decltype))
	}
	for _, encodedRow := range d.Rows {
		row := make([]any, len(encodedRow))
		for index, encoded := range encodedRow {
			value, err := encoded.convertToValue()
			if err != nil {
				return Result{}, fmt.Errorf("read response: %w", err)
			}
			row[index] = value
		}
		result.Rows = append(result.Rows, row)
	}
	return result, nil
}

func (d *valueDocument) convertToValue() (any, error) {
	switch d.Type {
	case "null":
		return nil, nil
	case "blob":
		return base64.RawStdEncoding.DecodeString(d.Base64)
	case "float":
		return parseReal(string(d.Value))
	}
	var text string
	if err := json.Unmarshal(d.Value, &text); err != nil || d.Type == "text" {
		return text, err
	}
	return strconv.ParseInt(text, 10, 64)
}
