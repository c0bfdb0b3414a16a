package pgwire

// executeLockCall goes together with command.KindAdvisoryLock.
func (c *connection) executeLockCall(run *execution) error { return c.executeSQL(run) }
