package httpapi

import (
	"bufio"
	"strconv"
	"time"

	"quorate/api"
	"quorate/internal/postgres/types"
	"quorate/internal/protocol/jsontext"
	"quorate/internal/query"
	"quorate/internal/query/change"
	"quorate/internal/service"
)

const heartbeatInterval = time.Second

var changeTypes = map[change.Kind]api.ChangeType{
	change.KindBegin: api.ChangeBegin, change.KindCommit: api.ChangeCommit, change.KindDefine: api.ChangeCreate, change.KindTruncate: api.ChangeTruncate,
	change.KindDrop: api.ChangeDrop, change.KindInsert: api.ChangeInsert, change.KindUpdate: api.ChangeUpdate, change.KindDelete: api.ChangeDelete,
	change.KindProgress: api.ChangeHeartbeat,
}

// changeEncoder writes the lines of one stream.
type changeEncoder struct {
	changes    service.Changes
	slot       change.Slot
	parameters urlParameters
	output     *bufio.Writer
	flushTime  time.Time
	line, text []byte
	formats    types.Context
}

func (e *changeEncoder) writeEvent(event *change.Event) (err error) {
	changeType := changeTypes[event.Kind]
	if event.Previous != nil {
		changeType = api.ChangeAlter
	}
	e.line = appendText(append(e.line[:0], '{'), "type", string(changeType))
	if event.Table != nil {
		e.line = appendText(appendText(e.line, "schema", event.Table.Schema), "table", event.Table.Name)
	}
	switch event.Kind {
	case change.KindProgress:
		return e.flushLines()
	case change.KindBegin, change.KindCommit:
		e.line = appendText(e.line, "position", e.changes.GetPosition(&e.slot, event.Index).String())
		if event.UnixMilliseconds != 0 {
			e.line = appendTime(appendKey(e.line, "time"), time.UnixMilli(event.UnixMilliseconds).UTC())
		} else {
			e.line = append(appendKey(e.line, "snapshot"), "true"...)
		}
	case change.KindDefine:
		err = e.appendDefinition(event)
	}
	if event.Old != nil && err == nil {
		err = e.appendRow("old", event.Table, event.Old)
	}
	if event.New != nil && err == nil {
		err = e.appendRow("new", event.Table, event.New)
	}
	if err == nil {
		_, err = e.output.Write(append(e.line, '}', '\n'))
	}
	return err
}

// flushLines sends the heartbeat in e.line only if nothing else has been sent for a while.
func (e *changeEncoder) flushLines() error {
	if e.output.Buffered() == 0 && time.Since(e.flushTime) >= heartbeatInterval {
		_, _ = e.output.Write(append(e.line, '}', '\n')) // Flush returns the error.
	}
	if e.output.Buffered() > 0 {
		e.flushTime = time.Now()
	}
	return e.output.Flush()
}

func (e *changeEncoder) appendDefinition(event *change.Event) error {
	if previous := event.Previous; previous != nil {
		e.line = appendText(appendText(e.line, "previous_schema", previous.Schema), "previous_table", previous.Name)
	}
	e.line = append(appendKey(e.line, "columns"), '[')
	for index := range event.Table.Columns {
		column := &event.Table.Columns[index]
		e.line = appendText(appendText(append(jsontext.AppendSeparator(e.line, index), '{'), "name", column.Name), "type", column.Type)
		e.line = strconv.AppendInt(appendKey(e.line, "number"), int64(column.Number), 10)
		if column.IsKey {
			e.line = append(appendKey(e.line, "key"), "true"...)
		}
		if fill := column.GetFill(); fill.Kind() != query.KindNull {
			e.line = appendKey(e.line, "fill")
			if err := e.appendValue(column, fill); err != nil {
				return err
			}
		}
		e.line = append(e.line, '}')
	}
	e.line = append(e.line, ']')
	return nil
}

func (e *changeEncoder) appendRow(key string, table *change.Table, values []query.Value) error {
	e.line = append(appendKey(e.line, key), '{')
	for index, value := range values {
		e.line = append(jsontext.AppendString(jsontext.AppendSeparator(e.line, index), table.Columns[index].Name), ':')
		if err := e.appendValue(&table.Columns[index], value); err != nil {
			return err
		}
	}
	e.line = append(e.line, '}')
	return nil
}

// appendValue writes the stored value in the database quorate, and what a query returns in a PostgreSQL database.
func (e *changeEncoder) appendValue(column *change.Column, value query.Value) (err error) {
	declaredType := ""
	if column.TypeOID != 0 {
		valueType := types.FindByOID(column.ValueTypeOID)
		if value, e.text, err = convertPostgresValue(&e.formats, e.text[:0], valueType, value); valueType == types.Bool {
			declaredType = types.Bool.SQLName
		}
	}
	e.line = appendValue(e.line, value, declaredType, &e.parameters)
	return err
}

func (e *changeEncoder) writeFailure(err error) {
	line := convertError(err, false).appendFields(appendText([]byte("{"), "type", string(api.ChangeError)), &urlParameters{})
	_, _ = e.output.Write(append(line, '}', '\n')) // The client may be gone.
	_ = e.output.Flush()
}
