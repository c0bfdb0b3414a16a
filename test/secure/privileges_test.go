package secure_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"quorate/api"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func (a account) connectDatabase(database string) (func(sql string) error, error) {
	config, err := pgx.ParseConfig(a.node.PostgresURL())
	require.NoError(a.t, err)
	config.User, config.Password, config.Database = a.name, a.password, database
	connection, err := pgx.ConnectConfig(a.ctx, config)
	if err != nil {
		return nil, err
	}
	a.t.Cleanup(func() { connection.Close(a.ctx) })
	return func(sql string) error {
		_, err := connection.Exec(a.ctx, sql)
		return err
	}, nil
}

func TestPrivilegesNarrowTheRolesOfUsers(t *testing.T) {
	t.Parallel()
	runner := startSecureCluster(t, 3)
	_, followers, err := runner.cluster.FindVoters(clustertest.NewContext(t))
	require.NoError(t, err)
	accounts, sessions := map[string]account{}, map[string]func(string) error{}
	for _, role := range []api.Role{api.RoleRead, api.RoleDML, api.RoleWrite, api.RoleAdmin} {
		accounts[string(role)] = runner.addAccount(role, followers[0])
		sessions[string(role)], err = accounts[string(role)].connectDatabase("postgres")
		require.NoError(t, err)
	}
	expectUsers := func(sql, allowedUsers string) {
		t.Helper()
		for _, name := range []string{"read", "dml", "write"} {
			isAllowed := strings.Contains(allowedUsers, name)
			expectPermission(t, name+": "+sql, isAllowed, sessions[name](sql))
			require.NoError(t, sessions[name]("BEGIN ISOLATION LEVEL SERIALIZABLE"))
			expectPermission(t, name+" in a transaction: "+sql, isAllowed, sessions[name](sql))
			require.NoError(t, sessions[name]("COMMIT"))
			if body, err := accounts[name].sendRequest(http.MethodPost, "/db/request?database=postgres", `["`+sql+`"]`); isAllowed == (err != nil || strings.Contains(body, `"error"`)) {
				t.Errorf("%s over HTTP: %s: %s, %v, expected isAllowed = %t", name, sql, body, err, isAllowed)
			}
		}
	}
	administer := func(sql string) { t.Helper(); require.NoError(t, sessions["admin"](sql)) }
	administer("CREATE TABLE invoice (id serial, cents int); CREATE TABLE salary (cents int)")
	expectUsers("SELECT * FROM salary", "read dml write")
	expectUsers("INSERT INTO invoice (cents) VALUES (1)", "dml write")
	expectUsers("GRANT SELECT ON salary TO other", "write")

	administer(`GRANT SELECT, INSERT ON invoice TO "read", dml, "write"`)
	expectUsers("SELECT * FROM salary", "write")
	expectUsers("SELECT * FROM invoice", "read dml write")
	expectUsers("INSERT INTO invoice (cents) VALUES (1)", "write")
	expectUsers("INSERT INTO invoice VALUES (1, 1)", "dml write")
	expectPermission(t, "dml becomes postgres", false, sessions["dml"]("SET ROLE postgres"))
	expectPermission(t, "dml becomes postgres by a function", false, sessions["dml"]("SELECT set_config('role', 'postgres', false); SELECT * FROM salary"))

	administer(`ALTER ROLE "write" NOSUPERUSER; REVOKE SELECT ON invoice FROM dml`)
	expectUsers("SELECT * FROM invoice", "read write")
	expectUsers("SELECT * FROM salary", "")
	expectUsers("DROP TABLE invoice", "")

	administer(`REVOKE CONNECT ON DATABASE postgres FROM PUBLIC; GRANT CONNECT ON DATABASE postgres TO "read"`)
	expectUsers("SELECT 1 FROM invoice", "read")
	_, err = accounts["dml"].connectDatabase("postgres")
	expectPermission(t, "dml connects", false, err)
}
