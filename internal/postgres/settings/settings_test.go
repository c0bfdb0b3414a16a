package settings

import (
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/postgres/types"
	"quorate/internal/service"
)

func newSettings(t *testing.T, database string, parameters map[string]string) *Settings {
	s, err := New(Login{Database: database, User: "clerk", IsLeader: func() bool { return true }}, parameters)
	require.NoError(t, err)
	return s
}

func TestDefaultDatabaseIsSerializableUnlessTheClientOptsOut(t *testing.T) {
	for _, test := range []struct {
		database, options, level string
		expected                 service.Isolation
	}{
		{"quorate", "", readCommitted, service.IsolationSerializable},
		{"quorate", "-c quorate.read_committed=on", readCommitted, service.IsolationReadCommitted},
		{"quorate", "-c quorate.read_committed=on", "repeatable read", service.IsolationSerializable},
		{"billing", "", readUncommitted, service.IsolationReadCommitted},
		{"billing", "", "repeatable read", service.IsolationSerializable},
	} {
		s := newSettings(t, test.database, map[string]string{"options": test.options})
		if require.NoError(t, s.SetValue(TransactionIsolation, test.level, false)); s.Current.Isolation != test.expected {
			t.Errorf("%+v: isolation = %d", test, s.Current.Isolation)
		}
	}
}

func TestStatementCarriesSessionAndLocalValues(t *testing.T) {
	s := newSettings(t, "billing", map[string]string{"TimeZone": "asia/tokyo", "options": `-c search_path=a,\ b`})
	require.NoError(t, s.SetValue("intervalstyle", "ISO_8601", true))
	sent := s.Current.GetStatementSettings()
	if formats := GetFormats(sent); sent.SearchPath != "a, b" || sent.TimeZone != "Asia/Tokyo" || formats.IntervalStyle != types.IntervalISO8601 {
		t.Errorf("settings %+v with the formats %+v lack a value", sent, formats)
	}
	s.EndTransaction(true)
	for name, expected := range map[string]string{"intervalstyle": "postgres", TransactionIsolation: readCommitted, SessionAuthorization: "clerk"} {
		if actual, _ := GetValue(s.Current.GetStatementSettings(), name); actual != expected {
			t.Errorf("%s = %q after the transaction, expected %q", name, actual, expected)
		}
	}
}

func TestCachedTransitionsAreBounded(t *testing.T) {
	s := newSettings(t, "billing", nil)
	for index := range 1000 {
		require.NoError(t, s.SetValue(TransactionReadOnly, formatBool(index%2 == 0), false))
	}
	var countSnapshots func(*Snapshot) int
	countSnapshots = func(snapshot *Snapshot) int {
		count := 1
		for _, cached := range snapshot.transitions {
			count += countSnapshots(cached.next)
		}
		return count
	}
	if count := countSnapshots(s.initial); count != 2 {
		t.Errorf("the session retains %d snapshots, expected 2", count)
	}
}
