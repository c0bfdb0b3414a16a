package upgrade

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

// buildPlaceholderQuery returns a query whose placeholders are numbered from 1 to distinctCount.
func buildPlaceholderQuery(prefix string, placeholderCount, distinctCount int) string {
	placeholders := make([]string, placeholderCount)
	for index := range placeholders {
		placeholders[index] = fmt.Sprint(prefix, index%distinctCount+1)
	}
	return "SELECT 1 IN (" + strings.Join(placeholders, ", ") + ");"
}

func TestReplayRefusesStatementsWhoseBehaviorHasChanged(t *testing.T) {
	const dropParentFormat = "CREATE TABLE parent (a %s); CREATE TABLE child (a REFERENCES parent (a)); DROP TABLE parent"
	for name, test := range map[string]struct {
		sql         string
		isUncertain bool
	}{
		"distinct placeholders":         {strings.Repeat(buildPlaceholderQuery("$", 300, 300), 2), false},
		"few repeated placeholders":     {strings.Repeat(buildPlaceholderQuery("$", 200, 2), 2), false},
		"many repeated placeholders":    {buildPlaceholderQuery("$", 300, 2), true},
		"placeholders above the limit":  {buildPlaceholderQuery("$", 33000, 300), true},
		"many numbered question marks":  {buildPlaceholderQuery("?", 300, 300), true},
		"usual pragma values":           {"PRAGMA foreign_keys = 'OFF'; PRAGMA foreign_keys(1); PRAGMA user_version = 2", false},
		"pragma value that was false":   {"PRAGMA foreign_keys = 2", true},
		"signed pragma value":           {"PRAGMA defer_foreign_keys(+2)", true},
		"altered column":                {"CREATE TABLE t (a); ALTER TABLE t ALTER COLUMN a TO a NOT NULL", true},
		"renamed column":                {"CREATE TABLE t (a); ALTER TABLE t RENAME COLUMN a TO b", false},
		"new foreign key":               {fmt.Sprintf(dropParentFormat, "UNIQUE"), false},
		"new foreign key with mismatch": {fmt.Sprintf(dropParentFormat, ""), true},
	} {
		t.Run(name, func(t *testing.T) {
			store := pagestoretest.OpenStore(t, pagestore.Options{})
			replayer, err := NewReplayer(database.New(store, database.Options{TemporaryDirectory: t.TempDir()}))
			require.NoError(t, err)
			defer replayer.Close()
			var run commandRun
			run.Request.Statements = []query.Statement{{SQL: test.sql}}
			if _, err := replayer.replayTransaction(&run, 0, 1); errors.Is(err, ErrUncertain) != test.isUncertain {
				t.Fatalf("error = %v with isUncertain = %t", err, test.isUncertain)
			}
		})
	}
}

func TestReplayRefusesParameterNamesWithAPrefix(t *testing.T) {
	for name, isUncertain := range map[string]bool{"a": false, ":a": true, "@a": true, "$a": true} {
		err := new(Replayer).checkUnchangedBehavior([]query.Statement{{SQL: "SELECT :a", Names: []string{name}}})
		if errors.Is(err, ErrUncertain) != isUncertain {
			t.Errorf("name %q: error = %v, expected isUncertain = %t", name, err, isUncertain)
		}
	}
}
