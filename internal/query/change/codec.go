package change

import (
	"encoding/json"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
)

// kindDictionary adds a Table to the dictionary of a stream. Events refer to it by its number, from 1.
const kindDictionary = 0

// Encoder writes one stream of the events that have a table. The zero value starts a stream.
type Encoder struct {
	numbers map[*Table]uint64
	// numbersByText recognizes equal definitions at different addresses.
	numbersByText map[string]uint64
}

// AppendEvent appends event without its index and time.
func (e *Encoder) AppendEvent(buffer []byte, event *Event) []byte {
	buffer, number := e.registerTable(buffer, event.Table)
	buffer, previousNumber := e.registerTable(buffer, event.Previous)
	buffer = codec.AppendUint(append(buffer, byte(event.Kind)), number)
	if event.Kind == KindDefine {
		buffer = codec.AppendUint(buffer, previousNumber)
	}
	return query.AppendRow(query.AppendRow(buffer, event.Old), event.New)
}

func (e *Encoder) registerTable(buffer []byte, table *Table) (_ []byte, number uint64) {
	if number = e.numbers[table]; number != 0 || table == nil {
		return buffer, number
	}
	if e.numbers == nil {
		e.numbers, e.numbersByText = map[*Table]uint64{}, map[string]uint64{}
	}
	text, _ := json.Marshal(table) // A Table has no value that can fail.
	if number = e.numbersByText[string(text)]; number == 0 {
		number = uint64(len(e.numbersByText) + 1)
		e.numbersByText[string(text)], buffer = number, codec.AppendBytes(append(buffer, kindDictionary), text)
	}
	e.numbers[table] = number
	return buffer, number
}

// Decoder reads what one Encoder wrote. The zero value starts a stream.
type Decoder struct {
	tables               []*Table
	oldValues, newValues []query.Value
}

// DecodeEvents passes the events in encoded to handle, with the index and the time that event has.
func (d *Decoder) DecodeEvents(encoded []byte, event *Event, handle Handler) error {
	reader := codec.NewReader(encoded)
	for reader.Len() > 0 && reader.Err() == nil {
		if event.Kind = Kind(reader.ReadUint()); event.Kind == kindDictionary {
			table := new(Table)
			if err := json.Unmarshal(reader.ReadBytes(), table); err != nil {
				reader.Fail("table definition: %v", err)
			}
			d.tables = append(d.tables, table)
			continue
		}
		if d.readEvent(&reader, event); reader.Err() != nil {
			break
		}
		if err := handle(event); err != nil {
			return err
		}
	}
	return reader.Err()
}

func (d *Decoder) readEvent(reader *codec.Reader, event *Event) {
	event.Table, event.Previous, event.Old, event.New = d.readTable(reader), nil, nil, nil
	if event.Table == nil || event.Kind < KindDefine || event.Kind > KindDelete {
		reader.Fail("event of kind %d, or without a table", event.Kind)
		return
	}
	if event.Kind == KindDefine {
		event.Previous = d.readTable(reader)
	}
	if event.Kind == KindUpdate || event.Kind == KindDelete {
		d.oldValues = readRow(reader, d.oldValues[:0], event.Table)
		event.Old = d.oldValues
	}
	if event.Kind == KindUpdate || event.Kind == KindInsert {
		d.newValues = readRow(reader, d.newValues[:0], event.Table)
		event.New = d.newValues
	}
}

func (d *Decoder) readTable(reader *codec.Reader) *Table {
	number := reader.ReadUint()
	if number > uint64(len(d.tables)) {
		reader.Fail("table %d of %d", number, len(d.tables))
	} else if number > 0 {
		return d.tables[number-1]
	}
	return nil
}

func readRow(reader *codec.Reader, values []query.Value, table *Table) []query.Value {
	for range table.Columns {
		values = append(values, query.ReadValue(reader))
	}
	return values
}

// GetFill returns the value of the rows that are older than c.
func (c *Column) GetFill() query.Value {
	if len(c.EncodedFill) == 0 {
		return query.Value{}
	}
	reader := codec.NewReader(c.EncodedFill)
	return query.ReadValue(&reader)
}
