package settings

import (
	"errors"
	"maps"
	"math"
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// The names of the settings that have an effect.
const (
	TransactionReadOnly         = "transaction_read_only"
	TransactionIsolation        = "transaction_isolation"
	TransactionDeferrable       = "transaction_deferrable"
	DefaultTransactionIsolation = DefaultPrefix + TransactionIsolation
	// DefaultPrefix turns the name of a transaction's mode into that of its default.
	DefaultPrefix   = "default_"
	BlockingTimeout = "quorate.blocking_timeout"
	SearchPath      = "search_path"
	ReportExecutor  = "quorate.report_executor"

	allowsReadCommitted    = "quorate.read_committed"
	batched                = "quorate.batched"
	idleSessionTimeout     = "idle_session_timeout"
	lockTimeout            = "lock_timeout"
	statementTimeout       = "statement_timeout"
	idleTransactionTimeout = "idle_in_transaction_session_timeout"
	timeZone               = "timezone"
	clientMinMessages      = "client_min_messages"
	inHotStandby           = "in_hot_standby"
)

// The values of TransactionIsolation that code distinguishes.
const (
	serializable    = "serializable"
	readCommitted   = "read committed"
	readUncommitted = "read uncommitted"
)

// The PostgreSQL versions from which clients choose features, in query.DefaultDatabase and in a PostgreSQL database.
const (
	ServerVersion         = "16.0 (Quorate)"
	PostgresServerVersion = "18.0 (Quorate)"
)

// modeDefaults has the name of the default for each setting that lasts one transaction.
var modeDefaults = map[string]string{
	TransactionReadOnly: DefaultPrefix + TransactionReadOnly, TransactionIsolation: DefaultTransactionIsolation,
	TransactionDeferrable: DefaultPrefix + TransactionDeferrable,
}

func isTransactionMode(name string) bool { return modeDefaults[name] != "" }

type definition struct {
	// reportedName is the spelling in ParameterStatus messages, or "" if SET causes none.
	reportedName string
	defaultValue string
	// normalize validates a new value and returns its stored form. It is nil for a constant.
	normalize func(value string) (string, error)
}

type definitionTable map[string]definition

var sharedDefinitions = definitionTable{
	DefaultPrefix + TransactionReadOnly:   {DefaultPrefix + TransactionReadOnly, "off", normalizeBool},
	DefaultPrefix + TransactionDeferrable: {"", "off", normalizeBool},
	TransactionReadOnly:                   {"", "", normalizeBool},
	TransactionDeferrable:                 {"", "", normalizeBool},
	BlockingTimeout:                       {"", serverDefault, normalizeBlockingTimeout},
	batched:                               {"", "off", normalizeBool},
	clientMinMessages:                     {"", "notice", requireChoice(messageLevels...)},
	"application_name":                    {"application_name", "", keepValue},
	"datestyle":                           {"DateStyle", "ISO, MDY", normalizeDateStyle},

	inHotStandby:            {"", "", nil},
	"server_encoding":       {"server_encoding", "UTF8", nil},
	"integer_datetimes":     {"integer_datetimes", "on", nil},
	"is_superuser":          {"is_superuser", "off", nil},
	"max_identifier_length": {"", "63", nil},

	// Other values of these would change the meaning of data, so they are refused.
	"client_encoding":             {"client_encoding", "UTF8", requireValue("UTF8", "utf-8", "'utf-8'", "unicode", "sql_ascii")},
	"standard_conforming_strings": {"standard_conforming_strings", "on", requireValue("on", "true")},

	// The server always gives the strongest form.
	"synchronous_commit": {"", "on", replaceValue("on")},

	// Drivers and tools set these, and they have nothing to act on.
	"escape_string_warning": {"", "on", normalizeBool},
	"jit":                   {"", "off", normalizeBool},
}

var defaultDatabaseDefinitions = sharedDefinitions.extend(definitionTable{
	lockTimeout:                 {"", "0", normalizeDuration},
	statementTimeout:            {"", "0", normalizeDuration},
	idleTransactionTimeout:      {"", "0", normalizeDuration},
	idleSessionTimeout:          {"", "0", normalizeDuration},
	TransactionIsolation:        {"", "", normalizeAnyIsolation},
	DefaultTransactionIsolation: {"", readCommitted, normalizeAnyIsolation},
	allowsReadCommitted:         {"", "off", normalizeBool},

	"server_version":     {"server_version", ServerVersion, nil},
	"server_version_num": {"", "160000", nil},
	"lc_collate":         {"", "C", nil},
	"lc_ctype":           {"", "C.UTF-8", nil},

	timeZone:             {"TimeZone", query.DefaultTimeZone, requireUTC},
	"intervalstyle":      {"IntervalStyle", "postgres", requireValue("postgres")},
	"extra_float_digits": {"", "1", requireValue("1", "2", "3")},
	SearchPath:           {"", "public", requirePublicSchema},
	"bytea_output":       {"", "hex", requireValue("hex")},
})

var postgresDefinitions = sharedDefinitions.extend(definitionTable{
	lockTimeout:                 {"", "0", normalizePostgresDuration},
	statementTimeout:            {"", "0", normalizePostgresDuration},
	idleTransactionTimeout:      {"", "0", normalizePostgresDuration},
	idleSessionTimeout:          {"", "0", normalizePostgresDuration},
	TransactionIsolation:        {"", "", normalizeIsolation},
	DefaultTransactionIsolation: {"", readCommitted, normalizeIsolation},
	timeZone:                    {"TimeZone", query.DefaultTimeZone, normalizeTimeZone},
	"intervalstyle":             {"IntervalStyle", "postgres", requireChoice(intervalStyles...)},
	"extra_float_digits":        {"", "1", requireInteger(-15, 3)},
	SearchPath:                  {SearchPath, query.DefaultSearchPath, keepValue},
	"bytea_output":              {"", "hex", requireChoice("hex", "escape")},
	"check_function_bodies":     {"", "on", normalizeBool},
	ReportExecutor:              {"", "auto", requireChoice("auto", "never", "always", "required")},

	SessionAuthorization:        {"", "", keepValue},
	Role:                        {"", "none", keepValue},
	"server_version":            {"server_version", PostgresServerVersion, nil},
	"server_version_num":        {"", "180000", nil},
	"block_size":                {"", "8192", nil},
	"max_connections":           {"", "16384", nil},
	"max_function_args":         {"", "100", nil},
	"max_index_keys":            {"", "32", nil},
	"max_prepared_transactions": {"", "0", nil},
	"max_replication_slots":     {"", "64", nil},
	"max_wal_senders":           {"", "64", nil},
	"shared_preload_libraries":  {"", "", nil},
	"wal_level":                 {"", "logical", nil},
	"data_directory_mode":       {"", "0700", nil},

	// Other values of these select behavior that is not implemented.
	"array_nulls":                 {"", "on", requireValue("on", "true")},
	"backslash_quote":             {"", "safe_encoding", requireValue("safe_encoding")},
	"default_table_access_method": {"", "heap", requireValue("heap")},
	"default_tablespace":          {"", "", requireValue("", "pg_default")},
	"default_with_oids":           {"", "off", requireValue("off", "false")},
	"lc_monetary":                 {"", "C", requireValue("C")},
	"lc_numeric":                  {"", "C", requireValue("C")},
	"lc_time":                     {"", "C", requireValue("C")},
	"quote_all_identifiers":       {"", "off", requireValue("off", "false")},
	"session_replication_role":    {"", "origin", requireValue("origin")},
	"transaction_timeout":         {"", "0", requireValue("0")},
	"transform_null_equals":       {"", "off", requireValue("off", "false")},

	// These tune or restrict parts of PostgreSQL that have no counterpart.
	"client_connection_check_interval": {"", "0", normalizePostgresDuration},
	"deadlock_timeout":                 {"", "1s", normalizePostgresDuration},
	"default_statistics_target":        {"", "100", requireInteger(1, 10000)},
	"default_text_search_config":       {"", "pg_catalog.english", keepValue},
	"effective_cache_size":             {"", "4GB", keepValue},
	"from_collapse_limit":              {"", "8", requireInteger(1, math.MaxInt32)},
	"join_collapse_limit":              {"", "8", requireInteger(1, math.MaxInt32)},
	"lc_messages":                      {"", "C", keepValue},
	"log_min_duration_statement":       {"", "-1", keepValue},
	"log_statement":                    {"", "none", keepValue},
	"maintenance_work_mem":             {"", "64MB", keepValue},
	"max_parallel_maintenance_workers": {"", "2", requireInteger(0, 1024)},
	"max_parallel_workers_per_gather":  {"", "2", requireInteger(0, 1024)},
	"password_encryption":              {"", "scram-sha-256", keepValue},
	"plan_cache_mode":                  {"", "auto", requireChoice("auto", "force_generic_plan", "force_custom_plan")},
	"random_page_cost":                 {"", "4", keepValue},
	"restrict_nonsystem_relation_kind": {"", "", keepValue},
	"row_security":                     {"", "on", normalizeBool},
	"synchronize_seqscans":             {"", "on", normalizeBool},
	"tcp_keepalives_count":             {"", "0", keepValue},
	"tcp_keepalives_idle":              {"", "0", keepValue},
	"tcp_keepalives_interval":          {"", "0", keepValue},
	"temp_buffers":                     {"", "8MB", keepValue},
	"work_mem":                         {"", "4MB", keepValue},
	"xmloption":                        {"", "content", requireChoice("content", "document")},
}).extend(definePlannerSwitches())

func definePlannerSwitches() definitionTable {
	const methods = "bitmapscan hashagg hashjoin incremental_sort indexonlyscan indexscan material memoize mergejoin nestloop seqscan sort tidscan"
	table := definitionTable{}
	for method := range strings.FieldsSeq(methods) {
		table["enable_"+method] = definition{"", "on", normalizeBool}
	}
	return table
}

func (t definitionTable) extend(additions definitionTable) definitionTable {
	extended := maps.Clone(t)
	maps.Copy(extended, additions)
	return extended
}

func (t definitionTable) listNames() []string { return slices.Sorted(maps.Keys(t)) }

// findValue returns the value that findChanged has, or else the default.
func (t definitionTable) findValue(name string, findChanged func(name string) (string, bool)) (string, bool) {
	if value, found := findChanged(name); found {
		return value, true
	}
	if isTransactionMode(name) {
		return t.findValue(modeDefaults[name], findChanged)
	}
	setting, found := t[name]
	return setting.defaultValue, found
}

func (t definitionTable) normalizeValue(name, value string, isPostgres bool) (string, error) {
	setting, found := t[name]
	switch {
	case isInternal(name):
		return value, nil
	case !found && (!strings.Contains(name, ".") || strings.HasPrefix(name, "quorate.")):
		return "", newUnknownSettingError(name)
	case !found:
		return value, nil
	case setting.normalize == nil:
		return "", query.NewSQLError(sqlstate.CannotChangeParameter, "parameter %q cannot be changed", name)
	}
	normalized, err := setting.normalize(value)
	if err != nil {
		code := sqlstate.InvalidParameterValue
		if _, isUnsupported := errors.AsType[unsupportedValueError](err); isUnsupported && isPostgres {
			code = sqlstate.FeatureNotSupported
		}
		return "", query.NewSQLError(code, "invalid value %.64q for parameter %q: %v", value, name, err)
	}
	return normalized, nil
}

func newUnknownSettingError(name string) error {
	return query.NewSQLError(sqlstate.UndefinedObject, "unrecognized configuration parameter %.64q", name)
}
