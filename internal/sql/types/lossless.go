package types

import (
	"bytes"
	"strings"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// StoreLosslessly is StoreValue that fails instead of rounding or truncating.
func (t Type) StoreLosslessly(value query.Value) (query.Value, error) {
	stored, err := t.StoreValue(value)
	if err != nil || t.Kind.isPreserved(value, stored) {
		return stored, err
	}
	return query.Value{}, sqlstate.NewError(sqlstate.DatatypeMismatch, "converting the stored value %.64q to type %s would change it to %.64q",
		FormatValue(value), t, FormatValue(stored)).WithHint("Use a type that holds the value, or accept the change with CAST(column AS " + t.String() + ").")
}

// isPreserved reports whether stored, the conversion of original to kind k, has the same meaning.
func (k Kind) isPreserved(original, stored query.Value) bool {
	if original.Kind() == query.KindText && stored.Kind() == query.KindText && bytes.Equal(original.Bytes(), stored.Bytes()) {
		return true
	}
	switch k {
	case Text:
		return original.Kind() != query.KindText
	case Float:
		_, isExact := GetFloat(original)
		unrounded, _ := k.ConvertValue(original)
		return (isExact || original.Kind() == query.KindText) && unrounded.Real() == stored.Real()
	case Integer:
		_, isExact := GetInteger(original)
		return isExact || original.Kind() == query.KindText
	case Numeric:
		before, _ := ReadDecimal(original)
		after, _ := ReadDecimal(stored)
		return before.Equal(after)
	case Date, Timestamp, Timestamptz, Time:
		before, err := k.ReadTime(original)
		after, _ := k.ReadTime(stored)
		_, fraction, _ := strings.Cut(codec.AliasString(original.Bytes()), ".")
		return err == nil && before.Equal(after) && len(strings.TrimRight(takePrefix(&fraction, "0123456789"), "0")) <= maxSecondDigits
	default:
		return true
	}
}
