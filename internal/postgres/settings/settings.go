// Package settings holds the run-time parameters of PostgreSQL's protocol: their definitions, and their values in
// one session. As in PostgreSQL, changes are transactional. All names are in lower case.
//
// The client's node owns a Settings. A statement carries the changed values as a query.Settings, which the
// executing node reads with GetValue and GetFormats.
package settings

import (
	"strings"

	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/sqlstate"
)

const (
	maxSettingCount = 128
	maxSettingBytes = 1024
	// maxPostgresSettingBytes admits the claims of a JSON Web Token, which applications keep in custom settings.
	maxPostgresSettingBytes = 16 << 10
)

// Settings is the state of one session. It is not safe for concurrent use.
type Settings struct {
	// Current is the state in effect. Assigning an earlier value implements ROLLBACK TO.
	Current *Snapshot
	// initial is what RESET restores, committed is what a rollback restores, and reported is what
	// the client was last told, or nil.
	initial, committed, reported *Snapshot
	login                        Login
	definitions                  definitionTable
	isReportedLeader             bool
}

// IsPostgres reports whether the session is connected to a PostgreSQL database.
func (s *Settings) IsPostgres() bool { return s.login.Database != query.DefaultDatabase }

// ListNames returns the names of the predefined settings in order.
func (s *Settings) ListNames() []string { return s.definitions.listNames() }

// GetValue returns what SHOW displays.
func (s *Settings) GetValue(name string) (string, error) {
	switch {
	case name == inHotStandby:
		return formatBool(!s.login.IsLeader()), nil
	case name == TransactionReadOnly:
		return formatBool(s.Current.IsReadOnly || !s.login.IsLeader()), nil
	case s.IsPostgres() && name == SessionAuthorization:
		return GetSessionUser(s.Current.GetStatementSettings()), nil
	case s.IsPostgres():
	case name == timeZone:
		return query.DefaultTimeZone, nil
	case name == TransactionIsolation && s.Current.Isolation == service.IsolationSerializable,
		name == DefaultTransactionIsolation && !s.Current.allowsReadCommitted():
		return serializable, nil
	}
	value, found := s.Current.findValue(name)
	if !found {
		return "", newUnknownSettingError(name)
	}
	return value, nil
}

// SetValue changes a setting, until the end of the transaction if isLocal is set. A name with a
// prefix other than "quorate." defines a custom setting. SetValue retains neither string.
func (s *Settings) SetValue(name, value string, isLocal bool) error {
	if name == timeZone && strings.EqualFold(value, "local") {
		return s.ResetValue(timeZone, isLocal)
	}
	if role, _ := s.Current.findChangedValue(Role); name == SessionAuthorization && role != "" {
		if err := s.storeValue(Role, "none", isLocal); err != nil {
			return err
		}
	}
	normalized, err := s.definitions.normalizeValue(name, value, s.IsPostgres())
	if err != nil {
		return err
	}
	return s.storeValue(name, normalized, isLocal || isTransactionMode(name))
}

func (s *Settings) storeValue(name, value string, isLocal bool) error {
	if cached := s.Current.findTransition(name, value); cached != nil && isLocal {
		s.Current = cached
		return nil
	}
	next, maxBytes := s.Current.setValue(strings.Clone(name), strings.Clone(value), isLocal), maxSettingBytes
	if isInternal(name) {
		maxBytes = maxInternalSettingBytes
	} else if s.IsPostgres() {
		maxBytes = maxPostgresSettingBytes
	}
	if len(name)+len(value) > maxBytes || len(next.sessionValues)+len(next.localValues) > maxSettingCount {
		return query.NewSQLError(sqlstate.ProgramLimitExceeded,
			"parameter %.64q exceeds the limit of %d settings of %d bytes each", name, maxSettingCount, maxBytes)
	}
	s.Current = next
	return nil
}

// ResetValue restores the value that a setting had at the start of the session. An empty name
// stands for all settings but the role and the modes of the transaction.
func (s *Settings) ResetValue(name string, isLocal bool) error {
	if name == "" {
		previous := s.Current
		s.Current = s.initial
		for index, values := range [...]map[string]string{previous.sessionValues, previous.localValues} {
			for name, value := range values {
				if survivesResetAll(name) {
					s.Current = s.Current.setValue(name, value, index == 1)
				}
			}
		}
		return nil
	}
	value, _ := s.initial.findValue(name)
	if name == timeZone {
		return s.storeValue(timeZone, value, isLocal)
	}
	return s.SetValue(name, value, isLocal)
}

// EndTransaction drops local values, and the other changes of the transaction unless it committed.
func (s *Settings) EndTransaction(isCommitted bool) {
	if isCommitted {
		s.committed = s.Current.removeLocalValues()
	}
	s.Current = s.committed
}

// ReportChanges calls report for each setting that is due in a ParameterStatus message.
func (s *Settings) ReportChanges(report func(name, value string)) {
	if isLeader := s.login.IsLeader(); s.reported == nil || isLeader != s.isReportedLeader {
		s.isReportedLeader = isLeader
		report(inHotStandby, formatBool(!isLeader))
	}
	previous := s.reported
	if s.reported = s.Current; previous == s.Current || previous != nil && previous.differsOnlyInModes(s.Current) {
		return
	}
	for name, setting := range s.definitions {
		if setting.reportedName != "" && (previous == nil || hasChanged(name, previous, s.Current)) {
			value, _ := s.GetValue(name)
			report(setting.reportedName, value)
		}
	}
}

func hasChanged(name string, previous, current *Snapshot) bool {
	previousValue, _ := previous.findValue(name)
	currentValue, _ := current.findValue(name)
	return previousValue != currentValue
}

// differsOnlyInModes may be false for equal snapshots.
func (s *Snapshot) differsOnlyInModes(other *Snapshot) bool {
	for _, snapshot := range [...]*Snapshot{s, other} {
		for name := range snapshot.localValues {
			if !isTransactionMode(name) {
				return false
			}
		}
	}
	return s.removeLocalValues() == other.removeLocalValues()
}
