package pgwire

import (
	"encoding/binary"
	"math"
	"slices"

	"quorate/internal/protocol/pgwire/datatype"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/translate"
	"quorate/internal/sql/types"
)

var errColumnsChanged = query.NewColumnsChangedError()

// field is the encoding of one result column.
type field struct {
	types.Type
	isBinary bool
	hasValue bool
	// oidOffset is the position of the OID in the output, or 0 if Type is final. It is valid only until
	// the output is flushed.
	oidOffset int
}

// translatedRows is the part of a resultEncoder for a translated statement.
//
// Where the RowDescription travels with the rows, the type of a column with dynamic typing stays
// open to correction by its values for as long as the RowDescription is in the output buffer.
type translatedRows struct {
	// flushCount is output.flushCount at the time of the RowDescription.
	flushCount uint64
	columns    []translate.Column
	fields     []field
}

func (e *resultEncoder) beginTranslatedRows(columns []query.Column) error {
	if e.run.ChangesSchema {
		// The internal checks of ALTER TABLE have result columns but no rows.
		return nil
	}
	if e.run.IsWrite {
		return e.beginColumns(e.run.currentPlan.GetReturningColumns(columns))
	}
	return e.beginColumns(e.run.currentPlan.GetColumns(columns))
}

// hasFinalColumns reports whether the client relies on the columns that it was told before.
func (run *execution) hasFinalColumns() bool {
	return run.isDescribed || run.hasColumns && run.description == describeNothing
}

// hasOutdatedColumns predicts from currentPlan whether beginColumns will fail.
func (run *execution) hasOutdatedColumns() bool {
	planned := run.currentPlan.Columns
	return len(planned) > 0 && !run.ChangesSchema &&
		(run.hasFinalColumns() && !slices.Equal(planned, run.columns) || !run.resultFormats.CanDescribe(len(planned)))
}

func (e *resultEncoder) beginColumns(columns []translate.Column) error {
	s := e.run.statement
	isFinal := e.run.hasFinalColumns()
	if !isFinal {
		s.setColumns(columns)
	} else if !slices.Equal(columns, s.columns) {
		return errColumnsChanged
	}
	if err := e.run.checkResultFormats(len(columns)); err != nil {
		return err
	}
	e.columns, e.fields, e.hasColumns = columns, e.fields[:0], true
	for index, columnType := range s.columnTypes {
		e.fields = append(e.fields, field{Type: columnType, isBinary: e.run.resultFormats.IsBinary(index)})
	}
	if e.run.description != describeNothing {
		e.appendTranslatedDescription(isFinal)
	}
	return nil
}

func appendType(buffer []byte, kind types.Kind) []byte {
	oid := datatype.GetOID(kind)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(oid))
	return binary.BigEndian.AppendUint16(buffer, uint16(oid.Size()))
}

func (e *resultEncoder) appendTranslatedDescription(isFinal bool) {
	buffer := binary.BigEndian.AppendUint16(wire.BeginMessage(e.output.buffer, 'T'), uint16(len(e.fields)))
	for index := range e.fields {
		target := &e.fields[index]
		// The NUL of the name is followed by a table OID and a column number, both 0.
		buffer = append(append(buffer, e.columns[index].Name...), 0, 0, 0, 0, 0, 0, 0)
		if !isFinal {
			target.oidOffset = len(buffer)
		}
		// The type is followed by the type modifier -1 and the format.
		buffer = append(appendType(buffer, target.Kind), 0xff, 0xff, 0xff, 0xff, 0, 0)
		if target.isBinary {
			buffer[len(buffer)-1] = 1
		}
	}
	e.output.buffer, e.flushCount = wire.EndMessage(buffer, len(e.output.buffer)), e.output.flushCount
}

// appendTranslatedRow appends a DataRow, or nothing if it fails. Unless all types are final, buffer must be
// the output buffer.
func (e *resultEncoder) appendTranslatedRow(buffer []byte, row []query.Value) ([]byte, error) {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint16(wire.BeginMessage(buffer, 'D'), uint16(len(row)))
	for index := range row {
		buffer = binary.BigEndian.AppendUint32(buffer, math.MaxUint32)
		if row[index].Kind() == query.KindNull {
			continue
		}
		target, valueStart := &e.fields[index], len(buffer)
		if target.Kind == types.Any && !target.hasValue {
			e.correctType(buffer, index, row[index].Kind())
		}
		extended, fits := datatype.AppendValue(buffer, row[index], target.Type, target.isBinary)
		if !fits {
			e.correctType(buffer, index, row[index].Kind())
			if extended, fits = datatype.AppendValue(buffer, row[index], target.Type, target.isBinary); !fits {
				return buffer[:start], e.newMismatchError(index, row[index])
			}
		}
		buffer, target.hasValue = extended, true
		binary.BigEndian.PutUint32(buffer[valueStart-4:], uint32(len(buffer)-valueStart))
	}
	return wire.EndMessage(buffer, start), nil
}

// correctType changes the type of a column, if still possible, to one that holds a value of the
// given kind and under which the values that are already encoded keep their meaning.
func (e *resultEncoder) correctType(buffer []byte, index int, kind query.Kind) {
	target := &e.fields[index]
	if target.oidOffset == 0 || e.flushCount != e.output.flushCount {
		return
	}
	switch storageKind := types.GetStorageKind(kind); {
	case !e.columns[index].IsDynamic, target.hasValue && (target.isBinary || !target.Kind.IsNumber() && target.Kind != types.Text):
		return
	case !target.hasValue && storageKind != types.Text:
		target.Kind = storageKind
	case target.Kind.IsNumber() && storageKind.IsNumber():
		target.Kind = types.Numeric
	default:
		target.Kind = types.Any
	}
	e.run.columnTypes[index] = target.Type
	appendType(buffer[:target.oidOffset], target.Kind)
}

// finalizeTypes ends the correction of types.
func (e *resultEncoder) finalizeTypes() {
	for index := range e.fields {
		e.fields[index].oidOffset = 0
	}
}

func (e *resultEncoder) newMismatchError(index int, value query.Value) error {
	name := e.columns[index].Name
	if value.Kind() == query.KindText && !types.IsValidText(value.Bytes()) {
		return sqlstate.NewError(sqlstate.CharacterNotInRepertoire, "column %.64q holds text with NUL or invalid UTF-8", name).
			WithHint("Select it with CAST(value AS BLOB).")
	}
	return sqlstate.NewError(sqlstate.DatatypeMismatch,
		"column %.64q has type %s, but holds a value of storage class %s that does not fit it",
		name, e.fields[index].Kind, value.Kind()).WithHint("Inspect it with quote(value), and correct it with UPDATE.")
}
