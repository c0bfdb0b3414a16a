package archive_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"quorate/internal/harness/require"
)

func TestPointInTimeRestoreOfPostgresDatabases(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3, selectDirectory(t.TempDir()))
	connection, err := pgx.Connect(f.newContext(), strings.Replace(f.Nodes()[1].PostgresURL(), "/quorate?", "/postgres?", 1))
	require.NoError(t, err)
	defer connection.Close(t.Context())
	readState := func() (state string) { // The connection outlives each restore, with its caches.
		require.NoError(t, connection.QueryRow(f.newContext(), `SELECT concat_ws(' ',
			(SELECT string_agg(to_json(note)::text, ',' ORDER BY id) FROM note), (SELECT relacl FROM pg_class WHERE relname = 'note'),
			(SELECT string_agg(datname, ',' ORDER BY datname) FROM pg_database), (SELECT count(*) FROM pg_indexes WHERE schemaname = 'public'))`).Scan(&state))
		return state
	}
	var times, states []string
	for _, sql := range []string{
		`DO $$ BEGIN FOR i IN 1..40 LOOP EXECUTE format('CREATE TABLE other_%s (id int)', i); END LOOP; END $$;
			CREATE TABLE note (id serial PRIMARY KEY, body text); INSERT INTO note (body) VALUES ('1')`,
		"CREATE DATABASE billing",
		"ALTER TABLE note ADD rank int DEFAULT 3, ALTER body TYPE int USING body::int; CREATE INDEX ON note (rank); GRANT SELECT ON note TO PUBLIC",
		"DROP DATABASE billing",
		"DROP TABLE note; CREATE TABLE note (id serial PRIMARY KEY, done bool DEFAULT true); INSERT INTO note DEFAULT VALUES",
	} {
		_, err := connection.Exec(f.newContext(), sql)
		require.NoError(t, err)
		times, states = append(times, f.formatArchivedTime()), append(states, readState())
	}
	for _, index := range []int{2, 0, 4, 1} {
		f.runCommand(true, "", "restore", "--time", times[index], "--overwrite")
		if actual := readState(); actual != states[index] {
			t.Fatalf("after the restore of step %d: %s, expected %s", index, actual, states[index])
		}
		_, err := connection.Exec(f.newContext(), "INSERT INTO note DEFAULT VALUES; ALTER TABLE note ADD later int UNIQUE")
		require.NoError(t, err)
		readState()
	}
}
