package settings

import "quorate/internal/query"

// The internal settings hold the state of a session that a rollback undoes. Clients cannot name them, because every
// name that they send is folded to lower case. An empty value is the default.
const (
	// TemporarySchema is set while the session has a temporary schema. Its value says what the end of a transaction does.
	TemporarySchema = "Temporary schema"
	// TemporaryRoutines holds the result of catalog.EncodeRoutines for the functions in pg_temp.
	TemporaryRoutines = "Temporary routines"
	// ListenedChannels holds the channels of LISTEN, each followed by a NUL.
	ListenedChannels = "Listened channels"
)

// The values of TemporarySchema. Each applies unless a later one does.
const (
	CommitPreservesRows = "preserve"
	CommitDeletesRows   = "delete"
	CommitDropsTables   = "drop"
)

// The settings that select the role of a session. The executing node checks them.
const (
	Role                 = "role"
	SessionAuthorization = "session_authorization"
)

// maxInternalSettingBytes bounds what each statement of the session carries.
const maxInternalSettingBytes = 4 << 20

func isInternal(name string) bool {
	return name == TemporarySchema || name == TemporaryRoutines || name == ListenedChannels
}

// survivesResetAll reports whether RESET ALL keeps a setting.
func survivesResetAll(name string) bool {
	return isInternal(name) || isTransactionMode(name) || name == Role || name == SessionAuthorization
}

// GetSessionUser returns the result of session_user.
func GetSessionUser(s *query.Settings) string {
	if name, _ := s.FindValue(SessionAuthorization); name != "" {
		return name
	}
	return s.User
}
