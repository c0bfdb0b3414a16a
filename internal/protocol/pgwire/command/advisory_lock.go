package command

// LockCall is unused, and goes together with KindAdvisoryLock.
type LockCall struct{}

func parseLockCall(parser, string) (_ Command, found bool) { return Command{}, false }
