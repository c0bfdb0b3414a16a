package settings

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"quorate/internal/protocol/pgwire/datatype"
)

// The names of the settings that have an effect.
const (
	DefaultTransactionReadOnly = "default_transaction_read_only"
	TransactionReadOnly        = "transaction_read_only"
	statementTimeout           = "statement_timeout"
	idleTransactionTimeout     = "idle_in_transaction_session_timeout"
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
	statementTimeout:           {"", "0", normalizeDuration},
	idleTransactionTimeout:     {"", "0", normalizeDuration},
	"application_name":         {"application_name", "", keepValue},

	inHotStandby:            {"", "", nil},
	"server_version":        {"server_version", ServerVersion, nil},
	"server_version_num":    {"", "160000", nil},
	"server_encoding":       {"server_encoding", "UTF8", nil},
	"integer_datetimes":     {"integer_datetimes", "on", nil},
	"is_superuser":          {"is_superuser", "off", nil},
	"max_identifier_length": {"", "63", nil},

	// Other values of these would change the meaning of data, so they are refused.
	"client_encoding":             {"client_encoding", "UTF8", requireValue("UTF8", "utf-8", "'utf-8'", "unicode", "sql_ascii")},
	"datestyle":                   {"DateStyle", "ISO, MDY", requireValue("ISO, MDY", "iso", "iso,mdy", "iso, dmy", "iso, ymd")},
	"timezone":                    {"TimeZone", "UTC", requireValue("UTC", "etc/utc", "gmt", "0", "+00:00", "local")},
	"standard_conforming_strings": {"standard_conforming_strings", "on", requireValue("on", "true")},
	"bytea_output":                {"", "hex", requireValue("hex")},

	// The server always gives the strongest form of these.
	"transaction_isolation":         {"", "serializable", replaceValue("serializable")},
	"default_transaction_isolation": {"", "serializable", replaceValue("serializable")},
	"synchronous_commit":            {"", "on", replaceValue("on")},

	// Drivers and tools set these, and they have nothing to act on.
	"intervalstyle":         {"IntervalStyle", "postgres", keepValue},
	"extra_float_digits":    {"", "1", keepValue},
	"search_path":           {"", "public", keepValue},
	"client_min_messages":   {"", "notice", keepValue},
	"lock_timeout":          {"", "0", normalizeDuration},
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

func normalizeBool(value string) (string, error) {
	isOn, err := datatype.ParseBool(value)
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
		return "", errors.New("expected a non-negative number with the unit us, ms (the default), s, min or h")
	}
	return value, nil
}

// parseDuration returns a negative duration if value is invalid.
func parseDuration(value string) time.Duration {
	if _, err := strconv.ParseFloat(value, 64); err == nil {
		value += "ms"
	}
	duration, err := time.ParseDuration(strings.Replace(strings.ReplaceAll(value, " ", ""), "min", "m", 1))
	if err != nil {
		return -1
	}
	return duration
}
