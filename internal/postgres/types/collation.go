package types

import (
	"bytes"
	"cmp"
	"slices"

	"quorate/internal/postgres/datetime"
	"quorate/internal/postgres/jsonb"
	"quorate/internal/query"
)

// Collation is an order of texts that SQLite knows by name. The constants are stored in arrays and cannot change.
type Collation uint8

// The collations. Each type has one.
const (
	// CollationBinary compares bytes. It is also the collation of every type that is not stored as text.
	CollationBinary Collation = iota
	// CollationTrimmed ignores trailing spaces.
	CollationTrimmed
	CollationInterval
	CollationArray
	CollationRecord
	CollationJSONB
	// CollationCaseless compares the letters of ASCII in lower case.
	CollationCaseless
)

// String returns the name for a COLLATE clause of SQLite.
func (c Collation) String() string {
	return [...]string{"BINARY", "RTRIM", "pg_interval_order", "pg_array_order", "pg_record_order", "pg_jsonb_order", "NOCASE"}[c]
}

// CustomCollations lists those that are not part of SQLite.
var CustomCollations = [...]Collation{CollationInterval, CollationArray, CollationRecord, CollationJSONB}

// Compare orders two texts. It accepts malformed encodings, which get an arbitrary order.
func (c Collation) Compare(left, right []byte) int {
	switch c {
	case CollationTrimmed:
		return bytes.Compare(TrimPadding(left), TrimPadding(right))
	case CollationInterval:
		return datetime.DecodeInterval(left).Compare(datetime.DecodeInterval(right))
	case CollationArray:
		return compareArrays(left, right)
	case CollationRecord:
		return compareRecords(left, right)
	case CollationJSONB:
		return jsonb.Compare(left, right)
	case CollationCaseless:
		return slices.CompareFunc(left, right, func(left, right byte) int { return cmp.Compare(ToLower(left), ToLower(right)) })
	}
	return bytes.Compare(left, right)
}

// CompareValues orders two values of a type with collation c. NULL equals NULL and follows every other value.
func (c Collation) CompareValues(left, right Value) int {
	leftKind, rightKind := left.Kind(), right.Kind()
	switch {
	case leftKind == query.KindInteger && rightKind == query.KindInteger:
		return cmp.Compare(left.Integer(), right.Integer())
	case leftKind == query.KindNull || rightKind == query.KindNull:
		return cmp.Compare(rightKind, leftKind)
	case leftKind <= query.KindReal && rightKind <= query.KindReal:
		return cmp.Compare(GetFloat(left), GetFloat(right))
	case leftKind != rightKind: // One is NaN.
		return cmp.Compare(leftKind, rightKind)
	}
	return c.Compare(left.Bytes(), right.Bytes())
}

// TrimPadding removes trailing spaces.
func TrimPadding(text []byte) []byte {
	end := len(text)
	for end > 0 && text[end-1] == ' ' {
		end--
	}
	return text[:end]
}

// ToLower changes only the letters of ASCII, as the collation C does.
func ToLower(character byte) byte {
	if character-'A' < 26 {
		return character + 'a' - 'A'
	}
	return character
}
