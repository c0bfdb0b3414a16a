package rowchange_test

import (
	"fmt"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/session"
	"quorate/internal/sql/types"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

// keyList lists each change as its table, its old key and its new key.
type keyList []string

func (l *keyList) RecordChange(change *rowchange.Change) {
	text := change.Table.Name
	for _, side := range []rowchange.Side{rowchange.Old, rowchange.New} {
		text += ":"
		for index := 0; change.HasSide(side) && index < change.CountKeyValues(); index++ {
			text += string(types.FormatValue(change.GetKeyValue(side, index)))
		}
	}
	*l = append(*l, text)
}

func (l *keyList) Length() int         { return len(*l) }
func (l *keyList) Truncate(length int) { *l = (*l)[:length] }

func openSession(t *testing.T) *session.Session {
	source := database.New(pagestoretest.OpenStore(t, pagestore.Options{}), database.Options{TemporaryDirectory: t.TempDir()})
	connection := source.NewConnection(session.ModeSpeculative, nil, nil)
	t.Cleanup(connection.Detach)
	require.NoError(t, connection.Attach(source.Store.Acquire()))
	return connection.Session
}

func TestRecorderReportsTheChangesThatRemain(t *testing.T) {
	const schema = `CREATE TABLE p (id INTEGER PRIMARY KEY, u UNIQUE); CREATE TABLE c (a, b REFERENCES p ON DELETE CASCADE, PRIMARY KEY (b, a)) WITHOUT ROWID;
		INSERT INTO p VALUES (1, 1), (2, 2); INSERT INTO c VALUES ('x', 1)`
	for script, expected := range map[string]string{
		"UPDATE p SET id = 5 WHERE id = 2":                                                       "p:2:5",
		"UPDATE c SET a = 'y'":                                                                   "c:1x:1y",
		"DELETE FROM p WHERE id = 1":                                                             "p:1: c:1x:",
		"REPLACE INTO p VALUES (3, 2)":                                                           "p:2: p::3",
		"DELETE FROM c; INSERT INTO p VALUES (3, 3), (4, 3)":                                     "c:1x:",
		"SAVEPOINT a; DELETE FROM c; ROLLBACK TO A; INSERT INTO p VALUES (3, 3)":                 "p::3",
		"SAVEPOINT a; DELETE FROM c; SAVEPOINT a; DELETE FROM p; ROLLBACK TO a":                  "c:1x:",
		"SAVEPOINT a; DELETE FROM c; SAVEPOINT a; DELETE FROM p; RELEASE a; ROLLBACK TO a":       "",
		"SAVEPOINT a; DELETE FROM c; ROLLBACK TO a; DELETE FROM p; ROLLBACK TO a; DELETE FROM c": "c:1x:",
	} {
		connection, actual := openSession(t), new(keyList)
		require.NoError(t, connection.Execute(schema))
		connection.Changes.Subscribe(actual)
		for sql := range strings.SplitSeq(script, ";") {
			_, err := connection.Run(&query.Statement{SQL: sql}, &session.Environment{UndoesFailures: true}, &query.Collector{})
			require.NoError(t, err)
		}
		if fmt.Sprint(*actual) != "["+expected+"]" {
			t.Errorf("%s: recorded %v, expected [%s]", script, *actual, expected)
		}
	}
}
