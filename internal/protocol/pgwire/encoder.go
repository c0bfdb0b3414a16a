package pgwire

import (
	"cmp"
	"encoding/binary"
	"math"

	"quorate/internal/platform/memory"
	"quorate/internal/postgres/types"
	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// resultEncoder turns the result of one statement into messages.
type resultEncoder struct {
	output     *output
	run        execution
	hasColumns bool
	rowCount   int64
	// typedFields serves a statement that is not translated, and translatedRows any other.
	typedFields []typedField
	translatedRows
	// formats holds the settings of the statement. rowMemory covers a large row until it is sent.
	formats   types.Context
	rowMemory memory.Reservation
	// reserveOutput is reserveRow, which would otherwise be allocated for each row.
	reserveOutput func(byteCount int) error
}

// reserveRow implements types.Context.ReserveOutput. A buffer that grows exists twice for a moment.
func (e *resultEncoder) reserveRow(byteCount int) error {
	const copyCount = 2
	if !e.rowMemory.RaiseTo(copyCount * int64(byteCount)) {
		return query.NewError(query.ClassOverloaded, "%v", memory.ErrExhausted)
	}
	return nil
}

// typedField is the encoding of one result column.
type typedField struct {
	valueType *types.Type
	isBinary  bool
	// isFormatted says that the values come from query.AppendFormatted.
	isFormatted bool
}

func (f typedField) appendValue(formats *types.Context, buffer []byte, value query.Value) ([]byte, error) {
	switch {
	case f.isFormatted:
	case f.isBinary:
		return f.valueType.AppendBinary(formats, buffer, value)
	default:
		return f.valueType.AppendText(formats, buffer, value)
	}
	text, binaryFormat, hasBinaryFormat := query.SplitFormatted(value)
	switch {
	case !f.isBinary:
		return append(buffer, text...), nil
	case hasBinaryFormat:
		return append(buffer, binaryFormat...), nil
	default:
		return nil, query.NewSQLError(sqlstate.UndefinedFunction, "no binary output function is available for the value %.64q", text)
	}
}

func (e *resultEncoder) startStatement(out *output, run *execution) {
	e.output, e.run, e.hasColumns, e.rowCount = out, *run, false, 0
}

// BeginRows implements clientsession.RowWriter.
func (e *resultEncoder) BeginRows(columns []query.Column) error {
	switch {
	case e.run.translation != nil:
		return e.beginTranslatedRows(columns)
	case e.run.copy != nil:
		e.output.buffer, e.hasColumns = e.run.appendCopyResponse(e.output.buffer, 'H'), true
		return nil
	case e.run.columnSignature != 0 && e.run.columnSignature != query.ComputeColumnSignature(columns):
		return query.NewColumnsChangedError()
	}
	if err := e.selectFormats(columns); err != nil {
		return err
	}
	if e.hasColumns = true; e.run.description != describeNothing {
		e.output.buffer = appendRowDescription(e.output.buffer, columns, e.run.resultFormats)
	}
	return nil
}

func (b *binding) checkResultFormats(columnCount int) error {
	if b.resultFormats.CanDescribe(columnCount) {
		return nil
	}
	return sqlstate.NewError(sqlstate.ProtocolViolation, "Bind message has %d result formats, but the query has %d columns",
		len(b.resultFormats)/2, columnCount)
}

func (e *resultEncoder) selectFormats(columns []query.Column) error {
	e.typedFields = e.typedFields[:0]
	for index := range columns {
		column := &columns[index]
		field := typedField{valueType: types.FindByOID(cmp.Or(column.ValueTypeOID, column.TypeOID)), isBinary: e.run.resultFormats.IsBinary(index)}
		if field.isFormatted = column.ValueTypeOID == query.FormattedValueOID; field.valueType == nil {
			return query.NewSQLError(sqlstate.FeatureNotSupported, "column %q of the type with OID %d has no output function", column.Name, column.TypeOID)
		}
		e.typedFields = append(e.typedFields, field)
	}
	return e.run.checkResultFormats(len(columns))
}

func appendRowDescription(buffer []byte, columns []query.Column, formats wire.Formats) []byte {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint16(wire.BeginMessage(buffer, 'T'), uint16(len(columns)))
	for index := range columns {
		column, length := &columns[index], int16(-1)
		if builtin := types.FindByOID(column.TypeOID); builtin != nil {
			length = builtin.Length
		}
		buffer = binary.BigEndian.AppendUint32(append(append(buffer, column.Name...), 0), column.TableOID)
		buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(buffer, uint16(column.AttributeNumber)), column.TypeOID)
		buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(buffer, uint16(length)), uint32(column.TypeModifier))
		if buffer = append(buffer, 0, 0); formats.IsBinary(index) {
			buffer[len(buffer)-1] = 1
		}
	}
	return wire.EndMessage(buffer, start)
}

// WriteRow implements clientsession.RowWriter.
func (e *resultEncoder) WriteRow(row []query.Value) error {
	if e.reserveOutput == nil {
		e.reserveOutput = e.reserveRow
	}
	e.formats.ReserveOutput = e.reserveOutput
	err := e.appendRow(row)
	if e.formats.ReserveOutput = nil; err == nil {
		err = e.output.flushIfFull()
	}
	e.rowMemory.Resize(0)
	return err
}

// appendRow appends one message, or nothing if it fails.
func (e *resultEncoder) appendRow(row []query.Value) (err error) {
	switch buffer := e.output.buffer; {
	case e.run.translation != nil:
		e.output.buffer, err = e.appendTranslatedRow(buffer, row)
	case e.run.copy != nil:
		e.output.buffer = wire.EndMessage(append(wire.BeginMessage(buffer, 'd'), row[0].Bytes()...), len(buffer))
	default:
		e.output.buffer, err = e.appendTypedRow(buffer, row)
	}
	e.rowCount++
	return err
}

func (e *resultEncoder) appendTypedRow(buffer []byte, row []query.Value) ([]byte, error) {
	start, formats := len(buffer), &e.formats
	formats.Settings = e.run.settings.GetFormats().Settings
	buffer = binary.BigEndian.AppendUint16(wire.BeginMessage(buffer, 'D'), uint16(len(e.typedFields)))
	for index, field := range e.typedFields {
		buffer = binary.BigEndian.AppendUint32(buffer, math.MaxUint32)
		if row[index].Kind() == query.KindNull {
			continue
		}
		extended, err := field.appendValue(formats, buffer, row[index])
		if err != nil {
			return buffer[:start], err
		}
		binary.BigEndian.PutUint32(extended[len(buffer)-4:], uint32(len(extended)-len(buffer)))
		buffer = extended
	}
	return wire.EndMessage(buffer, start), nil
}

func (e *resultEncoder) isAtRowLimit() bool {
	return e.run.rowLimit > 0 && e.rowCount >= e.run.rowLimit
}

func (e *resultEncoder) appendNotices(outcome query.Outcome) {
	if outcome.Effects == nil {
		return
	}
	for _, notice := range outcome.Effects.Notices {
		if e.run.settings.ReportsSeverity(notice.Severity) {
			e.output.buffer = wire.AppendNotice(e.output.buffer, notice)
		}
	}
}

// appendCompletion follows a statement that has not failed.
func (e *resultEncoder) appendCompletion(outcome query.Outcome) {
	if e.isAtRowLimit() {
		e.output.appendEncoded(wire.PortalSuspended)
		return
	}
	if !e.hasColumns && e.run.description == describeAlways {
		e.output.appendEncoded(wire.NoData)
	}
	tag, hasRowCount, rowCount := e.run.Tag, e.run.HasRowCount, e.rowCount
	if e.run.Postgres != nil && (e.run.Kind == command.KindSQL || e.run.Kind == command.KindCopyFrom) {
		if tag, hasRowCount = outcome.Tag, query.HasRowCount(outcome.Tag); tag == "INSERT" {
			tag = "INSERT 0"
		}
	}
	switch {
	case e.run.copy != nil:
		if rowCount = e.run.copy.earlierRowCount + outcome.RowsAffected; e.hasColumns {
			e.output.appendEncoded(wire.CopyDone)
		}
	case e.hasColumns:
	case e.run.translation == nil || !e.run.ChangesSchema || e.run.currentPlan.Analysis.ChangesRows:
		rowCount = outcome.RowsAffected // A skipped CREATE TABLE ... AS leaves SQLite's count unchanged.
	}
	e.output.buffer = wire.AppendCommandComplete(e.output.buffer, tag, hasRowCount, rowCount)
}
