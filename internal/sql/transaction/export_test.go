package transaction

import "fmt"

// FormatLastEntry describes what the commit would do for the last statement. It is empty if that was not logged.
func (t *Transaction) FormatLastEntry() string {
	if !t.hasLoggedLastRun {
		return ""
	}
	observed := &t.log.Observations[len(t.log.Observations)-1]
	return fmt.Sprintf("repetition %d, locks %v, changes %q", observed.Repetition, observed.Locks, observed.Changes)
}

// UsesWriteSet reports whether t has needed no private pages so far.
func (t *Transaction) UsesWriteSet() bool { return t.readCommitted.usesWriteSet }
