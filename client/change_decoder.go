package client

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/go-faster/jx"

	"quorate/api"
)

// Change is one event of the change feed. docs/change-feed.md says which fields each type has.
type Change struct {
	Type api.ChangeType
	// Position, Time and IsSnapshot describe the batch, at its begin and its commit.
	Position   string
	Time       time.Time
	IsSnapshot bool
	// Schema is empty in the database quorate.
	Schema, Table, PreviousSchema, PreviousTable string
	Columns                                      []ChangeColumn
	// Old and New hold values like Result.Rows, by their columns' names.
	Old, New map[string]any
	// Line is the event as the node sent it, with its line break. It is valid only until the handler returns.
	Line []byte
}

// ChangeColumn is a column in the definition of a table.
type ChangeColumn struct {
	Name, Type string
	// Number identifies the column across a rename.
	Number int
	IsKey  bool
	// Fill is the value of the rows that are older than the column.
	Fill any
}

// changeDecoder reads the lines of one stream.
type changeDecoder struct {
	valueDecoder
	skipsValues bool
	line        []byte
}

// readChange returns the *Error of an error line.
func (d *changeDecoder) readChange(source *bufio.Reader) (*Change, error) {
	for d.line = d.line[:0]; ; {
		part, err := source.ReadSlice('\n')
		if d.line = append(d.line, part...); err == nil {
			break
		} else if !errors.Is(err, bufio.ErrBufferFull) {
			return nil, fmt.Errorf("read the change feed: %w", err)
		}
	}
	if d.Decoder == nil {
		d.Decoder = new(jx.Decoder)
	}
	d.ResetBytes(d.line)
	decoded := &Change{Line: d.line}
	if err := d.ObjBytes(func(_ *jx.Decoder, key []byte) error { return d.decodeField(decoded, key) }); err != nil {
		return nil, fmt.Errorf("read the change feed: %w", err)
	}
	if decoded.Type != api.ChangeError {
		return decoded, nil
	}
	var document struct {
		Error errorDocument `json:"error_v2"`
	}
	if err := json.Unmarshal(d.line, &document); err != nil {
		return nil, fmt.Errorf("read the change feed: %w", err)
	}
	return nil, document.Error.convertToError()
}

func (d *changeDecoder) decodeField(decoded *Change, key []byte) (err error) {
	var text string
	switch string(key) {
	case "type":
		text, err = d.Str()
		decoded.Type = api.ChangeType(text)
	case "position":
		decoded.Position, err = d.Str()
	case "time":
		if text, err = d.Str(); err == nil {
			decoded.Time, err = time.Parse(time.RFC3339Nano, text)
		}
	case "snapshot":
		decoded.IsSnapshot, err = d.Bool()
	case "schema":
		decoded.Schema, err = d.Str()
	case "table":
		decoded.Table, err = d.Str()
	case "previous_schema":
		decoded.PreviousSchema, err = d.Str()
	case "previous_table":
		decoded.PreviousTable, err = d.Str()
	case "columns":
		err = d.Arr(func(*jx.Decoder) error {
			decoded.Columns = append(decoded.Columns, ChangeColumn{})
			return d.decodeColumn(&decoded.Columns[len(decoded.Columns)-1])
		})
	case "old":
		decoded.Old, err = d.decodeRow()
	case "new":
		decoded.New, err = d.decodeRow()
	default:
		err = d.Skip()
	}
	return err
}

func (d *changeDecoder) decodeColumn(column *ChangeColumn) error {
	return d.ObjBytes(func(_ *jx.Decoder, key []byte) (err error) {
		switch name := string(key); {
		case name == "name":
			column.Name, err = d.Str()
		case name == "type":
			column.Type, err = d.Str()
		case name == "number":
			column.Number, err = d.Int()
		case name == "key":
			column.IsKey, err = d.Bool()
		case name == "fill" && !d.skipsValues:
			column.Fill, err = d.decodeValue()
		default:
			err = d.Skip()
		}
		return err
	})
}

func (d *changeDecoder) decodeRow() (map[string]any, error) {
	if d.skipsValues {
		return nil, d.Skip()
	}
	row := map[string]any{}
	return row, d.Obj(func(_ *jx.Decoder, name string) (err error) {
		row[name], err = d.decodeValue()
		return err
	})
}
