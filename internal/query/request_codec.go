package query

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"quorate/internal/platform/codec"
)

// The encodings in this package carry no version of their own: the log command and the peer
// handshake that enclose them are versioned.

// AppendValue appends the kind of value and its content.
func AppendValue(buffer []byte, value Value) []byte {
	buffer = append(buffer, byte(value.kind))
	switch value.kind {
	case KindInteger:
		return codec.AppendInt(buffer, value.Integer())
	case KindReal:
		return binary.LittleEndian.AppendUint64(buffer, value.number)
	case KindText, KindBlob:
		return codec.AppendBytes(buffer, value.Bytes())
	default:
		return buffer
	}
}

// ReadValue decodes what AppendValue appended. The value aliases the input of reader.
func ReadValue(reader *codec.Reader) Value {
	switch kind := reader.ReadUint(); kind {
	case uint64(KindNull):
	case uint64(KindInteger):
		return NewInteger(reader.ReadInt())
	case uint64(KindReal):
		if bits := reader.ReadFixed(8); bits != nil {
			return Value{kind: KindReal, number: binary.LittleEndian.Uint64(bits)}
		}
	case uint64(KindText), uint64(KindBlob):
		return Value{kind: Kind(kind), content: codec.AliasString(reader.ReadBytes())}
	default:
		reader.Fail("unknown value kind %d", kind)
	}
	return Value{}
}

// AppendValues appends the number of values and each value.
func AppendValues(buffer []byte, values []Value) []byte {
	return AppendRow(codec.AppendUint(buffer, uint64(len(values))), values)
}

// AppendRow is AppendValues without the number of values.
func AppendRow(buffer []byte, values []Value) []byte {
	for _, value := range values {
		buffer = AppendValue(buffer, value)
	}
	return buffer
}

// ReadValues is the inverse of AppendValues. It reuses the capacity of values.
func ReadValues(reader *codec.Reader, values []Value) []Value {
	values = values[:0]
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		values = append(values, ReadValue(reader))
	}
	return values
}

func readAliasedString(reader *codec.Reader) string { return codec.AliasString(reader.ReadBytes()) }

// RemoveTranslations returns statements as they identify a request. It does not modify its argument.
func RemoveTranslations(statements []Statement) []Statement {
	if !slices.ContainsFunc(statements, func(statement Statement) bool {
		return statement.Precondition != "" || statement.Source != "" || statement.HasOptions() || statement.IsPostgres() || statement.Load.Action != LoadNone
	}) {
		return statements
	}
	statements = slices.Clone(statements)
	for index, statement := range statements {
		statements[index] = Statement{SQL: cmp.Or(statement.Source, statement.SQL), DeniesSchemaChange: statement.DeniesSchemaChange}
		if statement.IsPostgres() {
			statements[index].Settings = statement.Settings.getIdentity()
		}
		if !statement.HasExtractedLiterals {
			statements[index].Parameters, statements[index].Names = statement.Parameters, statement.Names
		}
		if names, isAmbiguous := removePrefixes(statements[index].Names); !isAmbiguous {
			statements[index].Names = names
		}
	}
	return statements
}

// AppendStatement appends the encoding of statement. Load, the fields of a PostgreSQL database, the options, Source,
// Precondition and DeniesSchemaChange each start with an impossible name count before the real one, so a release that
// does not know them refuses the statement.
func AppendStatement(buffer []byte, statement *Statement) []byte {
	buffer = codec.AppendString(buffer, statement.SQL)
	buffer = AppendValues(buffer, statement.Parameters)
	if load := &statement.Load; load.Action != LoadNone {
		buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(len(statement.Parameters))+6), uint64(load.Action))
		buffer = codec.AppendBytes(codec.AppendUint(buffer, load.ID), load.Payload)
	}
	if statement.IsPostgres() {
		buffer = appendPostgresFields(codec.AppendUint(buffer, uint64(len(statement.Parameters))+5), statement)
	}
	if statement.HasOptions() {
		buffer = appendOptions(codec.AppendUint(buffer, uint64(len(statement.Parameters))+4), statement)
	}
	if statement.Source != "" {
		buffer = codec.AppendString(codec.AppendUint(buffer, uint64(len(statement.Parameters))+3), statement.Source)
		buffer = codec.AppendBool(buffer, statement.HasExtractedLiterals)
	}
	if statement.Precondition != "" {
		buffer = codec.AppendString(codec.AppendUint(buffer, uint64(len(statement.Parameters))+2), statement.Precondition)
	}
	if statement.DeniesSchemaChange {
		buffer = codec.AppendUint(buffer, uint64(len(statement.Parameters))+1)
	}
	buffer = codec.AppendUint(buffer, uint64(len(statement.Names)))
	for _, name := range statement.Names {
		buffer = codec.AppendString(buffer, name)
	}
	return buffer
}

// ReadStatement decodes into statement and reuses its slices. The strings and values alias the
// input of reader, so clone any that outlives the input, such as a cache key.
func ReadStatement(reader *codec.Reader, statement *Statement) {
	statement.SQL = readAliasedString(reader)
	statement.Parameters = ReadValues(reader, statement.Parameters)
	statement.Names = statement.Names[:0]
	nameCount := reader.ReadUint()
	statement.Source, statement.HasExtractedLiterals, statement.Precondition = "", false, ""
	statement.EnforcesTypes, statement.HasCounters, statement.Counters, statement.Analysis = false, false, Counters{}, Analysis{}
	statement.LockTimeout = 0
	statement.Settings, statement.ParameterTypes, statement.SessionID, statement.Sequences = nil, statement.ParameterTypes[:0], 0, nil
	statement.TransactionTime, statement.StatementTime, statement.ColumnSignature = 0, 0, 0
	if statement.Load = (Load{}); nameCount == uint64(len(statement.Parameters))+6 {
		statement.Load = Load{Action: LoadAction(reader.ReadUint()), ID: reader.ReadUint(), Payload: reader.ReadBytes()}
		nameCount = reader.ReadUint()
	}
	if nameCount == uint64(len(statement.Parameters))+5 {
		readPostgresFields(reader, statement)
		nameCount = reader.ReadUint()
	}
	if nameCount == uint64(len(statement.Parameters))+4 {
		readOptions(reader, statement)
		nameCount = reader.ReadUint()
	}
	if nameCount == uint64(len(statement.Parameters))+3 {
		statement.Source, statement.HasExtractedLiterals = readAliasedString(reader), reader.ReadBool()
		nameCount = reader.ReadUint()
	}
	if nameCount == uint64(len(statement.Parameters))+2 {
		statement.Precondition = readAliasedString(reader)
		nameCount = reader.ReadUint()
	}
	statement.DeniesSchemaChange = nameCount == uint64(len(statement.Parameters))+1
	if statement.DeniesSchemaChange {
		nameCount = reader.ReadUint()
	}
	if nameCount != 0 && nameCount != uint64(len(statement.Parameters)) {
		reader.Fail("%d names for %d parameters", nameCount, len(statement.Parameters))
		return
	}
	for range nameCount {
		statement.Names = append(statement.Names, readAliasedString(reader))
	}
}

func appendOptions(buffer []byte, statement *Statement) []byte {
	buffer = codec.AppendInt(buffer, int64(statement.LockTimeout))
	buffer = codec.AppendBool(codec.AppendBool(buffer, statement.EnforcesTypes), statement.HasCounters)
	if !statement.HasCounters {
		return buffer
	}
	return codec.AppendInt(codec.AppendInt(buffer, statement.Counters.LastInsertID), statement.Counters.ChangeCount)
}

func readOptions(reader *codec.Reader, statement *Statement) {
	statement.LockTimeout = time.Duration(reader.ReadInt())
	statement.EnforcesTypes, statement.HasCounters = reader.ReadBool(), reader.ReadBool()
	if statement.HasCounters {
		statement.Counters = Counters{LastInsertID: reader.ReadInt(), ChangeCount: reader.ReadInt()}
	}
}

// AppendRequest appends the encoding of request. The fields after the statements are omitted if all are zero.
func AppendRequest(buffer []byte, request *Request) []byte {
	buffer = codec.AppendString(buffer, request.IdempotencyKey)
	buffer = codec.AppendInt(buffer, int64(request.StatementTimeout))
	buffer = codec.AppendBool(buffer, request.Atomic)
	buffer = codec.AppendUint(buffer, uint64(len(request.Statements)))
	for index := range request.Statements {
		buffer = AppendStatement(buffer, &request.Statements[index])
	}
	if request.RetrySinceIndex > 0 || request.BlockingTimeout != 0 || request.Batched || request.SchemaVersion > 0 {
		buffer = codec.AppendInt(codec.AppendUint(buffer, request.RetrySinceIndex), int64(request.BlockingTimeout))
		buffer = codec.AppendUint(codec.AppendBool(buffer, request.Batched), request.SchemaVersion)
	}
	return buffer
}

// DecodeRequest decodes data into request and reuses its slices. The strings and values alias data.
func DecodeRequest(data []byte, request *Request) error {
	reader := codec.NewReader(data)
	request.IdempotencyKey = readAliasedString(&reader)
	request.StatementTimeout = time.Duration(reader.ReadInt())
	request.Atomic = reader.ReadBool()
	statements := request.Statements[:0]
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		if len(statements) < cap(statements) {
			statements = statements[:len(statements)+1]
		} else {
			statements = append(statements, Statement{})
		}
		ReadStatement(&reader, &statements[len(statements)-1])
	}
	request.Statements = statements
	request.RetrySinceIndex, request.BlockingTimeout, request.Batched, request.SchemaVersion = 0, 0, false, 0
	if reader.Len() > 0 {
		request.RetrySinceIndex, request.BlockingTimeout = reader.ReadUint(), time.Duration(reader.ReadInt())
		request.Batched, request.SchemaVersion = reader.ReadBool(), reader.ReadUint()
	}
	return reader.Finish()
}
