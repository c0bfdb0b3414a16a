package engine

// RecordViolations may be called by the argument of RunWithEnvironment. CheckDeferredKeys can then explain a violation by
// the rows that it changes afterwards.
func (e *Executor) RecordViolations() { e.Violations.startWrite(true) }
