package query

import "quorate/internal/platform/codec"

// Record tags, one for each ResultWriter method. They are persisted and cannot change.
const (
	recordColumns = iota + 1
	recordRow
	recordOutcome
	// recordTypedColumns replaces recordColumns, and recordCompletion precedes recordOutcome, in a PostgreSQL database.
	recordTypedColumns
	recordCompletion
)

// Recorder is a ResultWriter that appends one record to Buffer for each call. Buffer may be cut
// between any two calls, and the parts replayed one after the other.
type Recorder struct {
	Buffer []byte
}

// BeginRows implements ResultWriter.
func (r *Recorder) BeginRows(columns []Column) error {
	if hasTypeOIDs(columns) {
		r.Buffer = appendColumnTypes(appendColumns(append(r.Buffer, recordTypedColumns), columns), columns)
	} else {
		r.Buffer = appendColumns(append(r.Buffer, recordColumns), columns)
	}
	return nil
}

// WriteRow implements ResultWriter.
func (r *Recorder) WriteRow(row []Value) error {
	r.Buffer = AppendValues(append(r.Buffer, recordRow), row)
	return nil
}

// commitFailureMarker encodes Outcome.IsCommitFailure as the row count, which no release uses after an error.
const commitFailureMarker = -1

// EndStatement implements ResultWriter.
func (r *Recorder) EndStatement(outcome Outcome) error {
	if outcome.Tag != "" || outcome.Effects != nil {
		r.Buffer = appendCompletion(append(r.Buffer, recordCompletion), &outcome)
	}
	if outcome.IsCommitFailure {
		outcome.RowsAffected = commitFailureMarker
	}
	r.Buffer = codec.AppendInt(append(r.Buffer, recordOutcome), outcome.RowsAffected)
	r.Buffer = codec.AppendInt(r.Buffer, outcome.LastInsertID)
	r.Buffer = AppendError(r.Buffer, outcome.Error)
	return nil
}

// Replay repeats on results the calls that a Recorder encoded in records.
func Replay(records []byte, results ResultWriter) error {
	reader := codec.NewReader(records)
	var row []Value
	var commandTag string
	var effects *Effects
	var err error
	for reader.Len() > 0 && err == nil {
		switch tag := reader.ReadUint(); tag {
		case recordCompletion:
			commandTag, effects = readCompletion(&reader)
		case recordColumns, recordTypedColumns:
			columns := readColumns(&reader)
			if tag == recordTypedColumns {
				readColumnTypes(&reader, columns)
			}
			if reader.Err() == nil {
				row = make([]Value, 0, len(columns))
				err = results.BeginRows(columns)
			}
		case recordRow:
			if row = ReadValues(&reader, row); reader.Err() == nil {
				err = results.WriteRow(row)
			}
		case recordOutcome:
			outcome := Outcome{RowsAffected: reader.ReadInt(), LastInsertID: reader.ReadInt(), Error: ReadError(&reader)}
			if outcome.Error != nil && outcome.RowsAffected == commitFailureMarker {
				outcome = Outcome{Error: outcome.Error, IsCommitFailure: true}
			}
			outcome.Tag, outcome.Effects, commandTag, effects = commandTag, effects, "", nil
			if reader.Err() == nil {
				err = results.EndStatement(outcome)
			}
		default:
			reader.Fail("unknown result record tag %d", tag)
		}
	}
	if err != nil {
		return err
	}
	return reader.Err()
}

// AppendDescription appends the encoding of description.
func AppendDescription(buffer []byte, description *Description) []byte {
	buffer = appendColumns(codec.AppendUint(buffer, description.SchemaVersion), description.Columns)
	if description.ReturnsRows || len(description.ParameterTypes) > 0 || hasTypeOIDs(description.Columns) {
		buffer = appendOIDs(appendColumnTypes(buffer, description.Columns), description.ParameterTypes)
		buffer = codec.AppendBool(buffer, description.ReturnsRows)
		for _, setting := range description.SessionDefaults {
			buffer = codec.AppendString(buffer, setting)
		}
	}
	return buffer
}

// ReadDescription decodes what AppendDescription appended, which must end the input of reader.
func ReadDescription(reader *codec.Reader) *Description {
	description := &Description{SchemaVersion: reader.ReadUint(), Columns: readColumns(reader)}
	if reader.Len() > 0 {
		readColumnTypes(reader, description.Columns)
		description.ParameterTypes, description.ReturnsRows = readOIDs(reader, nil), reader.ReadBool()
	}
	for reader.Len() > 0 && reader.Err() == nil {
		description.SessionDefaults = append(description.SessionDefaults, reader.ReadString())
	}
	return description
}

func appendColumns(buffer []byte, columns []Column) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(columns)))
	for _, column := range columns {
		buffer = codec.AppendString(buffer, column.Name)
		buffer = codec.AppendString(buffer, column.DeclaredType)
		buffer = codec.AppendString(buffer, column.Table)
	}
	return buffer
}

func readColumns(reader *codec.Reader) []Column {
	const initialCapacityLimit = 64
	count := reader.ReadCount()
	columns := make([]Column, 0, min(count, initialCapacityLimit))
	for len(columns) < count && reader.Err() == nil {
		columns = append(columns, Column{Name: reader.ReadString(), DeclaredType: reader.ReadString(), Table: reader.ReadString()})
	}
	return columns
}
