package types

import (
	"bytes"
	"regexp"

	"quorate/internal/postgres/numeric"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// MoneyScale is the count of decimal places of money, which is stored in cents, in the locale C.
const MoneyScale = 2

var moneyCodec = &codec{parseText: parseMoneyText, appendText: appendMoneyText, parseBinary: integerCodec.parseBinary, appendBinary: integerCodec.appendBinary}

// moneyPattern captures the sign, the whole digits, the fraction and the trailing signs.
var moneyPattern = regexp.MustCompile(`^[\s\v]*\$?[\s\v]*([-(+]?)[\s\v]*\$?[\s\v]*([\d,]*)(?:\.((?:,*\d){0,2},*\d*))?([-+)$\s\v]*)$`)

func parseMoneyText(_ *Context, t *Type, input []byte) (Value, error) {
	groups := moneyPattern.FindSubmatch(input)
	if groups == nil {
		return Value{}, newSyntaxError(t, input)
	}
	text := bytes.ReplaceAll(bytes.Join([][]byte{[]byte("0"), groups[2], []byte("."), groups[3][:min(len(groups[3]), 1000)]}, nil), []byte(","), nil)
	number, err := numeric.Parse(text)
	if bytes.ContainsAny(groups[1], "-(") || bytes.ContainsRune(groups[4], '-') {
		number = number.Negate()
	}
	cents, fits := number.Multiply(numeric.New(100, 0)).ConvertToInt64()
	if err != nil || !fits {
		return Value{}, query.NewSQLError(sqlstate.NumericValueOutOfRange, `value "%s" is out of range for type money`, abbreviateInput(input))
	}
	return query.NewInteger(cents), nil
}

func appendMoneyText(_ *Context, _ *Type, output []byte, value Value) ([]byte, error) {
	if value.Integer() < 0 {
		output = append(output, '-')
	}
	output = append(output, '$')
	digits := numeric.New(value.Integer(), MoneyScale).Abs().AppendText(nil)
	for index, digit := range digits {
		if remainingCount := len(digits) - index - len(".00"); index > 0 && remainingCount > 0 && remainingCount%3 == 0 {
			output = append(output, ',')
		}
		output = append(output, digit)
	}
	return output, nil
}
