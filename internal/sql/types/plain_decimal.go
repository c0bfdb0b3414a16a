package types

import (
	"math"
	"strconv"

	"quorate/internal/query"
)

// maxPlainDigits is the number of digits that survive the conversion to a REAL and back.
const maxPlainDigits = 15

// plainDecimal is a Numeric of at most maxPlainDigits digits, which converts without package decimal.
type plainDecimal struct {
	coefficient          int64
	integerDigits, scale int
}

// parsePlainDecimal accepts only the exact form.
func parsePlainDecimal(text []byte) (number plainDecimal, isPlain bool) {
	isNegative := len(text) > 0 && text[0] == '-'
	if isNegative {
		text = text[1:]
	}
	if len(text) == 0 || len(text) > maxPlainDigits || len(text) > 1 && text[0] == '0' && text[1] != '.' {
		return number, false
	}
	number.integerDigits = len(text)
	for index, character := range text {
		switch {
		case '0' <= character && character <= '9':
			number.coefficient = 10*number.coefficient + int64(character-'0')
		case character == '.' && number.scale == 0 && index > 0 && index < len(text)-1:
			number.integerDigits, number.scale = index, len(text)-1-index
		default:
			return number, false
		}
	}
	if isNegative {
		number.coefficient = -number.coefficient
	}
	return number, !isNegative || number.coefficient != 0
}

// storePlainDecimal is StoreValue for a Numeric that certainly needs neither rounding nor an error.
func (t Type) storePlainDecimal(value query.Value) (_ query.Value, isStored bool) {
	nearest := value.Real()
	switch value.Kind() {
	case query.KindText:
		number, isPlain := parsePlainDecimal(value.Bytes())
		isStored = isPlain && (!t.IsLimited || number.scale <= int(t.Scale) && number.integerDigits <= int(t.Precision)-int(t.Scale))
		nearest = float64(number.coefficient) / math.Pow10(number.scale) // Both are exact, so the quotient is rounded correctly.
	case query.KindReal:
		divisor, maxDigits := math.Pow10(int(t.Scale)), maxPlainDigits
		if t.IsLimited {
			maxDigits = min(maxDigits, int(t.Precision))
		}
		coefficient := math.RoundToEven(nearest * divisor)
		isStored = t.Scale <= maxPlainDigits && math.Abs(coefficient) < math.Pow10(maxDigits) && coefficient/divisor == nearest
	}
	if integer := int64(nearest); float64(integer) == nearest {
		return query.NewInteger(integer), isStored
	}
	return query.NewReal(nearest), isStored
}

// AppendExactForm appends the text to which Numeric.ConvertValue converts number. It fails from 2^53 on.
func AppendExactForm(buffer []byte, number float64) (_ []byte, isAppended bool) {
	switch isSmall := math.Abs(number) < 1<<53; {
	case !isSmall:
		return buffer, false
	case number == math.Trunc(number):
		return strconv.AppendInt(buffer, int64(number), 10), true
	default:
		return strconv.AppendFloat(buffer, number, 'f', -1, 64), true
	}
}
