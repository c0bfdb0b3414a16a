package pgwire

import (
	"os"
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

// Each line of the script runs on both servers, which must give the same result or the same SQLSTATE.
// A prefix changes that:
//
//	refused SQL        PostgreSQL accepts it, and Quorate refuses it with a hint
//	invalid SQL        both refuse it, with any SQLSTATE
//	untranslated SQL   Quorate runs it with SQLite's typing, as over HTTP
//	quorate SQL        only Quorate runs it, and "postgres SQL" only PostgreSQL
func TestScriptsMatchPostgreSQL(t *testing.T) {
	for _, name := range []string{"billing", "semantics", "names"} {
		t.Run(name, func(t *testing.T) { compareScript(t, "testdata/"+name+".sql") })
	}
}

func compareScript(t *testing.T, path string) {
	node := newTestNode(t)
	_, url := startServer(t, node, Options{})
	client := connectClient(t, url)
	reference := connectClient(t, createPostgreSQLSchema(t))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for index, line := range strings.Split(string(content), "\n") {
		switch prefix, sql, _ := strings.Cut(line, " "); prefix {
		case "", "--":
		case "quorate":
			if err := getStatementError(t, client, sql); err != nil {
				t.Errorf("line %d: %s: %v", index+1, line, err)
			}
		case "postgres":
			executeSQL(t, reference, sql)
		case "untranslated":
			executeUntranslated(t, node, sql)
			executeSQL(t, reference, sql)
		case "refused", "invalid":
			actual, expected := runGenerated(t, client, sql, nil), runGenerated(t, reference, "BEGIN; "+sql, nil)
			executeSQL(t, reference, "ROLLBACK")
			if actual.failure == nil || (expected.failure == nil) != (prefix == "refused") || prefix == "refused" && actual.failure.Hint == "" {
				t.Errorf("line %d: %s\nQuorate    %s\nPostgreSQL %s", index+1, line, actual.text, expected.text)
			}
		default:
			actual, expected := runGenerated(t, client, line, nil), runGenerated(t, reference, line, nil)
			if actual.failure != nil && expected.failure != nil && actual.failure.Code == expected.failure.Code {
				continue
			}
			if actual.text != expected.text {
				t.Errorf("line %d: %s\n%s", index+1, line, formatDifference(actual, expected))
			}
		}
	}
}
