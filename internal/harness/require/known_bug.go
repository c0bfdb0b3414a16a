package require

import "testing"

// KnownBug marks a test as an expected failure. violation is the result of the test's check of the correct behavior:
// the test passes while it is an error, and fails once it is nil. bugName is the NAME of journal/bugs/NAME.md.
func KnownBug(t testing.TB, bugName string, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatalf("bug %s no longer shows: assert the correct behavior, and remove the bug from docs/known-issues.md", bugName)
	}
	t.Logf("expected failure for bug %s: %v", bugName, violation)
}
