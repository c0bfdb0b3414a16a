// Package datatype maps the kinds of package types to PostgreSQL's type OIDs and binary formats.
package datatype

import (
	"slices"

	"quorate/internal/sql/types"
)

// OID identifies a PostgreSQL type.
type OID uint32

// Unspecified and Unknown leave the type of a parameter to the server.
const (
	Unspecified OID = 0
	Unknown     OID = 705
)

// The types of result columns and inferred parameters.
const (
	Bool        OID = 16
	Bytea       OID = 17
	Int8        OID = 20
	Text        OID = 25
	JSON        OID = 114
	Float8      OID = 701
	Date        OID = 1082
	Time        OID = 1083
	Timestamp   OID = 1114
	Timestamptz OID = 1184
	Interval    OID = 1186
	Numeric     OID = 1700
	UUID        OID = 2950
	JSONB       OID = 3802
)

// Further types that a client may declare for a parameter.
const (
	Name    OID = 19
	Int2    OID = 21
	Int4    OID = 23
	Float4  OID = 700
	Bpchar  OID = 1042
	Varchar OID = 1043
)

var oidsByKind = [types.KindCount]OID{
	types.Any: Unspecified, types.Boolean: Bool, types.Integer: Int8, types.Numeric: Numeric, types.Float: Float8, types.Text: Text,
	types.Bytea: Bytea, types.Date: Date, types.Timestamp: Timestamp, types.Timestamptz: Timestamptz, types.Time: Time,
	types.Interval: Interval, types.UUID: UUID, types.JSON: JSON, types.JSONB: JSONB,
}

// GetOID returns the type under which values of kind are announced. For Any that is text.
func GetOID(kind types.Kind) OID {
	if kind == types.Any {
		return Text
	}
	return oidsByKind[kind]
}

// GetKind returns the kind of a parameter of type o. A type that Quorate lacks is text.
func (o OID) GetKind() types.Kind {
	switch o {
	case Int2, Int4:
		return types.Integer
	case Float4:
		return types.Float
	case Unknown:
		return types.Any
	}
	if index := slices.Index(oidsByKind[:], o); index >= 0 {
		return types.Kind(index)
	}
	return types.Text
}

// Size returns pg_type.typlen: the length of a value in bytes, or -1 if that varies.
func (o OID) Size() int16 {
	switch o {
	case Bool:
		return 1
	case Int2:
		return 2
	case Date, Int4, Float4:
		return 4
	case Int8, Float8, Time, Timestamp, Timestamptz:
		return 8
	case Interval, UUID:
		return 16
	default:
		return -1
	}
}

// jsonbVersion precedes the text in the binary format of jsonb.
const jsonbVersion = 1
