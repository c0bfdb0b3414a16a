package shell

import (
	"errors"
	"fmt"
	"regexp"
	"time"
	"unicode/utf8"

	"github.com/shopspring/decimal"

	"quorate/internal/query"
	"quorate/internal/sql/types"
)

// fractionPattern matches a fraction of a second with its point and without trailing zeros.
var fractionPattern = regexp.MustCompile(`\.\d*[1-9]`)

func newRoundingError(columnType types.Type) error {
	return fmt.Errorf("cannot be stored exactly as %s; pass --round to store the nearest value", columnType)
}

// checkPrecision refuses a valid field of which columnType would drop digits or trailing spaces.
func (c fieldConverter) checkPrecision(field string, columnType types.Type) error {
	isExact := true
	switch kind := columnType.Kind; {
	case kind.HasDate(), kind == types.Time:
		digitCount := 6
		if columnType.IsLimited {
			digitCount = int(columnType.Precision)
		}
		isExact = len(fractionPattern.FindString(field)) <= len(".")+digitCount
	case kind == types.Numeric && columnType.IsLimited:
		number, err := decimal.NewFromString(field)
		isExact = err == nil && number.Equal(number.Truncate(int32(columnType.Scale)))
	case kind == types.Text && columnType.IsLimited:
		isExact = utf8.RuneCountInString(field) <= int(columnType.Precision)
	}
	if isExact || c.allowsRounding {
		return nil
	}
	return newRoundingError(columnType)
}

// storeTypedField returns what the PostgreSQL protocol stores for field in a column of columnType,
// so that imported values compare and sort like inserted ones.
func (c fieldConverter) storeTypedField(field string, columnType types.Type) (any, error) {
	value, err := columnType.StoreValue(query.NewText(field))
	if err != nil {
		return nil, fmt.Errorf("does not fit the column: %w", err)
	}
	if err := c.checkPrecision(field, columnType); err != nil {
		return nil, err
	}
	switch value.Kind() {
	case query.KindInteger:
		return value.Integer(), nil
	case query.KindReal:
		return value.Real(), nil
	case query.KindBlob:
		return value.Bytes(), nil
	default:
		return string(value.Bytes()), nil
	}
}

// storeDateField applies a UTC offset even for a column without a time zone, and never drops a time of day.
func (c fieldConverter) storeDateField(field string, columnType types.Type) (any, error) {
	date, err := time.Parse(time.DateOnly, field[:min(len(field), len(time.DateOnly))])
	if err != nil {
		return nil, errors.New("does not start with a date in the form YYYY-MM-DD")
	}
	parsed, err := types.Timestamptz.ParseText([]byte(field))
	if err != nil {
		return nil, errors.New("is not a time in the form YYYY-MM-DD HH:MM:SS, with an optional fraction and UTC offset")
	}
	instant, err := types.Timestamptz.ReadTime(parsed)
	if err != nil {
		return nil, err
	}
	if columnType.Kind == types.Date && !instant.Equal(date) { // The times 24:00 and 23:59:60 are the midnight of another date.
		return nil, errors.New("has a time of day, which a DATE column cannot hold")
	}
	if !columnType.Kind.HasDate() {
		columnType = types.Type{Kind: types.Timestamp}
	}
	if err := c.checkPrecision(field, columnType); err != nil {
		return nil, err
	}
	return c.storeTypedField(instant.Format("2006-01-02 15:04:05.999999"), columnType)
}
