// Package datatype converts between SQLite values and PostgreSQL's text and binary formats.
package datatype

import (
	"fmt"
	"strings"

	"quorate/internal/sql/query"
)

// OID identifies a PostgreSQL type.
type OID uint32

// Unspecified means that no type is known.
const Unspecified OID = 0

// Unknown is the type of a value extracted from JSON, which may be text or a number. SQLite converts
// neither side of a comparison with such a value, so a parameter of this type is refused if its
// text could stand for either. Clients are told that it is text.
const Unknown OID = 705

// The types of result columns and inferred parameters.
const (
	Bool        OID = 16
	Bytea       OID = 17
	Int8        OID = 20
	Text        OID = 25
	JSON        OID = 114
	Float8      OID = 701
	Date        OID = 1082
	Timestamp   OID = 1114
	Timestamptz OID = 1184
	Numeric     OID = 1700
)

// Further types that a client may declare for a parameter.
const (
	Name    OID = 19
	Int2    OID = 21
	Int4    OID = 23
	Float4  OID = 700
	Bpchar  OID = 1042
	Varchar OID = 1043
	Time    OID = 1083
	UUID    OID = 2950
	JSONB   OID = 3802
)

var typeNames = map[OID]string{
	Unspecified: "text", Bool: "boolean", Bytea: "bytea", Int8: "bigint", Text: "text", JSON: "json",
	Float8: "double precision", Date: "date", Timestamp: "timestamp", Timestamptz: "timestamp with time zone",
	Numeric: "numeric", Int2: "smallint", Int4: "integer", Float4: "real", Time: "time", UUID: "uuid",
}

// String returns PostgreSQL's name of the type.
func (o OID) String() string {
	if name, found := typeNames[o]; found {
		return name
	}
	return fmt.Sprintf("OID %d", uint32(o))
}

// Size returns pg_type.typlen of a result type: its length in bytes, or -1 if that varies.
func (o OID) Size() int16 {
	switch o {
	case Bool:
		return 1
	case Date:
		return 4
	case Int8, Float8, Timestamp, Timestamptz:
		return 8
	default:
		return -1
	}
}

// IsNumber reports whether o is one of the three numeric result types.
func (o OID) IsNumber() bool { return o == Int8 || o == Float8 || o == Numeric }

// GetResultType returns the result type that holds the values of the parameter type o.
func (o OID) GetResultType() OID {
	switch o {
	case Int2, Int4:
		return Int8
	case Float4:
		return Float8
	case JSONB:
		return JSON
	case Unspecified, Bool, Bytea, Int8, JSON, Float8, Date, Timestamp, Timestamptz, Numeric:
		return o
	default:
		return Text
	}
}

// declaredTypeRules is ordered. It starts with SQLite's rules for column affinity and then divides
// the names of NUMERIC affinity.
var declaredTypeRules = []struct {
	fragment string
	oid      OID
}{
	{"int", Int8}, {"text", Text}, {"char", Text}, {"clob", Text}, {"blob", Bytea},
	{"real", Float8}, {"floa", Float8}, {"doub", Float8}, //nolint:misspell // SQLite matches this prefix.
	{"bool", Bool}, {"bytea", Bytea}, {"binary", Bytea}, {"serial", Int8}, {"json", JSON},
	{"timestamptz", Timestamptz}, {"timestamp with time zone", Timestamptz}, {"datetime", Timestamptz},
	{"timestamp", Timestamp}, {"date", Date}, {"numeric", Numeric}, {"decimal", Numeric},
}

// ParseDeclaredType returns the type for a lower-case SQLite type name, or Unspecified.
func ParseDeclaredType(declaredType string) OID {
	for _, rule := range declaredTypeRules {
		if strings.Contains(declaredType, rule.fragment) {
			return rule.oid
		}
	}
	return Unspecified
}

// GetStorageType returns the type that corresponds to a storage class, Unspecified for NULL.
func GetStorageType(kind query.Kind) OID {
	return [...]OID{query.KindInteger: Int8, query.KindReal: Float8, query.KindText: Text, query.KindBlob: Bytea}[kind]
}
