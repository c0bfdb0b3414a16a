package settings

import (
	"cmp"
	"maps"
	"time"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/service"
)

// maxTransitionCount bounds the successors that a Snapshot caches.
const maxTransitionCount = 4

// Snapshot is a state of all settings of one session. Its values never change.
type Snapshot struct {
	owner *Settings
	// sessionValues outlive the transaction. localValues override them until it ends.
	sessionValues, localValues map[string]string

	// IsReadOnly reports whether the client made the transaction read-only.
	IsReadOnly bool
	Isolation  service.Isolation
	// These timeouts are 0 if the client set none.
	StatementTimeout, LockTimeout, IdleTransactionTimeout, IdleSessionTimeout time.Duration
	// BlockingTimeout and IsBatched have the meanings of the fields of query.Request.
	BlockingTimeout time.Duration
	IsBatched       bool
	// ClientTimeZone applies to query.DefaultDatabase. It is the zone other than UTC that the driver asked for at
	// startup, until the client selects UTC. While it is set, a statement that depends on the time zone must fail.
	ClientTimeZone string
	// TemporarySchema and ListenedChannels are the values of the internal settings.
	TemporarySchema, ListenedChannels string
	// minMessageLevel is an index in messageLevels.
	minMessageLevel int

	// The other fields are computed on demand, so that a recurring transaction allocates nothing.
	statementSettings *query.Settings
	formats           *types.Context
	withoutLocals     *Snapshot
	transitions       []transition
}

// transition is the result of setting one mode of the transaction.
type transition struct {
	name, value string
	next        *Snapshot
}

func (s *Settings) newSnapshot(sessionValues, localValues map[string]string) *Snapshot {
	next := &Snapshot{owner: s, sessionValues: sessionValues, localValues: localValues}
	getValue := func(name string) string {
		value, _ := next.findValue(name)
		return value
	}
	getDuration := func(name string) time.Duration { return max(0, parseDuration(getValue(name))) }
	next.IsReadOnly = getValue(TransactionReadOnly) == "on"
	if level := getValue(TransactionIsolation); (level == readCommitted || level == readUncommitted) && next.allowsReadCommitted() {
		next.Isolation = service.IsolationReadCommitted
	}
	next.StatementTimeout, next.LockTimeout = getDuration(statementTimeout), getDuration(lockTimeout)
	next.IdleTransactionTimeout, next.IdleSessionTimeout = getDuration(idleTransactionTimeout), getDuration(idleSessionTimeout)
	next.BlockingTimeout = parseBlockingTimeout(getValue(BlockingTimeout))
	next.TemporarySchema, next.ListenedChannels = getValue(TemporarySchema), getValue(ListenedChannels)
	next.IsBatched = getValue(batched) == "on"
	next.minMessageLevel = findMessageLevel(getValue(clientMinMessages))
	if zone := getValue(timeZone); zone != query.DefaultTimeZone && !s.IsPostgres() {
		next.ClientTimeZone = zone
	}
	return next
}

func (s *Snapshot) allowsReadCommitted() bool {
	value, _ := s.findValue(allowsReadCommitted)
	return s.owner.IsPostgres() || value == "on"
}

func (s *Snapshot) findChangedValue(name string) (string, bool) {
	if value, found := s.localValues[name]; found {
		return value, true
	}
	value, found := s.sessionValues[name]
	return value, found
}

func (s *Snapshot) findValue(name string) (string, bool) {
	return s.owner.definitions.findValue(name, s.findChangedValue)
}

// ReportsSeverity reports whether client_min_messages admits a notice.
func (s *Snapshot) ReportsSeverity(severity string) bool {
	return severity == "INFO" || findMessageLevel(severity) >= s.minMessageLevel
}

// GetStatementSettings returns the query.Statement.Settings of a statement in PostgreSQL's dialect.
func (s *Snapshot) GetStatementSettings() *query.Settings {
	if s.statementSettings == nil {
		values := maps.Collect(maps.All(s.sessionValues))
		maps.Copy(values, s.localValues)
		s.statementSettings = query.NewSettings(s.owner.login.Database, s.owner.login.User, values)
	}
	return s.statementSettings
}

// GetFormats returns the context in which the values of a PostgreSQL database are formatted.
func (s *Snapshot) GetFormats() *types.Context {
	if s.formats == nil {
		s.formats = &types.Context{Settings: parseFormats(s.findChangedValue)}
	}
	return s.formats
}

func (s *Snapshot) removeLocalValues() *Snapshot {
	if len(s.localValues) > 0 && s.withoutLocals == nil {
		s.withoutLocals = s.owner.newSnapshot(s.sessionValues, nil)
	}
	return cmp.Or(s.withoutLocals, s)
}

// setValue returns the successor of s. It retains both strings.
func (s *Snapshot) setValue(name, value string, isLocal bool) *Snapshot {
	sessionValues, localValues := s.sessionValues, maps.Collect(maps.All(s.localValues))
	if !isLocal {
		sessionValues = maps.Collect(maps.All(sessionValues))
		if sessionValues[name] = value; value == "" && isInternal(name) {
			delete(sessionValues, name)
		}
		delete(localValues, name)
		return s.owner.newSnapshot(sessionValues, localValues)
	}
	_, isReplaced := localValues[name]
	localValues[name] = value
	next := s.owner.newSnapshot(sessionValues, localValues)
	next.withoutLocals = s.removeLocalValues()
	// Each cached transition adds a mode, which bounds the length of a chain of them.
	if isTransactionMode(name) && !isReplaced && len(s.transitions) < maxTransitionCount {
		s.transitions = append(s.transitions, transition{name, value, next})
	}
	return next
}

// findTransition returns the cached result of setValue for a local value, or nil.
func (s *Snapshot) findTransition(name, value string) *Snapshot {
	for _, cached := range s.transitions {
		if cached.name == name && cached.value == value {
			return cached.next
		}
	}
	return nil
}
