package types

import (
	_ "embed" // For types.tsv.
	"fmt"
	"strconv"
	"strings"

	"quorate/internal/query"
)

// typeTable holds facts from the catalog of PostgreSQL 18.
//
//go:generate psql -Xq -f types.sql -o types.tsv
//go:embed types.tsv
var typeTable string

var (
	typesByOID   [FirstUserOID]*Type
	typesByName  = map[string]*Type{}
	builtinTypes []*Type
)

// declareType returns the instance of a built-in type, which init completes.
func declareType(oid OID) *Type {
	if oid != 0 && typesByOID[oid] == nil {
		typesByOID[oid] = &Type{OID: oid}
	}
	return typesByOID[oid]
}

func init() {
	for line := range strings.Lines(typeTable) {
		fields := strings.Split(strings.TrimSuffix(line, "\n"), "\t")
		parseField := func(index int) int {
			number, err := strconv.Atoi(fields[index])
			if err != nil {
				panic(fmt.Sprintf("types.tsv: field %d of %q: %v", index, line, err))
			}
			return number
		}
		t := declareType(OID(parseField(0)))
		t.Name, t.SQLName, t.Length = fields[1], fields[2], int16(parseField(3))
		t.Kind, t.Category, t.IsPreferred = Kind(fields[4][0]), Category(fields[5][0]), fields[6] == "t"
		t.Array, t.CollationOID = declareType(OID(parseField(8))), OID(parseField(9))
		if t.Length == -1 { // Types of a fixed length, such as name, have an element only for subscripts.
			t.Element = declareType(OID(parseField(7)))
		}
		typesByName[t.Name], builtinTypes = t, append(builtinTypes, t)
	}
	implementTypes()
	implementRanges()
	implementExtensionTypes()
	for _, t := range builtinTypes {
		if t.Element != nil && t.codec == nil {
			t.implementArray()
		}
	}
}

func implementTypes() {
	implement := func(c *codec, storage query.Kind, collation Collation, types ...*Type) {
		for _, t := range types {
			t.codec, t.Storage, t.Collation = c, storage, collation
		}
	}
	implement(boolCodec, query.KindInteger, CollationBinary, Bool)
	implement(integerCodec, query.KindInteger, CollationBinary, Int2, Int4, Int8)
	implement(textCodec, query.KindText, CollationBinary, Text, Varchar, Unknown, Cstring, NodeTree, ACLItem)
	implement(textCodec, query.KindText, CollationTrimmed, Bpchar)
	implement(nameCodec, query.KindText, CollationBinary, Name)
	implement(charCodec, query.KindText, CollationBinary, Char)
	implement(voidCodec, query.KindText, CollationBinary, Void)
	implement(bitCodec, query.KindText, CollationBinary, Bit, Varbit)
	implement(byteaCodec, query.KindBlob, CollationBinary, Bytea)
	implement(uuidCodec, query.KindBlob, CollationBinary, UUID)
	implement(networkCodec, query.KindBlob, CollationBinary, Inet, CIDR)
	implement(macAddressCodec, query.KindBlob, CollationBinary, MACAddress)
	implement(moneyCodec, query.KindInteger, CollationBinary, Money)
	implement(floatCodec, query.KindReal, CollationBinary, Float4, Float8)
	implement(numericCodec, query.KindText, CollationTrimmed, Numeric)
	implement(dateCodec, query.KindInteger, CollationBinary, Date)
	implement(timeCodec, query.KindInteger, CollationBinary, Time, Timetz)
	implement(timestampCodec, query.KindInteger, CollationBinary, Timestamp, Timestamptz)
	implement(intervalCodec, query.KindText, CollationInterval, Interval)
	implement(xmlCodec, query.KindText, CollationBinary, XML)
	implement(jsonCodec, query.KindText, CollationBinary, JSON)
	implement(jsonbCodec, query.KindText, CollationJSONB, JSONB)
	implement(jsonpathCodec, query.KindText, CollationBinary, JSONPath)
	implement(recordCodec, query.KindText, CollationRecord, Record)
	implement(vectorCodec, query.KindText, CollationArray, Int2Vector, OIDVector)
	implement(tidCodec, query.KindInteger, CollationBinary, TID)
	implement(lsnCodec, query.KindInteger, CollationBinary, LSN)
	implement(oidCodec, query.KindInteger, CollationBinary, ObjectID, XID, CID)
	for _, t := range builtinTypes {
		if t.IsObjectReference() {
			implement(referenceCodec, query.KindInteger, CollationBinary, t)
		}
	}
	implement(configurationCodec, query.KindInteger, CollationBinary, Regconfig)
	implement(dictionaryCodec, query.KindInteger, CollationBinary, typesByName["regdictionary"])
	implement(searchVectorCodec, query.KindBlob, CollationBinary, SearchVector)
	implement(searchQueryCodec, query.KindBlob, CollationBinary, SearchQuery)
}

// FindByOID returns the built-in type or the type of an extension with the given OID, or nil.
func FindByOID(oid OID) *Type {
	if oid >= FirstUserOID {
		return nil
	}
	return typesByOID[oid]
}

// FindByName returns the built-in type whose pg_type.typname is name, or nil.
func FindByName(name string) *Type { return typesByName[name] }

// ListBuiltin returns the built-in types in the order of their OIDs. The caller must not change the slice.
func ListBuiltin() []*Type { return builtinTypes }
