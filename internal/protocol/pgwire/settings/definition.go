package settings

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"quorate/internal/query"
	"quorate/internal/sql/types"
)

// The names of the settings that have an effect.
const (
	DefaultTransactionReadOnly = "default_transaction_read_only"
	TransactionReadOnly        = "transaction_read_only"
	BlockingTimeout            = "quorate.blocking_timeout"
	batched                    = "quorate.batched"
	idleSessionTimeout         = "idle_session_timeout"
	lockTimeout                = "lock_timeout"
	statementTimeout           = "statement_timeout"
	idleTransactionTimeout     = "idle_in_transaction_session_timeout"
	timeZone                   = "timezone"
	clientMinMessages          = "client_min_messages"
	inHotStandby               = "in_hot_standby"
)

// ServerVersion is the PostgreSQL version from which clients choose protocol features.
const ServerVersion = "16.0 (Quorate)"

type definition struct {
	// reportedName is the spelling in ParameterStatus messages, or "" if SET causes none.
	reportedName string
	defaultValue string
	// normalize validates a new value and returns its stored form. It is nil for a constant.
	normalize func(value string) (string, error)
}

var definitions = map[string]definition{
	DefaultTransactionReadOnly: {DefaultTransactionReadOnly, "off", normalizeBool},
	TransactionReadOnly:        {"", "", normalizeBool},
	lockTimeout:                {"", "0", normalizeDuration},
	statementTimeout:           {"", "0", normalizeDuration},
	idleTransactionTimeout:     {"", "0", normalizeDuration},
	idleSessionTimeout:         {"", "0", normalizeDuration},
	BlockingTimeout:            {"", serverDefault, normalizeBlockingTimeout},
	batched:                    {"", "off", normalizeBool},
	clientMinMessages:          {"", "notice", normalizeMessageLevel},
	"application_name":         {"application_name", "", keepValue},

	inHotStandby:            {"", "", nil},
	"server_version":        {"server_version", ServerVersion, nil},
	"server_version_num":    {"", "160000", nil},
	"server_encoding":       {"server_encoding", "UTF8", nil},
	"integer_datetimes":     {"integer_datetimes", "on", nil},
	"is_superuser":          {"is_superuser", "off", nil},
	"max_identifier_length": {"", "63", nil},
	"lc_collate":            {"", "C", nil},
	"lc_ctype":              {"", "C.UTF-8", nil},

	// Other values of these would change the meaning of data, so they are refused.
	"client_encoding":             {"client_encoding", "UTF8", requireValue("UTF8", "utf-8", "'utf-8'", "unicode", "sql_ascii")},
	"datestyle":                   {"DateStyle", "ISO, MDY", normalizeDateStyle},
	timeZone:                      {"TimeZone", serverTimeZone, normalizeTimeZone},
	"standard_conforming_strings": {"standard_conforming_strings", "on", requireValue("on", "true")},
	"intervalstyle":               {"IntervalStyle", "postgres", requireValue("postgres")},
	"extra_float_digits":          {"", "1", requireValue("1", "2", "3")},
	"search_path":                 {"", "public", normalizeSearchPath},
	"bytea_output":                {"", "hex", requireValue("hex")},

	// The server always gives the strongest form of these.
	"transaction_isolation":         {"", "serializable", replaceValue("serializable")},
	"default_transaction_isolation": {"", "serializable", replaceValue("serializable")},
	"synchronous_commit":            {"", "on", replaceValue("on")},

	// Drivers and tools set these, and they have nothing to act on.
	"escape_string_warning": {"", "on", normalizeBool},
	"jit":                   {"", "off", normalizeBool},
}

func keepValue(value string) (string, error) { return value, nil }

func replaceValue(replacement string) func(string) (string, error) {
	return func(string) (string, error) { return replacement, nil }
}

// requireValue accepts only supported and its lower-case synonyms.
func requireValue(supported string, synonyms ...string) func(string) (string, error) {
	return func(value string) (string, error) {
		if !strings.EqualFold(value, supported) && !slices.Contains(synonyms, strings.ToLower(value)) {
			return "", errors.New("the only supported value is " + supported)
		}
		return supported, nil
	}
}

// serverTimeZone is the zone in which every statement computes.
const serverTimeZone = "UTC"

var normalizeTimeZone = requireValue(serverTimeZone, strings.Fields(
	"etc/utc uct etc/uct universal etc/universal zulu etc/zulu gmt etc/gmt gmt+00:00 gmt-00:00 0 +00:00")...)

func normalizeMessageLevel(value string) (string, error) {
	const levels = "debug5, debug4, debug3, debug2, debug1, debug, log, info, notice, warning, error"
	if value = strings.ToLower(value); !slices.Contains(splitList(levels), value) {
		return "", errors.New("expected one of " + levels)
	}
	return value, nil
}

func splitList(value string) []string {
	return strings.FieldsFunc(strings.ToLower(value), func(character rune) bool { return strings.ContainsRune(`, "`, character) })
}

// normalizeDateStyle accepts every field order, because no ambiguous date is accepted as input.
func normalizeDateStyle(value string) (string, error) {
	orders := map[string]string{"mdy": "MDY", "us": "MDY", "dmy": "DMY", "euro": "DMY", "european": "DMY", "ymd": "YMD"}
	order := "MDY"
	for _, element := range splitList(value) {
		if element != "iso" && orders[element] == "" {
			return "", errors.New("the only supported output format is ISO")
		}
		order = cmp.Or(orders[element], order)
	}
	return "ISO, " + order, nil
}

func normalizeSearchPath(value string) (string, error) {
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
	isOn, err := types.ParseBoolean(value)
	return formatBool(isOn), err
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
