package client

import (
	"encoding/json"
	"fmt"
	"io"
)

// responseDecoder reads a data response row by row, so that Request.HandleRow needs constant memory.
type responseDecoder struct {
	*json.Decoder
	request  *Request
	call     *call
	response Response
}

// decodeResponse returns at least one result, or an error.
func decodeResponse(body io.Reader, request *Request, call *call) (Response, error) {
	decoder := responseDecoder{Decoder: json.NewDecoder(body), request: request, call: call}
	decoder.UseNumber()
	var failure *Error
	err := decoder.decodeObject(func(key string) error {
		switch key {
		case "results":
			return decoder.decodeSequence('[', decoder.decodeResult)
		case "raft_index":
			return decoder.Decode(&decoder.response.Index)
		case "error_v2":
			return decoder.decodeError(&failure)
		default:
			return decoder.Decode(new(json.RawMessage))
		}
	})
	if err != nil {
		return Response{}, fmt.Errorf("read response: %w", err)
	}
	// The document is complete. Reading on to the end of the body only makes the connection reusable.
	_, _ = io.Copy(io.Discard, body)
	if failure != nil {
		return Response{}, failure
	}
	results := decoder.response.Results
	if len(results) != len(request.Statements) && (len(results) == 0 || results[len(results)-1].Error == nil) {
		return Response{}, fmt.Errorf("read response: %d results for %d statements", len(results), len(request.Statements))
	}
	return decoder.response, nil
}

func (d *responseDecoder) decodeResult() error {
	var result Result
	err := d.decodeObject(func(key string) error {
		switch key {
		case "columns":
			return d.Decode(&result.Columns)
		case "types":
			return d.Decode(&result.Types)
		case "values":
			return d.decodeSequence('[', func() error { return d.decodeRow(&result) })
		case "rows_affected":
			return d.Decode(&result.RowsAffected)
		case "last_insert_id":
			return d.Decode(&result.LastInsertID)
		case "error_v2":
			result.Rows = nil
			return d.decodeError(&result.Error)
		default:
			return d.Decode(new(json.RawMessage))
		}
	})
	d.response.Results = append(d.response.Results, result)
	return err
}

func (d *responseDecoder) decodeRow(result *Result) error {
	row := make([]any, 0, len(result.Columns))
	err := d.Decode(&row)
	for index := 0; index < len(row) && err == nil; index++ {
		row[index], err = decodeValue(row[index])
	}
	if err != nil {
		return err
	}
	if d.request.HandleRow == nil {
		result.Rows = append(result.Rows, row)
		return nil
	}
	d.call.isConsumed.Store(true)
	if err := d.request.HandleRow(len(d.response.Results), result.Columns, row); err != nil {
		if d.call.changesState {
			return newError(ClassOutcomeUnknown, "handle row: %w", err)
		}
		return newError(ClassCanceled, "handle row: %w", err)
	}
	return nil
}

func (d *responseDecoder) decodeError(destination **Error) error {
	var document errorDocument
	err := d.Decode(&document)
	*destination = document.convertToError()
	return err
}

func (d *responseDecoder) decodeObject(decodeField func(key string) error) error {
	return d.decodeSequence('{', func() error {
		key, err := d.Token()
		if err != nil {
			return err
		}
		return decodeField(key.(string)) // Token returns only strings in key position.
	})
}

// decodeSequence calls decodeElement for each element of the array or object that opening starts.
func (d *responseDecoder) decodeSequence(opening json.Delim, decodeElement func() error) error {
	token, err := d.Token()
	if err != nil {
		return err
	}
	if token != opening {
		return fmt.Errorf("found JSON token %v, expected %v", token, opening)
	}
	for d.More() {
		if err := decodeElement(); err != nil {
			return err
		}
	}
	_, err = d.Token()
	return err
}
