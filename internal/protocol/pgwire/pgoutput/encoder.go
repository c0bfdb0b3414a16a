// Package pgoutput encodes the change feed as the messages of PostgreSQL's logical replication. It sends only what protocol version 1
// has, which every later version includes: a batch is always complete, so it needs neither streaming nor two-phase messages.
package pgoutput

import (
	"encoding/binary"
	"slices"
	"time"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/query/change"
)

// firstNormalTransactionID follows the reserved IDs.
const firstNormalTransactionID = 3

// Encoder holds what one connection has been sent.
type Encoder struct {
	Formats  types.Context
	IsBinary bool

	buffer []byte
	// start is the offset of the open message in buffer.
	start     int
	described map[uint32]*change.Table
	// begin is the current batch. It is sent with its first change, if any.
	begin     change.Event
	hasBegun  bool
	truncated []uint32
}

func convertTime(unixMilliseconds int64) uint64 {
	return uint64(types.ConvertUnixMicroseconds(1000 * unixMilliseconds))
}

func (e *Encoder) appendUint32(value uint32) {
	e.buffer = binary.BigEndian.AppendUint32(e.buffer, value)
}

func (e *Encoder) appendUint64(values ...uint64) {
	for _, value := range values {
		e.buffer = binary.BigEndian.AppendUint64(e.buffer, value)
	}
}

func (e *Encoder) appendStrings(texts ...string) {
	for _, text := range texts {
		e.buffer = append(append(e.buffer, text...), 0)
	}
}

// openMessage starts a CopyData message with an XLogData message of the given kind.
func (e *Encoder) openMessage(kind byte, lsn uint64) {
	e.start, e.buffer = len(e.buffer), append(e.buffer, "d\x00\x00\x00\x00w"...)
	e.appendUint64(lsn, lsn, convertTime(time.Now().UnixMilli()))
	e.buffer = append(e.buffer, kind)
}

func (e *Encoder) closeMessage() {
	binary.BigEndian.PutUint32(e.buffer[e.start+1:], uint32(len(e.buffer)-e.start-1))
}

// AppendKeepalive appends the news that every batch up to index has been sent.
func (e *Encoder) AppendKeepalive(buffer []byte, index uint64, requestsReply bool) []byte {
	e.start, e.buffer = len(buffer), append(buffer, "d\x00\x00\x00\x00k"...)
	e.appendUint64(change.GetEndLSN(index), convertTime(time.Now().UnixMilli()))
	e.buffer = append(e.buffer, byte(types.NewBool(requestsReply).Integer()))
	e.closeMessage()
	return e.buffer
}

// AppendEvent appends the CopyData messages for event. Like PostgreSQL, it sends no definitions but those that precede a change.
func (e *Encoder) AppendEvent(buffer []byte, event *change.Event) (_ []byte, err error) {
	e.buffer = buffer
	if event.Kind != change.KindTruncate && event.Kind != change.KindProgress {
		e.appendTruncation()
	}
	switch event.Kind {
	case change.KindBegin:
		e.begin, e.hasBegun = *event, false
	case change.KindCommit:
		if e.hasBegun {
			e.openMessage('C', change.GetEndLSN(event.Index))
			e.buffer = append(e.buffer, 0)
			e.appendUint64(change.GetCommitLSN(event.Index), change.GetEndLSN(event.Index), convertTime(event.UnixMilliseconds))
			e.closeMessage()
		}
	case change.KindTruncate:
		e.prepareChange(event.Table)
		e.truncated = append(e.truncated, event.Table.OID)
	case change.KindInsert, change.KindUpdate, change.KindDelete:
		e.prepareChange(event.Table)
		err = e.appendRowChange(event)
	}
	return e.buffer, err
}

// prepareChange sends the start of the batch and the definition of table, unless the subscriber has them.
func (e *Encoder) prepareChange(table *change.Table) {
	lsn := change.GetCommitLSN(e.begin.Index)
	if !e.hasBegun {
		e.hasBegun = true
		e.openMessage('B', lsn)
		e.appendUint64(lsn, convertTime(e.begin.UnixMilliseconds))
		e.appendUint32(max(uint32(e.begin.Index), firstNormalTransactionID))
		e.closeMessage()
	}
	if e.described[table.OID] == table {
		return
	} else if e.described == nil {
		e.described = map[uint32]*change.Table{}
	}
	e.described[table.OID] = table
	columns := slices.DeleteFunc(slices.Clone(table.Columns), func(column change.Column) bool { return column.IsGenerated })
	for _, column := range columns {
		if column.TypeName != "" {
			e.openMessage('Y', lsn)
			e.appendUint32(column.TypeOID)
			e.appendStrings(column.TypeSchema, column.TypeName)
			e.closeMessage()
		}
	}
	e.openMessage('R', lsn)
	e.appendUint32(table.OID)
	e.appendStrings(table.Schema, table.Name)
	e.buffer = binary.BigEndian.AppendUint16(append(e.buffer, map[bool]byte{false: 'd', true: 'f'}[hasFullIdentity(table)]), uint16(len(columns)))
	for _, column := range columns {
		e.buffer = append(e.buffer, byte(types.NewBool(column.IsKey || hasFullIdentity(table)).Integer()))
		e.appendStrings(column.Name)
		e.appendUint32(column.TypeOID)
		e.appendUint32(uint32(column.Modifier))
	}
	e.closeMessage()
}

// hasFullIdentity also holds without a usable key. PostgreSQL would refuse to update such a table, but the feed always has the old row.
func hasFullIdentity(table *change.Table) bool {
	return table.HasFullIdentity || !table.HasKey() || slices.ContainsFunc(table.Columns, func(column change.Column) bool { return column.IsKey && column.IsGenerated })
}

func (e *Encoder) appendTruncation() {
	if len(e.truncated) == 0 {
		return
	}
	e.openMessage('T', change.GetCommitLSN(e.begin.Index))
	e.appendUint32(uint32(len(e.truncated)))
	e.buffer = append(e.buffer, 0)
	for _, oid := range e.truncated {
		e.appendUint32(oid)
	}
	e.closeMessage()
	e.truncated = e.truncated[:0]
}

func (e *Encoder) appendRowChange(event *change.Event) (err error) {
	e.openMessage("IUD"[event.Kind-change.KindInsert], change.GetCommitLSN(e.begin.Index))
	e.appendUint32(event.Table.OID)
	switch {
	case event.Old == nil:
	case hasFullIdentity(event.Table):
		err = e.appendTuple('O', event.Table, event.Old)
	case event.New == nil || changesKey(event):
		err = e.appendTuple('K', event.Table, event.Old)
	}
	if event.New != nil && err == nil {
		err = e.appendTuple('N', event.Table, event.New)
	}
	e.closeMessage()
	return err
}

func changesKey(update *change.Event) bool {
	for index := range update.Table.Columns {
		if update.Table.Columns[index].IsKey && !change.IsSameValue(update.Old[index], update.New[index]) {
			return true
		}
	}
	return false
}

// appendTuple sends only the key with the marker 'K'.
func (e *Encoder) appendTuple(marker byte, table *change.Table, values []query.Value) (err error) {
	e.buffer = append(e.buffer, marker, 0, 0)
	countOffset, count := len(e.buffer)-2, uint16(0)
	for index := 0; index < len(values) && err == nil; index++ {
		switch column := &table.Columns[index]; {
		case column.IsGenerated:
			continue
		case values[index].Kind() == query.KindNull || marker == 'K' && !column.IsKey:
			e.buffer = append(e.buffer, 'n')
		default:
			err = e.appendValue(column, values[index])
		}
		count++
	}
	if err == nil {
		binary.BigEndian.PutUint16(e.buffer[countOffset:], count)
	}
	return err
}

func (e *Encoder) appendValue(column *change.Column, value query.Value) (err error) {
	start, buffer, isBinary := len(e.buffer), append(e.buffer, "t\x00\x00\x00\x00"...), e.IsBinary
	if valueType := types.FindByOID(column.ValueTypeOID); valueType != nil && isBinary {
		buffer, err = valueType.AppendBinary(&e.Formats, buffer, value)
	} else if valueType != nil {
		buffer, err = valueType.AppendText(&e.Formats, buffer, value)
	} else if text, binaryFormat, hasBinaryFormat := query.SplitFormatted(value); isBinary && hasBinaryFormat {
		buffer = append(buffer, binaryFormat...)
	} else {
		buffer, isBinary = append(buffer, text...), false
	}
	if err != nil {
		return err
	} else if isBinary {
		buffer[start] = 'b'
	}
	binary.BigEndian.PutUint32(buffer[start+1:], uint32(len(buffer)-start-5))
	e.buffer = buffer
	return nil
}
