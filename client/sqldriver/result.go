package sqldriver

import (
	"database/sql/driver"
	"io"
	"strings"
	"time"

	"quorate/api/timestamp"
	"quorate/client"
)

// resultSet implements driver.Result and driver.Rows.
type resultSet struct {
	result client.Result // Next consumes its Rows.
}

func (r *resultSet) LastInsertId() (int64, error) { return r.result.LastInsertID, nil }
func (r *resultSet) RowsAffected() (int64, error) { return r.result.RowsAffected, nil }
func (r *resultSet) Columns() []string            { return r.result.Columns }
func (*resultSet) Close() error                   { return nil }

// ColumnTypeDatabaseTypeName implements driver.RowsColumnTypeDatabaseTypeName.
func (r *resultSet) ColumnTypeDatabaseTypeName(index int) string {
	return strings.ToUpper(r.result.Types[index])
}

// isTimeType also accepts a precision and a time zone, as in timestamptz(3).
func isTimeType(declaredType string) bool {
	name, _, _ := strings.Cut(declaredType, "(")
	name, _, _ = strings.Cut(name, " ")
	return name == "timestamptz" || timestamp.IsTimeType(name)
}

// parseTime also accepts the offset +00 of a timestamptz.
func parseTime(text string) (time.Time, bool) {
	if utcText, found := strings.CutSuffix(text, "+00"); found {
		text = utcText + "Z"
	}
	return timestamp.Parse(text)
}

// Next returns the text of a date or time column as a time.Time, as the drivers of SQLite do.
func (r *resultSet) Next(destination []driver.Value) error {
	if len(r.result.Rows) == 0 {
		return io.EOF
	}
	for index, value := range r.result.Rows[0] {
		destination[index] = value
		if text, isText := value.(string); isText && isTimeType(r.result.Types[index]) {
			if instant, isValid := parseTime(text); isValid {
				destination[index] = instant
			}
		}
	}
	r.result.Rows = r.result.Rows[1:]
	return nil
}
