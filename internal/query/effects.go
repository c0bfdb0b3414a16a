package query

// Effects is what a statement for a PostgreSQL database reports to the client's session, beside its rows.
type Effects struct {
	// Notices are sent before the statement's completion or error.
	Notices []Notice
	// SettingChanges holds the calls of set_config, in order. They are ignored if the statement failed.
	SettingChanges []SettingChange
	// Sequences holds the last value that the statement drew from each sequence, the most recent last.
	Sequences []SequenceValue
	// LockRequest, if set, is the call for whose answer the statement has failed.
	LockRequest *LockCall
	// UsedLockAnswers is empty, or has an element for each of Statement.LockAnswers.
	UsedLockAnswers []bool
}

// Notice is a message that does not end its statement.
type Notice struct {
	// Severity is WARNING, NOTICE, INFO, LOG or DEBUG. Code is a SQLSTATE.
	Severity, Code        string
	Message, Detail, Hint string
}

// SettingChange is the effect of SET or RESET.
type SettingChange struct {
	// Name is in lower case.
	Name, Value string
	// IsLocal limits the change to the current transaction. IsReset restores the session's initial value.
	IsLocal, IsReset bool
}

// SequenceValue is a result of nextval, which currval and lastval repeat.
type SequenceValue struct {
	SequenceOID uint32
	Value       int64
}
