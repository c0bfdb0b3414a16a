package shell

import (
	"errors"
	"fmt"
	"time"

	"quorate/internal/query"
	"quorate/internal/sql/types"
)

// storeTypedField returns what the PostgreSQL protocol stores for field in a column of columnType,
// so that imported values compare and sort like inserted ones.
func storeTypedField(field string, columnType types.Type) (any, error) {
	value, err := columnType.StoreValue(query.NewText(field))
	if err != nil {
		return nil, fmt.Errorf("does not fit the column: %w", err)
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
func storeDateField(field string, columnType types.Type) (any, error) {
	if _, err := time.Parse(time.DateOnly, field[:min(len(field), len(time.DateOnly))]); err != nil {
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
	if columnType.Kind == types.Date && !instant.Equal(instant.Truncate(24*time.Hour)) {
		return nil, errors.New("has a time of day, which a DATE column cannot hold")
	}
	if !columnType.Kind.HasDate() {
		columnType = types.Type{Kind: types.Timestamp}
	}
	return storeTypedField(instant.Format("2006-01-02 15:04:05.999999"), columnType)
}
