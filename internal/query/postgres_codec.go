package query

import (
	"slices"

	"quorate/internal/platform/codec"
)

// This file encodes the fields that only a PostgreSQL database uses. They need cluster version 6, and are absent
// from the statements and results of DefaultDatabase.

func appendPostgresFields(buffer []byte, statement *Statement) []byte {
	buffer = appendOIDs(codec.AppendString(buffer, statement.Settings.encoded), statement.ParameterTypes)
	buffer = appendSequenceValues(codec.AppendUint(buffer, statement.SessionID), statement.Sequences)
	buffer = codec.AppendInt(codec.AppendInt(buffer, statement.TransactionTime), statement.StatementTime)
	buffer = appendLockAnswers(codec.AppendUint(buffer, statement.ColumnSignature), statement.LockAnswers)
	var bits uint64
	for index, flag := range listAnalysisFlags(&statement.Analysis) {
		if *flag {
			bits |= 1 << index
		}
	}
	return codec.AppendUint(codec.AppendUint(buffer, bits), uint64(statement.Analysis.Verb))
}

// listAnalysisFlags returns the flags that package scan sets. They travel so that no node classifies the text again.
func listAnalysisFlags(a *Analysis) [5]*bool {
	return [...]*bool{&a.IsKnown, &a.MayWrite, &a.InsertsRows, &a.ChangesRows, &a.ChangesSchema}
}

func readPostgresFields(reader *codec.Reader, statement *Statement) {
	statement.Settings = readSettings(reader)
	statement.ParameterTypes = readOIDs(reader, statement.ParameterTypes)
	statement.SessionID = reader.ReadUint()
	statement.Sequences = readSequenceValues(reader)
	statement.TransactionTime, statement.StatementTime, statement.ColumnSignature = reader.ReadInt(), reader.ReadInt(), reader.ReadUint()
	statement.LockAnswers = readLockAnswers(reader)
	bits := reader.ReadUint()
	for index, flag := range listAnalysisFlags(&statement.Analysis) {
		*flag = bits&(1<<index) != 0
	}
	statement.Analysis.Verb = Verb(reader.ReadUint())
}

func appendOIDs(buffer []byte, oids []uint32) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(oids)))
	for _, oid := range oids {
		buffer = codec.AppendUint(buffer, uint64(oid))
	}
	return buffer
}

// readOIDs appends to oids.
func readOIDs(reader *codec.Reader, oids []uint32) []uint32 {
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		oids = append(oids, uint32(reader.ReadUint()))
	}
	return oids
}

func appendSequenceValues(buffer []byte, values []SequenceValue) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(values)))
	for _, value := range values {
		buffer = codec.AppendInt(codec.AppendUint(buffer, uint64(value.SequenceOID)), value.Value)
	}
	return buffer
}

func readSequenceValues(reader *codec.Reader) (values []SequenceValue) {
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		values = append(values, SequenceValue{SequenceOID: uint32(reader.ReadUint()), Value: reader.ReadInt()})
	}
	return values
}

func hasTypeOIDs(columns []Column) bool { return len(columns) > 0 && columns[0].TypeOID != 0 }

// appendColumnTypes follows appendColumns.
func appendColumnTypes(buffer []byte, columns []Column) []byte {
	for index := range columns {
		column := &columns[index]
		buffer = codec.AppendInt(codec.AppendUint(buffer, uint64(column.TypeOID)), int64(column.TypeModifier))
		buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(column.ValueTypeOID)), uint64(column.TableOID))
		buffer = codec.AppendInt(buffer, int64(column.AttributeNumber))
	}
	return buffer
}

func readColumnTypes(reader *codec.Reader, columns []Column) {
	for index := range columns {
		column := &columns[index]
		column.TypeOID, column.TypeModifier = uint32(reader.ReadUint()), int32(reader.ReadInt())
		column.ValueTypeOID, column.TableOID = uint32(reader.ReadUint()), uint32(reader.ReadUint())
		column.AttributeNumber = int16(reader.ReadInt())
	}
}

// rowCountTags holds the command tags that a row count follows.
var rowCountTags = [...]string{"SELECT", "INSERT", "UPDATE", "DELETE", "MERGE", "COPY", "FETCH", "MOVE"}

// HasRowCount reports whether PostgreSQL's completion message has a row count after tag, an Outcome.Tag.
func HasRowCount(tag string) bool { return slices.Contains(rowCountTags[:], tag) }

func appendCompletion(buffer []byte, outcome *Outcome) []byte {
	effects := outcome.Effects
	if buffer = codec.AppendBool(codec.AppendString(buffer, outcome.Tag), effects != nil); effects == nil {
		return buffer
	}
	buffer = codec.AppendUint(buffer, uint64(len(effects.Notices)))
	for _, notice := range effects.Notices {
		for _, field := range [...]string{notice.Severity, notice.Code, notice.Message, notice.Detail, notice.Hint} {
			buffer = codec.AppendString(buffer, field)
		}
	}
	buffer = codec.AppendUint(buffer, uint64(len(effects.SettingChanges)))
	for _, change := range effects.SettingChanges {
		buffer = codec.AppendString(codec.AppendString(buffer, change.Name), change.Value)
		buffer = codec.AppendBool(codec.AppendBool(buffer, change.IsLocal), change.IsReset)
	}
	return appendLockEffects(appendSequenceValues(buffer, effects.Sequences), effects)
}

func readCompletion(reader *codec.Reader) (tag string, effects *Effects) {
	encodedTag := reader.ReadBytes()
	if index := slices.Index(rowCountTags[:], codec.AliasString(encodedTag)); index >= 0 {
		tag = rowCountTags[index]
	} else {
		tag = string(encodedTag)
	}
	if !reader.ReadBool() {
		return tag, nil
	}
	effects = &Effects{}
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		effects.Notices = append(effects.Notices, Notice{
			Severity: reader.ReadString(), Code: reader.ReadString(), Message: reader.ReadString(), Detail: reader.ReadString(), Hint: reader.ReadString(),
		})
	}
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		effects.SettingChanges = append(effects.SettingChanges, SettingChange{
			Name: reader.ReadString(), Value: reader.ReadString(), IsLocal: reader.ReadBool(), IsReset: reader.ReadBool(),
		})
	}
	effects.Sequences = readSequenceValues(reader)
	readLockEffects(reader, effects)
	return tag, effects
}
