package client

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/go-faster/jx"
)

// responseDecoder reads a data response row by row, so that Request.HandleRow needs constant memory.
type responseDecoder struct {
	*valueDecoder
	request  *Request
	call     *call
	response Response
}

// decodeResponse returns at least one result, or an error.
func decodeResponse(body io.Reader, request *Request, call *call) (Response, error) {
	decoder := responseDecoder{valueDecoder: decoderPool.Get().(*valueDecoder), request: request, call: call}
	defer decoderPool.Put(decoder.valueDecoder)
	decoder.Reset(body)
	var failure *Error
	err := decoder.ObjBytes(func(_ *jx.Decoder, key []byte) (err error) {
		switch string(key) {
		case "results":
			err = decoder.Arr(func(*jx.Decoder) error { return decoder.decodeResult() })
		case "raft_index":
			decoder.response.Index, err = decoder.UInt64()
		case "error_v2":
			failure, err = decoder.decodeError()
		default:
			err = decoder.Skip()
		}
		return err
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
	err := d.ObjBytes(func(_ *jx.Decoder, key []byte) (err error) {
		switch string(key) {
		case "columns":
			result.Columns, err = decodeArray(d.Decoder, nil, d.Str)
		case "types", "known_types":
			result.Types, err = decodeArray(d.Decoder, nil, d.Str)
		case "values":
			if d.request.HandleTypes != nil {
				d.request.HandleTypes(result.Types)
			}
			err = d.Arr(func(*jx.Decoder) error { return d.decodeRow(&result) })
		case "rows_affected":
			result.RowsAffected, err = d.Int64()
		case "last_insert_id":
			result.LastInsertID, err = d.Int64()
		case "error_v2":
			result.Rows = nil
			result.Error, err = d.decodeError()
		default:
			err = d.Skip()
		}
		return err
	})
	d.response.Results = append(d.response.Results, result)
	return err
}

func (d *responseDecoder) decodeRow(result *Result) error {
	row, err := decodeArray(d.Decoder, make([]any, 0, len(result.Columns)), d.decodeValue)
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

func (d *responseDecoder) decodeError() (*Error, error) {
	encoded, err := d.Raw()
	if err != nil {
		return nil, err
	}
	var document errorDocument
	err = json.Unmarshal(encoded, &document)
	return document.convertToError(), err
}

// decodeArray appends the elements of a JSON array to elements.
func decodeArray[T any](decoder *jx.Decoder, elements []T, decodeElement func() (T, error)) ([]T, error) {
	err := decoder.Arr(func(*jx.Decoder) error {
		element, err := decodeElement()
		elements = append(elements, element)
		return err
	})
	return elements, err
}
