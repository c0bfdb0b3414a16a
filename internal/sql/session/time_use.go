package session

// ForgetTime starts the period of HasReadTime.
func (s *Session) ForgetTime() { s.host.setEnvironment(nil) }

// HasReadTime reports whether a statement has used the current time or a random value.
func (s *Session) HasReadTime() bool { return s.host.isSet }
