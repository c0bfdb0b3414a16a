package secure_test

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

var refusalPattern = regexp.MustCompile(`not authorized|needs the role|42501`)

func expectPermission(t *testing.T, description string, isAllowed bool, err error) {
	t.Helper()
	if isAllowed != (err == nil) || err != nil && !refusalPattern.MatchString(err.Error()) {
		t.Errorf("%s: error = %v, expected isAllowed = %t", description, err, isAllowed)
	}
}

func TestRolesHoldInEveryProtocol(t *testing.T) {
	t.Parallel()
	runner := startSecureCluster(t, 3)
	_, followers, err := runner.cluster.FindVoters(clustertest.NewContext(t))
	require.NoError(t, err)
	runner.expectSuccess("", "sql", "CREATE TABLE invoices (cents INTEGER); CREATE VIRTUAL TABLE notes USING fts5(content)")
	runner.expectSuccess("", "sql",
		"CREATE TABLE large (value INTEGER UNIQUE); INSERT INTO large SELECT value FROM generate_series(1, 50000)")
	const readers, writers = "read dml write", "dml write"
	for _, role := range []api.Role{api.RoleMonitor, api.RoleBackup, api.RoleRead, api.RoleDML, api.RoleWrite} {
		user := runner.addAccount(role, followers[0])
		for path, allowedRoles := range map[string]string{
			"/metrics": "monitor backup " + readers, "/cluster/queries/stats": "monitor backup " + readers, "/db/backup": "backup",
			"/cluster/users": "", "/debug/vars": "",
		} {
			_, err := user.sendRequest(http.MethodGet, path, "")
			expectPermission(t, user.name+" at "+path, strings.Contains(allowedRoles, user.name), err)
		}
		_, err := user.sendRequest(http.MethodDelete, "/cluster/queries?id=n1-0", "")
		expectPermission(t, user.name+" cancels", false, err)

		for protocol, runSQL := range user.connectProtocols() {
			for _, sql := range []string{"VACUUM", "REINDEX", "DROP TABLE large", "CREATE INDEX second ON large (value)"} {
				if role == api.RoleDML { // These would run as jobs.
					expectPermission(t, "dml over "+protocol+": "+sql, false, runSQL(sql))
				}
			}
			for sql, allowedRoles := range map[string]string{
				"SELECT * FROM invoices":                                  readers,
				"INSERT INTO invoices VALUES (1)":                         writers,
				"INSERT INTO notes VALUES ('paid')":                       writers,
				"DELETE FROM invoices":                                    writers,
				"CREATE TABLE IF NOT EXISTS t (a INTEGER)":                "write",
				"PRAGMA user_version = 7":                                 "write",
				"CREATE INDEX IF NOT EXISTS by_cents ON invoices (cents)": "write",
				"ANALYZE": "write",
				"INSERT INTO invoices VALUES (2); /**/ ALTER TABLE invoices ADD b TEXT; ALTER TABLE invoices DROP b": "write",
			} {
				description, isAllowed := user.name+" over "+protocol+": "+sql, strings.Contains(allowedRoles, user.name)
				expectPermission(t, description, isAllowed, runSQL(sql))
				if protocol != "http" && role == api.RoleDML {
					require.NoError(t, runSQL("BEGIN"))
					require.NoError(t, runSQL("SELECT * FROM invoices"))
					expectPermission(t, description+" in a transaction", isAllowed, runSQL(sql))
					require.NoError(t, runSQL("COMMIT"))
				}
			}
		}
	}
}

func TestAuditLogRecordsEachKindOfEvent(t *testing.T) {
	t.Parallel()
	auditPath, backupPath := filepath.Join(t.TempDir(), "audit.json"), filepath.Join(t.TempDir(), "backup.db")
	runner := commandRunner{t, clustertest.Start(t, localcluster.Options{
		NodeCount: 1, Secure: true, ServeArguments: []string{"--audit-log-file", auditPath},
	})}
	node := runner.cluster.Nodes()[0]
	runner.expectSuccess("", "sql", "CREATE TABLE invoices (note DEFAULT 'confidential')")
	runner.expectSuccess("", "backup", backupPath)
	runner.expectSuccess("", "restore", "--overwrite", backupPath)
	runner.expectFailure("", "member", "resize", "3")
	reader := runner.addAccount(api.RoleRead, node)
	for range 2 { // The user is denied, and then unknown.
		for _, runSQL := range reader.connectProtocols() {
			if runSQL("DROP TABLE invoices") == nil {
				t.Fatal("a user without the write role dropped a table")
			}
		}
		runner.expectSuccess("", "user", "remove", reader.name)
	}

	content, err := os.ReadFile(auditPath)
	require.NoError(t, err)
	type record struct{ Event, User, Protocol, SQL, Name, Outcome string }
	var actual []record
	for line := range strings.Lines(string(content)) {
		actual = append(actual, record{})
		require.NoError(t, json.Unmarshal([]byte(line), &actual[len(actual)-1]))
	}
	expected := []record{
		{Event: "schema", User: "quorate", Protocol: "http", SQL: "CREATE TABLE invoices (note DEFAULT ?)", Outcome: "ok"},
		{Event: "backup", User: "quorate", Protocol: "http", Outcome: "ok"},
		{Event: "restore", User: "quorate", Protocol: "http", Outcome: "ok"},
		{Event: "membership", User: "quorate", Protocol: "http", Outcome: "invalid"},
		{Event: "user", User: "quorate", Protocol: "http", Name: "read", Outcome: "ok"},
	}
	for _, protocol := range []string{"http", "postgres", "libsql"} {
		for _, event := range []string{"login", "denied", "login_failed"} {
			expected = append(expected, record{Event: event, User: "read", Protocol: protocol})
		}
	}
	missing := slices.DeleteFunc(expected, func(candidate record) bool { return slices.Contains(actual, candidate) })
	if len(missing) > 0 || strings.Contains(string(content), runner.cluster.Password()) {
		t.Fatalf("the audit log lacks %+v or holds the password:\n%s", missing, content)
	}
}
