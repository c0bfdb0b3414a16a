package types

import (
	"bytes"
	"fmt"
	"strings"
	"unicode/utf8"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// Modifier is a type modifier in PostgreSQL's encoding, as in pg_attribute.atttypmod.
type Modifier = int32

// NoModifier is the modifier of a type without parameters.
const NoModifier Modifier = -1

const (
	modifierOffset      = 4 // PostgreSQL counts its length header in the modifiers of strings and numerics.
	maxCharacterCount   = 10 << 20
	maxNumericPrecision = 1000
	maxSecondDigits     = 6
	fullIntervalRange   = 0x7fff
	fullPrecision       = 0xffff
)

// EncodeModifier converts the parameters of a type name, as the parser gives them, such as 10 and 2 for
// numeric(10,2). An array takes those of its element.
func (t *Type) EncodeModifier(parameters []int32) (Modifier, error) {
	if len(parameters) == 0 {
		return NoModifier, nil
	}
	fail := func(format string, arguments ...any) (Modifier, error) {
		return NoModifier, query.NewSQLError(sqlstate.InvalidParameterValue, format, arguments...)
	}
	first := parameters[0]
	switch t.getModifiedType() {
	case Varchar, Bpchar, Bit, Varbit:
		name := strings.TrimPrefix(t.getModifiedType().Name, "bp")
		switch {
		case len(parameters) > 1:
			return fail("invalid type modifier")
		case first < 1:
			return fail("length for type %s must be at least 1", name)
		case first > maxCharacterCount:
			return fail("length for type %s cannot exceed %d", name, maxCharacterCount)
		case strings.HasSuffix(name, "bit"):
			return first, nil
		}
		return first + modifierOffset, nil
	case Numeric:
		scale := append(parameters[1:len(parameters):len(parameters)], 0)[0]
		switch {
		case len(parameters) > 2:
			return fail("invalid NUMERIC type modifier")
		case first < 1 || first > maxNumericPrecision:
			return fail("NUMERIC precision %d must be between 1 and %d", first, maxNumericPrecision)
		case scale < -maxNumericPrecision || scale > maxNumericPrecision:
			return fail("NUMERIC scale %d must be between %d and %d", scale, -maxNumericPrecision, maxNumericPrecision)
		}
		return (first<<16 | scale&0x7ff) + modifierOffset, nil
	case Time, Timetz, Timestamp, Timestamptz:
		if len(parameters) > 1 || first < 0 {
			return fail("invalid type modifier")
		}
		return min(first, maxSecondDigits), nil
	case Interval:
		_, isRange := intervalRangeNames[first]
		switch {
		case !isRange || len(parameters) > 2 || len(parameters) == 2 && parameters[1] < 0:
			return fail("invalid INTERVAL type modifier")
		case len(parameters) == 2:
			return first<<16 | min(parameters[1], maxSecondDigits), nil
		case first == fullIntervalRange:
			return NoModifier, nil
		}
		return first<<16 | fullPrecision, nil
	}
	return NoModifier, query.NewSQLError(sqlstate.SyntaxError, `type modifier is not allowed for type "%s"`, t.Name)
}

func (t *Type) getModifiedType() *Type {
	if t.Element != nil {
		return t.Element
	}
	return t
}

// The bits of an interval's range.
const (
	rangeMonth  = 1 << 1
	rangeYear   = 1 << 2
	rangeDay    = 1 << 3
	rangeHour   = 1 << 10
	rangeMinute = 1 << 11
	rangeSecond = 1 << 12
)

var intervalRangeNames = map[int32]string{
	fullIntervalRange: "", rangeYear: " year", rangeMonth: " month", rangeDay: " day", rangeHour: " hour", rangeMinute: " minute",
	rangeSecond: " second", rangeYear | rangeMonth: " year to month", rangeDay | rangeHour: " day to hour",
	rangeDay | rangeHour | rangeMinute: " day to minute", rangeDay | rangeHour | rangeMinute | rangeSecond: " day to second",
	rangeHour | rangeMinute: " hour to minute", rangeHour | rangeMinute | rangeSecond: " hour to second",
	rangeMinute | rangeSecond: " minute to second",
}

// DecodeNumericModifier returns the parameters of numeric(precision, scale).
func DecodeNumericModifier(modifier Modifier) (precision, scale int) {
	modifier -= modifierOffset
	return int(modifier >> 16), int(modifier << 21 >> 21)
}

// FormatName returns the result of format_type(t, modifier).
func (t *Type) FormatName(modifier Modifier) string {
	switch {
	case t.Element != nil && t.Element.Array == t:
		return t.Element.FormatName(modifier) + "[]"
	case modifier < 0 && t == Bpchar: // "character" would mean character(1).
		return "bpchar"
	case modifier < 0 && t == Bit:
		return `"bit"`
	case modifier < 0:
		return t.SQLName
	}
	switch t {
	case Varchar, Bpchar:
		return fmt.Sprintf("%s(%d)", t.SQLName, modifier-modifierOffset)
	case Numeric:
		precision, scale := DecodeNumericModifier(modifier)
		return fmt.Sprintf("numeric(%d,%d)", precision, scale)
	case Time, Timetz, Timestamp, Timestamptz:
		return strings.Replace(t.SQLName, " ", fmt.Sprintf("(%d) ", modifier), 1)
	case Interval:
		name := t.SQLName + intervalRangeNames[modifier>>16]
		if precision := modifier & fullPrecision; precision != fullPrecision {
			name += fmt.Sprintf("(%d)", precision)
		}
		return name
	case Bool, Int2, Int4, Int8, Float4, Float8:
		return t.SQLName
	}
	return fmt.Sprintf("%s(%d)", t.SQLName, modifier)
}

// ApplyModifier rounds, pads or checks value for a column or cast of type t with modifier. An explicit cast truncates
// a string that is too long, where an assignment fails. The result may alias value.
func (t *Type) ApplyModifier(value Value, modifier Modifier, isExplicit bool) (Value, error) {
	if modifier < 0 {
		return value, nil
	}
	switch t = t.GetBase(); t {
	case Varchar, Bpchar:
		return t.applyLength(value, modifier, isExplicit)
	case Bit, Varbit:
		return t.applyBitLength(value, int(modifier), isExplicit)
	case Numeric:
		return applyNumericModifier(value, modifier)
	case Time, Timetz, Timestamp, Timestamptz:
		return t.applyPrecision(value, int(modifier))
	case Interval:
		return applyIntervalModifier(value, modifier)
	}
	if t.Element != nil {
		return DecodeArray(value).MapElements(t.Element, func(element Value) (Value, error) {
			return t.Element.ApplyModifier(element, modifier, isExplicit)
		})
	}
	return value, nil
}

func (t *Type) applyLength(value Value, modifier Modifier, isExplicit bool) (Value, error) {
	text, limit := value.Bytes(), int(modifier-modifierOffset)
	if t == Varchar && len(text) <= limit {
		return value, nil
	}
	if count := utf8.RuneCount(text); count <= limit {
		if t == Varchar || count == limit {
			return value, nil
		}
		return query.NewTextBytes(append(text[:len(text):len(text)], strings.Repeat(" ", limit-count)...)), nil
	}
	end := FindCharacterOffset(text, limit)
	if !isExplicit && len(bytes.TrimRight(text, " ")) > end {
		return Value{}, query.NewSQLError(sqlstate.StringTooLong, "value too long for type %s", t.FormatName(modifier))
	}
	return query.NewTextBytes(text[:end]), nil
}

// FindCharacterOffset returns the size in bytes of the first count characters of text.
func FindCharacterOffset(text []byte, count int) int {
	if count >= len(text) {
		return len(text)
	}
	for offset, character := range text {
		if utf8.RuneStart(character) {
			if count <= 0 {
				return offset
			}
			count--
		}
	}
	return len(text)
}
