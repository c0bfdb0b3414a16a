package sqlite

import (
	"bytes"
	"cmp"
	"slices"

	"quorate/internal/query"
)

// Collation orders two texts.
type Collation func(left, right []byte) int

// FindCollation returns the collation that each connection has under name. The default is BINARY.
func FindCollation(name string) Collation {
	switch index := slices.IndexFunc(collations.names, func(candidate string) bool { return IsSameName(candidate, name) }); {
	case index >= 0:
		return collations.definitions[index]
	case IsSameName(name, "NOCASE"):
		return compareWithoutCase
	case IsSameName(name, "RTRIM"):
		return func(left, right []byte) int {
			return bytes.Compare(bytes.TrimRight(left, " "), bytes.TrimRight(right, " "))
		}
	}
	return bytes.Compare
}

// IsSameName compares two identifiers. SQLite ignores the case of ASCII letters only.
func IsSameName(left, right string) bool { return compareWithoutCase([]byte(left), []byte(right)) == 0 }

// compareWithoutCase is NOCASE, which compares only the lengths after a NUL character.
func compareWithoutCase(left, right []byte) int {
	foldCase := func(character byte) byte {
		if 'A' <= character && character <= 'Z' {
			return character + 'a' - 'A'
		}
		return character
	}
	for index := range min(len(left), len(right)) {
		if order := cmp.Compare(foldCase(left[index]), foldCase(right[index])); order != 0 {
			return order
		}
		if left[index] == 0 {
			break
		}
	}
	return cmp.Compare(len(left), len(right))
}

// CompareValues returns the order of left and right in an index with collation.
func CompareValues(left, right query.Value, collation Collation) int {
	switch leftKind, rightKind := left.Kind(), right.Kind(); {
	case leftKind == query.KindInteger && rightKind == query.KindReal:
		return compareIntegerWithReal(left.Integer(), right.Real())
	case leftKind == query.KindReal && rightKind == query.KindInteger:
		return -compareIntegerWithReal(right.Integer(), left.Real())
	case leftKind != rightKind: // The kinds are numbered in the order of the storage classes.
		return cmp.Compare(leftKind, rightKind)
	case leftKind == query.KindInteger:
		return cmp.Compare(left.Integer(), right.Integer())
	case leftKind == query.KindReal:
		return cmp.Compare(left.Real(), right.Real())
	case leftKind == query.KindText:
		return collation(left.Bytes(), right.Bytes())
	}
	return bytes.Compare(left.Bytes(), right.Bytes())
}

func compareIntegerWithReal(left int64, right float64) int {
	if right >= 1<<63 {
		return -1
	}
	if order := cmp.Compare(float64(left), right); order != 0 {
		return order
	}
	return cmp.Compare(left, int64(right))
}
