package types

import (
	"bytes"
	"math"
	"unicode/utf8"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// ErrIntegerOverflow is the result of an operation whose result needs more than 64 bits.
var ErrIntegerOverflow = sqlstate.NewError(sqlstate.NumericValueOutOfRange, "bigint out of range")

// ConvertValue returns the canonical form of value as kind k, by its storage class: text is parsed,
// and a number is rounded. The value is not NULL. A canonical value stays as it is.
func (k Kind) ConvertValue(value query.Value) (query.Value, error) {
	switch class := value.Kind(); {
	case k == Any, k == GetStorageKind(class):
		return value, nil
	case class == query.KindText:
		return k.ParseText(value.Bytes())
	case class == query.KindBlob && k == UUID && len(value.Bytes()) == UUIDBytes:
		return NewUUID(value.Bytes()), nil
	case class == query.KindBlob:
	case k == Integer && math.Abs(value.Real()) >= 1<<63:
		return query.Value{}, ErrIntegerOverflow
	case k == Integer:
		return query.NewInteger(int64(math.RoundToEven(value.Real()))), nil
	case k == Float:
		return query.NewReal(float64(value.Integer())), nil
	case k == Boolean, k == Numeric, k == Text, k.IsJSON():
		return k.ParseText(FormatValue(value))
	}
	return query.Value{}, k.NewMismatchError(value)
}

// FitValue is ConvertValue that also applies the modifiers of t, as an assignment does.
func (t Type) FitValue(value query.Value) (query.Value, error) {
	if t.Kind == Numeric && t.IsLimited {
		return t.fitNumeric(value)
	}
	value, err := t.Kind.ConvertValue(value)
	switch {
	case err != nil || !t.IsLimited:
		return value, err
	case t.Kind == Text:
		return t.fitText(value.Bytes())
	case t == Float4:
		return NewFloat4(value.Real())
	case t.Kind != Integer:
		return t.roundTime(value, false)
	case value.Integer() < -1<<(t.Precision-1) || value.Integer() >= 1<<(t.Precision-1):
		return query.Value{}, sqlstate.NewError(sqlstate.NumericValueOutOfRange, "value %d is out of range for type %s", value.Integer(), t)
	default:
		return value, nil
	}
}

// StoreValue returns what a column of type t stores for value, which is not NULL. It accepts
// PostgreSQL's text input as a TEXT value. The result may alias value.
func (t Type) StoreValue(value query.Value) (query.Value, error) {
	if t.Kind == Numeric {
		if stored, isStored := t.storePlainDecimal(value); isStored {
			return stored, nil
		}
	}
	value, err := t.FitValue(value)
	switch {
	case err != nil:
		return query.Value{}, err
	case t.Kind == Numeric:
		return storeNumeric(value.Bytes())
	case t.Kind.IsJSON():
		return storeJSON(value)
	default:
		return value, nil
	}
}

// fitText drops excess spaces and refuses other excess characters, as the SQL standard requires.
func (t Type) fitText(text []byte) (query.Value, error) {
	if len(text) <= int(t.Precision) {
		return query.NewTextBytes(text), nil
	}
	length := 0
	for count := int32(0); count < t.Precision && length < len(text); count++ {
		_, size := utf8.DecodeRune(text[length:])
		length += size
	}
	if len(bytes.TrimRight(text[length:], " ")) > 0 {
		return query.Value{}, sqlstate.NewError(sqlstate.StringTooLong, "value %.64q is too long for type %s", text, t)
	}
	return query.NewTextBytes(text[:length]), nil
}

// IsComparable reports whether SQLite orders value, which a column of kind k holds, like its meaning.
func (k Kind) IsComparable(value query.Value) bool {
	switch {
	case k.IsNumber():
		return value.Kind() == query.KindInteger || value.Kind() == query.KindReal
	case k == Boolean:
		return value.Kind() == query.KindInteger && uint64(value.Integer()) <= 1
	case k.HasDate():
		return value.Kind() == query.KindText && k.hasCanonicalLayout(value.Bytes())
	default:
		canonical, err := k.ConvertValue(value)
		return err == nil && canonical.Kind() == value.Kind() && bytes.Equal(canonical.Bytes(), value.Bytes())
	}
}
