package clientsession

import (
	"slices"
	"strconv"
	"strings"

	"quorate/internal/postgres/settings"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/sqlstate"
)

// maxSequenceCount bounds the values that a session keeps for currval. The least recently used sequence is forgotten.
const maxSequenceCount = 4096

var (
	// ErrLateBlockingTimeout refuses a change of a setting that the transaction has already sent.
	ErrLateBlockingTimeout = query.NewSQLError(sqlstate.ActiveTransaction,
		"%s must be set before the first statement of a transaction", settings.BlockingTimeout)
	errLateIsolation = query.NewSQLError(sqlstate.ActiveTransaction, "SET TRANSACTION ISOLATION LEVEL must be called before any query")
	errLateReadWrite = query.NewSQLError(sqlstate.ActiveTransaction, "transaction read-write mode must be set before any query")
)

// effects holds what statements have reported in query.Effects.
type effects struct {
	// settingChanges await ApplySettingChanges.
	settingChanges []query.SettingChange
	// sequences has one value for each sequence, the most recent last. No rollback undoes them.
	sequences []query.SequenceValue
	// hasDrawnValue applies to the current transaction.
	hasDrawnValue bool
}

func (e *effects) recordOutcome(outcome query.Outcome) {
	if outcome.Effects == nil {
		return
	}
	if outcome.Error == nil {
		e.settingChanges = append(e.settingChanges, outcome.Effects.SettingChanges...)
	}
	for _, drawn := range outcome.Effects.Sequences {
		index := slices.IndexFunc(e.sequences, func(kept query.SequenceValue) bool { return kept.SequenceOID == drawn.SequenceOID })
		if index >= 0 || len(e.sequences) == maxSequenceCount {
			e.sequences = slices.Delete(e.sequences, max(index, 0), max(index, 0)+1)
		}
		e.sequences, e.hasDrawnValue = append(e.sequences, drawn), true
	}
}

// GetSequenceValues returns the query.Statement.Sequences of the next statement.
func (s *Session) GetSequenceValues() []query.SequenceValue { return s.effects.sequences }

// DiscardSequenceValues makes currval and lastval fail until the next nextval.
func (s *Session) DiscardSequenceValues() { s.effects.sequences = nil }

// ApplySettingChanges applies the calls of set_config in the statements that have ended since the last call.
func (s *Session) ApplySettingChanges() error {
	changes := s.effects.settingChanges
	s.effects.settingChanges = nil
	for _, change := range changes {
		if err := s.ChangeSetting(change); err != nil {
			return err
		}
	}
	return nil
}

// GetSetting returns a string that is valid until the setting changes.
func (s *Session) GetSetting(name string) (string, error) {
	if name == IdempotencyKeySetting {
		return s.GetKey(), nil
	}
	return s.Settings.GetValue(name)
}

// ChangeSetting handles SET and RESET. It retains no string. A reset with an empty name applies to all settings.
func (s *Session) ChangeSetting(change query.SettingChange) (err error) {
	if change.IsReset && (change.Name == "" || change.Name == IdempotencyKeySetting) {
		s.resetKey()
	}
	if err := s.pinModes(change); err != nil {
		return err
	}
	previous := s.Settings.Current
	switch {
	case change.Name == IdempotencyKeySetting && change.IsReset:
	case change.Name == IdempotencyKeySetting:
		return s.setKey(change.Value, change.IsLocal)
	case change.IsReset:
		err = s.Settings.ResetValue(change.Name, change.IsLocal)
	case change.Name == settings.BlockingTimeout && s.IsOpen():
		return ErrLateBlockingTimeout
	default:
		err = s.Settings.SetValue(change.Name, change.Value, change.IsLocal)
	}
	switch current := s.Settings.Current; {
	case err != nil:
	case change.Name == settings.TransactionIsolation && current.Isolation != s.isolation && s.Traits.HasStatements:
		s.Settings.Current, err = previous, errLateIsolation
	case change.Name == settings.TransactionIsolation && current.Isolation != s.isolation && s.HasSavepoints() && s.Settings.IsPostgres():
		s.Settings.Current = previous
		err = query.NewSQLError(sqlstate.ActiveTransaction, "SET TRANSACTION ISOLATION LEVEL must not be called in a subtransaction")
	case change.Name == settings.TransactionIsolation:
		s.selectIsolation()
	case change.Name == settings.TransactionReadOnly && previous.IsReadOnly && !current.IsReadOnly && s.Traits.HasStatements && s.Settings.IsPostgres():
		s.Settings.Current, err = previous, errLateReadWrite
	}
	return err
}

// Discard returns an idle session to its state after the login.
func (s *Session) Discard() error {
	if s.status != StatusIdle || s.Traits.HasStatements {
		return query.NewSQLError(sqlstate.ActiveTransaction, "DISCARD ALL cannot run inside a transaction block")
	}
	s.Counters = Counters{}
	s.DiscardSequenceValues()
	s.ReleaseSessionLocks()
	return s.ChangeSetting(query.SettingChange{IsReset: true})
}

// ListModes returns the changes that give another transaction the modes of the current one.
func (s *Session) ListModes() []query.SettingChange {
	if s.failedModes != nil {
		return s.failedModes
	}
	level, _ := s.Settings.GetValue(settings.TransactionIsolation)
	if s.isolation != s.Settings.Current.Isolation { // The default has changed since the transaction began.
		level = [...]string{service.IsolationSerializable: "serializable", service.IsolationReadCommitted: "read committed"}[s.isolation]
	}
	isDeferrable, _ := s.Settings.GetValue(settings.TransactionDeferrable)
	return []query.SettingChange{
		{Name: settings.TransactionIsolation, Value: level},
		{Name: settings.TransactionReadOnly, Value: strconv.FormatBool(s.Settings.Current.IsReadOnly)},
		{Name: settings.TransactionDeferrable, Value: isDeferrable},
	}
}

// pinModes precedes change. In a block of a PostgreSQL database, a new default applies only to later transactions.
func (s *Session) pinModes(change query.SettingChange) error {
	if s.status != StatusInBlock || !s.Settings.IsPostgres() || change.Name != "" && !strings.HasPrefix(change.Name, settings.DefaultPrefix+"transaction_") {
		return nil
	}
	for _, mode := range s.ListModes() {
		if err := s.Settings.SetValue(mode.Name, mode.Value, true); err != nil {
			return err
		}
	}
	return nil
}
