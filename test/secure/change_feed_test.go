package secure_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"quorate/api"
	"quorate/client"
	"quorate/internal/harness/require"
)

var errBatchComplete = errors.New("the batch is complete")

func (a account) newClient() *client.Client {
	options := a.cluster.GetClientOptions()
	options.User, options.Password, options.DisableRetries = a.name, a.password, true
	connection, err := client.New(options)
	require.NoError(a.t, err)
	a.t.Cleanup(connection.Close)
	return connection
}

// readSnapshot returns the lines that arrive before the first commit or the failure.
func (a account) readSnapshot(slot string) (lines string, _ error) {
	err := a.newClient().FollowChanges(a.ctx, client.FeedOptions{Slot: slot, HasSnapshot: true}, func(change *client.Change) error {
		if lines += string(change.Line); change.Type == api.ChangeCommit {
			return errBatchComplete
		}
		return nil
	})
	if errors.Is(err, errBatchComplete) {
		return lines, nil
	}
	return lines, err
}

func (a account) runReplicationCommand(command string) error {
	config, err := pgconn.ParseConfig(a.node.PostgresURL())
	require.NoError(a.t, err)
	config.User, config.Password, config.Database, config.RuntimeParams["replication"] = a.name, a.password, "postgres", "database"
	connection, err := pgconn.ConnectConfig(a.ctx, config)
	require.NoError(a.t, err)
	defer connection.Close(a.ctx)
	return connection.Exec(a.ctx, command).Close()
}

func TestFeedRespectsRolesAndPrivileges(t *testing.T) {
	t.Parallel()
	runner := startSecureCluster(t, 1)
	accounts := map[api.Role]account{}
	for _, role := range []api.Role{api.RoleMonitor, api.RoleRead, api.RoleDML, api.RoleWrite, api.RoleAdmin} {
		accounts[role] = runner.addAccount(role, runner.cluster.Nodes()[0])
	}
	reader, writer := accounts[api.RoleRead], accounts[api.RoleWrite]
	session, err := accounts[api.RoleAdmin].connectDatabase("postgres")
	require.NoError(t, err)
	expectRefusal := func(description, expectedText string, err error) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("%s: error = %v, expected %q", description, err, expectedText)
		}
	}
	require.NoError(t, session(`CREATE TABLE invoice (note text); CREATE TABLE salary (note text); CREATE SCHEMA private; CREATE TABLE private.bonus (note text);
		INSERT INTO invoice VALUES ('visible'); INSERT INTO salary VALUES ('secret'); INSERT INTO private.bonus VALUES ('secret');
		GRANT SELECT ON invoice, private.bonus TO "read"`))
	for _, table := range []string{"invoice", "salary", "private.bonus"} {
		runner.expectSuccess("", "changes", "create", strings.TrimPrefix(table, "private."), "--database=postgres", "--table="+table, "--consumer=read")
	}
	runner.expectSuccess("", "changes", "create", "everything", "--consumer=read")

	_, err = accounts[api.RoleDML].sendRequest(http.MethodPost, "/changes/slots", `{"name": "own"}`)
	expectRefusal("dml creates a slot", "403", err)
	expectRefusal("dml creates a replication slot", "42501", accounts[api.RoleDML].runReplicationCommand("CREATE_REPLICATION_SLOT own LOGICAL pgoutput"))
	_, err = writer.sendRequest(http.MethodPost, "/changes/slots", `{"name": "own", "consumer": "read"}`)
	expectRefusal("write creates a slot for another user", "belongs to user read", err)
	expectRefusal("write drops another user's slot", "belongs to user read", writer.newClient().DropSlot(writer.ctx, "invoice"))
	expectRefusal("read drops its slot", "role", reader.newClient().DropSlot(reader.ctx, "invoice"))
	_, err = writer.readSnapshot("invoice")
	expectRefusal("write reads another user's slot", "belongs to user read", err)
	_, err = accounts[api.RoleMonitor].readSnapshot("invoice")
	expectRefusal("monitor reads a slot", "role", err)
	require.NoError(t, writer.runReplicationCommand("CREATE_REPLICATION_SLOT own LOGICAL pgoutput"))
	expectRefusal("read starts another user's replication slot", "42501", reader.runReplicationCommand("START_REPLICATION SLOT own LOGICAL 0/0 (publication_names 'p')"))
	for _, slot := range []string{"salary", "bonus"} {
		lines, err := reader.readSnapshot(slot)
		if expectRefusal("read reads "+slot, "permission denied for table", err); strings.Contains(lines, "secret") {
			t.Errorf("lines of %s = %s", slot, lines)
		}
	}
	if lines, err := reader.readSnapshot("everything"); err != nil || strings.Contains(lines, `"insert"`) {
		t.Errorf("lines of a database without user tables = %s with error %v", lines, err)
	}

	// An open stream ends after a revocation, and after the removal of its user.
	followUntilRefused := func(slot string, revoke func()) error {
		return reader.newClient().FollowChanges(reader.ctx, client.FeedOptions{Slot: slot, HasSnapshot: true}, func(change *client.Change) error {
			if change.Type != api.ChangeCommit {
				return nil
			} else if change.IsSnapshot {
				revoke()
			}
			return session("INSERT INTO invoice VALUES ('later')")
		})
	}
	expectRefusal("read follows after a revocation", "permission denied for table",
		followUntilRefused("invoice", func() { require.NoError(t, session(`REVOKE SELECT ON invoice FROM "read"`)) }))
	expectRefusal("read follows after its removal", "log in again", followUntilRefused("everything", func() { runner.expectSuccess("", "user", "remove", "read") }))
}
