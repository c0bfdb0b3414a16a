package settings

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

func keepValue(value string) (string, error) { return value, nil }

func replaceValue(replacement string) func(string) (string, error) {
	return func(string) (string, error) { return replacement, nil }
}

// unsupportedValueError refuses a value that PostgreSQL may accept.
type unsupportedValueError string

func (e unsupportedValueError) Error() string { return string(e) }

// requireValue accepts only supported and its lower-case synonyms.
func requireValue(supported string, synonyms ...string) func(string) (string, error) {
	return func(value string) (string, error) {
		if !strings.EqualFold(value, supported) && !slices.Contains(synonyms, strings.ToLower(value)) {
			return "", unsupportedValueError("the only supported value is " + supported)
		}
		return supported, nil
	}
}

var requireUTC = requireValue(query.DefaultTimeZone, strings.Fields(
	"etc/utc uct etc/uct universal etc/universal zulu etc/zulu gmt etc/gmt gmt+00:00 gmt-00:00 0 +00:00")...)

var messageLevels = strings.Fields("debug5 debug4 debug3 debug2 debug1 debug log info notice warning error")

// findMessageLevel returns an index in messageLevels, or -1.
func findMessageLevel(name string) int {
	return slices.IndexFunc(messageLevels, func(level string) bool { return strings.EqualFold(level, name) })
}

// requireChoice accepts each of choices in any case.
func requireChoice(choices ...string) func(string) (string, error) {
	return func(value string) (string, error) {
		for _, choice := range choices {
			if strings.EqualFold(value, choice) {
				return choice, nil
			}
		}
		return "", errors.New("expected one of " + strings.Join(choices, ", "))
	}
}

func requireInteger(minimum, maximum int) func(string) (string, error) {
	return func(value string) (string, error) {
		integer, err := strconv.Atoi(strings.TrimSpace(value))
		if err != nil || integer < minimum || integer > maximum {
			return "", fmt.Errorf("expected an integer from %d to %d", minimum, maximum)
		}
		return strconv.Itoa(integer), nil
	}
}

var normalizeIsolation = requireChoice(serializable, "repeatable read", readCommitted, readUncommitted)

// normalizeAnyIsolation takes an unknown level for the strongest.
func normalizeAnyIsolation(value string) (string, error) {
	level, _ := normalizeIsolation(value)
	return cmp.Or(level, serializable), nil
}

func splitList(value string) []string {
	return strings.FieldsFunc(strings.ToLower(value), func(character rune) bool { return strings.ContainsRune(`, "`, character) })
}

func normalizeDateStyle(value string) (string, error) {
	orders := map[string]string{"mdy": "MDY", "us": "MDY", "dmy": "DMY", "euro": "DMY", "european": "DMY", "ymd": "YMD"}
	order := "MDY"
	for _, element := range splitList(value) {
		if element != "iso" && orders[element] == "" {
			return "", unsupportedValueError("the only supported output format is ISO")
		}
		order = cmp.Or(orders[element], order)
	}
	return "ISO, " + order, nil
}

func requirePublicSchema(value string) (string, error) {
	schemas := slices.DeleteFunc(splitList(value), func(name string) bool { return name == "$user" || name == "pg_catalog" })
	if !slices.Equal(schemas, []string{"public"}) {
		return "", errors.New("the only schema is public")
	}
	return value, nil
}

// serverDefault is the value of BlockingTimeout that selects the flag of the leader.
const serverDefault = "default"

func normalizeBlockingTimeout(value string) (string, error) {
	if value == serverDefault {
		return value, nil
	}
	return normalizeDuration(value)
}

// parseBlockingTimeout returns the value of query.Request.BlockingTimeout.
func parseBlockingTimeout(value string) time.Duration {
	if value == serverDefault {
		return 0
	}
	return cmp.Or(parseDuration(value), query.NoTimeout)
}

func normalizeBool(value string) (string, error) {
	if value == "on" || value == "off" {
		return value, nil
	}
	isOn, err := types.Bool.ParseText(&types.Context{}, []byte(value))
	return formatBool(isOn.Integer() != 0), err
}

func formatBool(isOn bool) string {
	if isOn {
		return "on"
	}
	return "off"
}

func normalizeDuration(value string) (string, error) {
	if parseDuration(value) < 0 {
		return "", errors.New("expected a non-negative number with the unit us, ms (the default), s, min, h or d")
	}
	return value, nil
}

// normalizePostgresDuration returns whole milliseconds in the largest unit that divides them, as SHOW does.
func normalizePostgresDuration(value string) (string, error) {
	if _, err := normalizeDuration(value); err != nil {
		return "", err
	}
	duration := (parseDuration(value) + time.Millisecond - 1).Truncate(time.Millisecond)
	for _, name := range []string{"d", "h", "min", "s", "ms"} {
		if unit := durationUnits[name]; duration > 0 && duration%unit == 0 {
			return strconv.FormatInt(int64(duration/unit), 10) + name, nil
		}
	}
	return "0", nil
}

var durationUnits = map[string]time.Duration{
	"us": time.Microsecond, "": time.Millisecond, "ms": time.Millisecond, "s": time.Second, "m": time.Minute, "min": time.Minute,
	"h": time.Hour, "d": 24 * time.Hour,
}

// parseDuration returns a negative duration if value is invalid.
func parseDuration(value string) time.Duration {
	number := strings.TrimRightFunc(value, unicode.IsLetter)
	count, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	unit, isUnit := durationUnits[value[len(number):]]
	if nanoseconds := math.Ceil(count * float64(unit)); err == nil && isUnit && 0 <= count && nanoseconds < 1<<62 {
		return time.Duration(nanoseconds)
	}
	return -1
}
