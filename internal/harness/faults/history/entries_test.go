package history

import (
	"errors"
	"testing"

	"quorate/internal/harness/require"
)

func TestEntryCheckerRejectsEachAnomaly(t *testing.T) {
	for name, entries := range map[string][]Entry{
		"valid":               {{2, 1, "b"}, {3, 1, "c"}},
		"other ID":            {{4, 1, "b"}, {3, 1, "c"}},
		"reused ID":           {{2, 1, "b"}, {1, 1, "c"}},
		"overwritten row":     {{2, 1, "b"}},
		"lost audit row":      {{2, 0, "b"}, {3, 1, "c"}},
		"row not rolled back": {{2, 1, "b"}, {3, 1, "c"}, {4, 1, "d"}},
	} {
		var checker EntryChecker
		require.NoError(t, checker.CheckEntries([]Entry{{1, 1, "a"}}, nil, map[int64]string{0: "a "}))
		err := checker.CheckEntries(entries, map[string]int64{"b": 2}, map[int64]string{1: "b c "})
		if errors.Is(err, ErrViolation) == (name == "valid") {
			t.Errorf("%s: error = %v", name, err)
		}
	}
}
