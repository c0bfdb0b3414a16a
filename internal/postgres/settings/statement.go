package settings

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// ListNames returns the names of the predefined settings of a PostgreSQL database in order.
func ListNames() []string { return postgresDefinitions.listNames() }

// GetDisplayName returns the spelling of a setting in the result of SHOW and in pg_settings.
func GetDisplayName(name string) string { return cmp.Or(postgresDefinitions[name].reportedName, name) }

// GetValue returns the result of current_setting in a statement.
func GetValue(s *query.Settings, name string) (value string, found bool) {
	switch name {
	case SessionAuthorization:
		return GetSessionUser(s), true
	case inHotStandby:
		return "off", true
	}
	return postgresDefinitions.findValue(name, s.FindValue)
}

// Normalize validates the arguments of set_config in a PostgreSQL database, and returns its result.
func Normalize(name, value string) (string, error) {
	return postgresDefinitions.normalizeValue(name, value, true)
}

// GetFormats returns the settings of a statement that affect values. The caller should cache the result by s.
func GetFormats(s *query.Settings) types.Settings { return parseFormats(s.FindValue) }

// intervalStyles is indexed by types.IntervalStyle.
var intervalStyles = []string{
	types.IntervalPostgres: "postgres", types.IntervalISO8601: "iso_8601", types.IntervalSQLStandard: "sql_standard",
	types.IntervalPostgresVerbose: "postgres_verbose",
}

var dateOrders = map[string]types.DateOrder{"ISO, DMY": types.OrderDMY, "ISO, YMD": types.OrderYMD}

// parseFormats takes normalized values.
func parseFormats(findChanged func(name string) (string, bool)) (formats types.Settings) {
	if name, found := findChanged(timeZone); found && name != query.DefaultTimeZone {
		formats.TimeZone, _ = types.LoadZone(name)
	}
	if style, found := findChanged("datestyle"); found {
		formats.DateOrder = dateOrders[style]
	}
	if style, found := findChanged("intervalstyle"); found {
		formats.IntervalStyle = types.IntervalStyle(max(0, slices.Index(intervalStyles, style)))
	}
	if text, found := findChanged("extra_float_digits"); found {
		digitCount, _ := strconv.Atoi(text)
		formats.FloatDigitReduction = int8(1 - digitCount)
	}
	output, _ := findChanged("bytea_output")
	formats.EscapesBytea = output == "escape"
	return formats
}

// normalizeTimeZone takes the name of a zone, a number of hours east of UTC, or INTERVAL 'hours:minutes'.
func normalizeTimeZone(value string) (string, error) {
	offset, isInterval := strings.CutPrefix(strings.ToLower(value), "interval")
	hourText, minuteText, hasMinutes := strings.Cut(strings.Trim(offset, " '"), ":")
	hours, hourErr := strconv.ParseFloat(hourText, 64)
	minutes, minuteErr := strconv.ParseUint(cmp.Or(minuteText, "0"), 10, 6)
	if hourErr == nil && minuteErr == nil && (isInterval || !hasMinutes) && math.Abs(hours) < 168 {
		value = formatFixedZone(math.Signbit(hours), int(math.Round(math.Abs(hours)*60))+int(minutes))
	}
	if strings.EqualFold(value, query.DefaultTimeZone) {
		return query.DefaultTimeZone, nil
	}
	zone, err := types.LoadZone(value)
	if err != nil {
		return "", errors.New("the time zone is not recognized")
	}
	return zone.Name(), nil
}

// formatFixedZone returns the name of an offset in the notation of POSIX, whose sign is the opposite of ISO's.
func formatFixedZone(isWest bool, minutes int) string {
	offset := fmt.Sprintf("%02d", minutes/60)
	if minutes%60 != 0 {
		offset += fmt.Sprintf(":%02d", minutes%60)
	}
	if isWest && minutes > 0 {
		return "<-" + offset + ">+" + offset
	}
	return "<+" + offset + ">-" + offset
}
