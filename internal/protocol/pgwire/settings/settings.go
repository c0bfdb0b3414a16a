// Package settings holds the run-time parameters of one PostgreSQL session. As in PostgreSQL,
// changes are transactional. All names are in lower case.
package settings

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"quorate/internal/sql/sqlstate"
)

const (
	maxSettingCount = 128
	maxSettingBytes = 1024
)

// Snapshot is an immutable state of all settings.
type Snapshot struct {
	// sessionValues outlive the transaction. localValues override them until it ends.
	sessionValues, localValues map[string]string

	// IsReadOnly reports whether the client made the transaction read-only.
	IsReadOnly bool
	// These timeouts are 0 if the client set none.
	StatementTimeout, LockTimeout, IdleTransactionTimeout, IdleSessionTimeout time.Duration
	// BlockingTimeout and IsBatched have the meanings of the fields of query.Request.
	BlockingTimeout time.Duration
	IsBatched       bool
	// ClientTimeZone is the zone other than UTC that the driver asked for at startup, until the client selects UTC.
	// While it is set, a statement that depends on the time zone must fail.
	ClientTimeZone string
	// SuppressesWarnings is set if client_min_messages is error.
	SuppressesWarnings bool
}

func newSnapshot(sessionValues, localValues map[string]string) *Snapshot {
	s := &Snapshot{sessionValues: sessionValues, localValues: localValues}
	getValue := func(name string) string {
		value, _ := s.findValue(name)
		return value
	}
	s.IsReadOnly = cmp.Or(getValue(TransactionReadOnly), getValue(DefaultTransactionReadOnly)) == "on"
	s.StatementTimeout = parseDuration(getValue(statementTimeout))
	s.LockTimeout = parseDuration(getValue(lockTimeout))
	s.IdleTransactionTimeout = parseDuration(getValue(idleTransactionTimeout))
	s.IdleSessionTimeout = parseDuration(getValue(idleSessionTimeout))
	s.BlockingTimeout = parseBlockingTimeout(getValue(BlockingTimeout))
	s.IsBatched = getValue(batched) == "on"
	s.SuppressesWarnings = getValue(clientMinMessages) == "error"
	if zone := getValue(timeZone); zone != serverTimeZone {
		s.ClientTimeZone = zone
	}
	return s
}

func (s *Snapshot) findValue(name string) (string, bool) {
	for _, values := range []map[string]string{s.localValues, s.sessionValues} {
		if value, found := values[name]; found {
			return value, true
		}
	}
	setting, found := definitions[name]
	return setting.defaultValue, found
}

// Settings is the state of one session. It is not safe for concurrent use.
type Settings struct {
	// Current is the state in effect. Assigning an earlier value implements ROLLBACK TO.
	Current *Snapshot
	// initial is what RESET restores, committed is what a rollback restores, and reported is what
	// the client was last told, or nil.
	initial, committed, reported *Snapshot
	isLeader                     func() bool
	isReportedLeader             bool
}

// New returns the settings for the parameters of a startup message, without user and database.
// A node for which isLeader returns false presents itself as a hot standby.
func New(parameters map[string]string, isLeader func() bool) (*Settings, error) {
	s := &Settings{Current: newSnapshot(nil, nil), isLeader: isLeader}
	values, err := parseOptions(parameters["options"])
	if err != nil {
		return nil, err
	}
	// JDBC sends the time zone of its JVM unasked, so that zone must not fail the connection. Any other
	// client names a zone only if its user did.
	isJDBC := parameters["DateStyle"] == "ISO"
	for name, value := range parameters {
		switch {
		case name == "TimeZone" && isJDBC:
			normalized, _ := normalizeTimeZone(value)
			if err := s.storeValue(timeZone, cmp.Or(normalized, value), false); err != nil {
				return nil, err
			}
		case name != "options":
			values[name] = value
		}
	}
	for name, value := range values {
		if err := s.SetValue(strings.ToLower(name), value, false); err != nil {
			return nil, err
		}
	}
	s.EndTransaction(true)
	s.initial = s.Current
	return s, nil
}

const escapedSpace = "\x00" // A startup parameter cannot contain NUL.

var optionUnescaper = strings.NewReplacer(`\\`, `\`, `\ `, escapedSpace)

// parseOptions parses "-c name=value --name=value", in which a backslash escapes a space.
func parseOptions(options string) (map[string]string, error) {
	values := map[string]string{}
	for option := range strings.FieldsSeq(optionUnescaper.Replace(options)) {
		if option == "-c" {
			continue
		}
		option = strings.ReplaceAll(option, escapedSpace, " ")
		name, value, found := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(option, "-c"), "--"), "=")
		if !found {
			return nil, sqlstate.NewError(sqlstate.SyntaxError, "startup option %q is not of the form -c name=value", option)
		}
		values[strings.ReplaceAll(name, "-", "_")] = value
	}
	return values, nil
}

// ListNames returns the names of the predefined settings in order.
func ListNames() []string { return slices.Sorted(maps.Keys(definitions)) }

// GetValue returns what SHOW displays.
func (s *Settings) GetValue(name string) (string, error) {
	switch name {
	case inHotStandby:
		return formatBool(!s.isLeader()), nil
	case timeZone:
		return serverTimeZone, nil
	case TransactionReadOnly:
		return formatBool(s.Current.IsReadOnly || !s.isLeader()), nil
	}
	value, found := s.Current.findValue(name)
	if !found {
		return "", newUnknownSettingError(name)
	}
	return value, nil
}

func newUnknownSettingError(name string) error {
	return sqlstate.NewError(sqlstate.UndefinedObject, "unrecognized configuration parameter %.64q", name)
}

// SetValue changes a setting, until the end of the transaction if isLocal is set. A name with a
// prefix other than "quorate." defines a custom setting. SetValue retains neither string.
func (s *Settings) SetValue(name, value string, isLocal bool) error {
	if name == timeZone && strings.EqualFold(value, "local") {
		return s.ResetValue(timeZone, isLocal)
	}
	setting, found := definitions[name]
	if !found {
		if !strings.Contains(name, ".") || strings.HasPrefix(name, "quorate.") {
			return newUnknownSettingError(name)
		}
		setting.normalize = keepValue
	}
	if setting.normalize == nil {
		return sqlstate.NewError(sqlstate.CannotChangeParameter, "parameter %q cannot be changed", name)
	}
	normalized, err := setting.normalize(value)
	if err != nil {
		return sqlstate.NewError(sqlstate.InvalidParameterValue, "invalid value %.64q for parameter %q: %v", value, name, err)
	}
	return s.storeValue(strings.Clone(name), strings.Clone(normalized), isLocal || name == TransactionReadOnly)
}

func (s *Settings) storeValue(name, value string, isLocal bool) error {
	sessionValues, localValues := maps.Collect(maps.All(s.Current.sessionValues)), maps.Collect(maps.All(s.Current.localValues))
	if isLocal {
		localValues[name] = value
	} else {
		sessionValues[name] = value
		delete(localValues, name)
	}
	if len(name)+len(value) > maxSettingBytes || len(sessionValues)+len(localValues) > maxSettingCount {
		return sqlstate.NewError(sqlstate.ProgramLimitExceeded,
			"parameter %.64q exceeds the limit of %d settings of %d bytes each", name, maxSettingCount, maxSettingBytes)
	}
	s.Current = newSnapshot(sessionValues, localValues)
	return nil
}

// ResetValue restores the value that a setting had at the start of the session. An empty name
// stands for all settings but the access mode of the transaction.
func (s *Settings) ResetValue(name string, isLocal bool) error {
	if name == "" {
		accessMode, hasAccessMode := s.Current.localValues[TransactionReadOnly]
		if s.Current = s.initial; hasAccessMode {
			return s.storeValue(TransactionReadOnly, accessMode, true)
		}
		return nil
	}
	value, _ := s.initial.findValue(name)
	if name == timeZone {
		return s.storeValue(timeZone, value, isLocal)
	}
	if name == TransactionReadOnly {
		value = formatBool(s.initial.IsReadOnly)
	}
	return s.SetValue(name, value, isLocal)
}

// EndTransaction drops local values, and the other changes of the transaction unless it committed.
func (s *Settings) EndTransaction(isCommitted bool) {
	if isCommitted && s.Current != s.committed {
		s.committed = newSnapshot(s.Current.sessionValues, nil)
	}
	s.Current = s.committed
}

// ReportChanges calls report for each setting that is due in a ParameterStatus message.
func (s *Settings) ReportChanges(report func(name, value string)) {
	if isLeader := s.isLeader(); s.reported == nil || isLeader != s.isReportedLeader {
		s.isReportedLeader = isLeader
		report(inHotStandby, formatBool(!isLeader))
	}
	if s.reported == s.Current {
		return
	}
	for name, setting := range definitions {
		if setting.reportedName != "" && (s.reported == nil || s.hasChanged(name)) {
			value, _ := s.GetValue(name)
			report(setting.reportedName, value)
		}
	}
	s.reported = s.Current
}

func (s *Settings) hasChanged(name string) bool {
	previous, _ := s.reported.findValue(name)
	current, _ := s.Current.findValue(name)
	return previous != current
}
