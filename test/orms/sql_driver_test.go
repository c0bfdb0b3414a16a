package orms

import (
	"bytes"
	"database/sql"
	"errors"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quorate/client"
	"quorate/client/sqldriver"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func testSQLDriver(t *testing.T, balancer *loadBalancer) {
	t.Run("Values", func(t *testing.T) { testDriverValues(t, openDatabase(t, strings.Join(balancer.cluster.URLs(), ","))) })
	t.Run("LocalMidnight", func(t *testing.T) { testLocalMidnightKeepsItsDate(t, openDatabase(t, balancer.cluster.URLs()[0])) })
	t.Run("RowLocks", func(t *testing.T) { testRowLocksAcrossProtocolsAndNodes(t, balancer) })
	t.Run("LostCommit", func(t *testing.T) { testLostCommit(t, balancer) })
	t.Run("LeaderWipes", func(t *testing.T) { testTransactionsAcrossLeaderWipes(t, balancer) })
}

func openDatabase(t *testing.T, dataSourceName string) *sql.DB {
	database, err := sql.Open("quorate", dataSourceName)
	require.NoError(t, err)
	t.Cleanup(func() { database.Close() })
	return database
}

// executor is a *sql.DB or a *sql.Tx.
type executor interface {
	Exec(sql string, arguments ...any) (sql.Result, error)
	QueryRow(sql string, arguments ...any) *sql.Row
}

func executeSQL(t *testing.T, target executor, sql string, arguments ...any) (lastInsertID int64) {
	t.Helper()
	result, err := target.Exec(sql, arguments...)
	require.NoError(t, err)
	lastInsertID, err = result.LastInsertId()
	require.NoError(t, err)
	return lastInsertID
}

func expectInteger(t *testing.T, source executor, sql string, expected int64) {
	t.Helper()
	var actual int64
	require.NoError(t, source.QueryRow(sql).Scan(&actual))
	if actual != expected {
		t.Fatalf("%s returned %d, expected %d", sql, actual, expected)
	}
}

func testDriverValues(t *testing.T, database *sql.DB) {
	const primaryKeyViolation = 1555
	executeSQL(t, database, "CREATE TABLE samples (id INTEGER PRIMARY KEY, value, instant DATETIME)")
	checkValues := func(target executor) {
		expectedInstant := time.Date(2027, 3, 9, 8, 30, 0, 123456789, time.UTC)
		for _, expected := range []any{nil, int64(math.MinInt64), 2.0, math.Inf(-1), "", "é\x00\"", []byte{}, []byte{202, 254}} {
			id := executeSQL(t, target, "INSERT INTO samples VALUES (NULL, ?, ?)", expected, expectedInstant)
			var actual any
			var instant time.Time
			require.NoError(t, target.QueryRow("SELECT value, instant FROM samples WHERE id = :id", sql.Named("id", id)).Scan(&actual, &instant))
			if !reflect.DeepEqual(actual, expected) || !instant.Equal(expectedInstant) {
				t.Fatalf("%T returned %#v at %v, expected %#v at %v", target, actual, instant, expected, expectedInstant)
			}
		}
		_, err := target.Exec("INSERT INTO samples (id) VALUES (?)", true)
		if failure, found := errors.AsType[*client.Error](err); !found || failure.SQLiteCode != primaryKeyViolation {
			t.Fatalf("%T returned the error %#v, expected the code %d", target, err, primaryKeyViolation)
		}
		if _, err := target.Exec("COMMIT"); client.GetErrorClass(err) != client.ClassInvalid {
			t.Fatalf("%T returned %v for the statement COMMIT, expected a refusal", target, err)
		}
	}
	checkValues(database)
	transaction, err := database.Begin()
	require.NoError(t, err)
	checkValues(transaction)
	executeSQL(t, transaction, "SAVEPOINT a; DELETE FROM samples; ROLLBACK TO a")
	expectInteger(t, transaction, "SELECT count(*) FROM samples", 16)
	require.NoError(t, transaction.Rollback())
	expectInteger(t, database, "SELECT count(*) FROM samples", 8)
}

// testLostCommit breaks the connection of a COMMIT, once after and once before the cluster receives it.
func testLostCommit(t *testing.T, balancer *loadBalancer) {
	deliverRequest := func(request *http.Request) string {
		response := httptest.NewRecorder()
		balancer.Config.Handler.ServeHTTP(response, request)
		return response.Body.String()
	}
	var isDelaying atomic.Bool
	delayedCommits := make(chan *http.Request, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // The cluster refuses a truncated body.
		request = request.Clone(t.Context())
		request.Body = io.NopCloser(bytes.NewReader(body))
		switch {
		case bytes.Contains(body, []byte(`"close"`)): // It is lost too, so that only the key can stop the late COMMIT.
		case !bytes.Contains(body, []byte("COMMIT")):
			balancer.Config.Handler.ServeHTTP(response, request)
			return
		case isDelaying.Load():
			delayedCommits <- request
		default:
			deliverRequest(request)
		}
		panic(http.ErrAbortHandler)
	}))
	defer proxy.Close()
	database := openDatabase(t, proxy.URL+"?disable_leader_tracking=true")
	executeSQL(t, database, "CREATE TABLE charges (cents)")
	commitCharge := func() error {
		transaction, err := database.Begin()
		require.NoError(t, err)
		executeSQL(t, transaction, "INSERT INTO charges VALUES (1)")
		return transaction.Commit()
	}
	require.NoError(t, commitCharge())
	isDelaying.Store(true)
	if err := commitCharge(); client.GetErrorClass(err) != client.ClassConflict {
		t.Fatalf("the delayed commit returned %v, expected a conflict", err)
	}
	if response := deliverRequest(<-delayedCommits); !strings.Contains(response, "already used") {
		t.Fatalf("the late COMMIT got the response %s, expected a refusal of its key", response)
	}
	expectInteger(t, database, "SELECT count(*) FROM charges", 1)
}

// testTransactionsAcrossLeaderWipes increments one counter by reading and then writing it, so a lost, a
// repeated and an unserializable commit each change the total.
func testTransactionsAcrossLeaderWipes(t *testing.T, balancer *loadBalancer) {
	const workerCount, wipeCount, commitsPerPhase = 4, 2, 30
	ctx, cluster := clustertest.NewContext(t), clustertest.NewClient(t, balancer.cluster)
	_, err := cluster.Execute(ctx, "CREATE TABLE counters AS SELECT 0 AS total")
	require.NoError(t, err)
	incrementCounter := func(transaction *client.Transaction) error {
		result, err := transaction.Run(ctx, client.NewStatement("SELECT total + 1 FROM counters"))
		if err == nil {
			_, err = transaction.Run(ctx, client.NewStatement("UPDATE counters SET total = ?", result.Rows[0][0]))
		}
		return err
	}
	var commitCount atomic.Int64
	var isStopping atomic.Bool
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for ; !isStopping.Load(); commitCount.Add(1) {
				if err := cluster.RunTransaction(ctx, client.TransactionOptions{}, incrementCounter); err != nil {
					t.Errorf("increment the counter: %v", err)
					return
				}
			}
		})
	}
	for phase := range wipeCount + 1 {
		if phase > 0 {
			balancer.wipeLeader(t)
		}
		targetCount := commitCount.Load() + commitsPerPhase
		require.WaitUntil(t, clustertest.Timeout, "transactions commit", func() bool { return commitCount.Load() >= targetCount || t.Failed() })
	}
	isStopping.Store(true)
	workers.Wait()
	expectInteger(t, sqldriver.OpenDB(cluster), "SELECT total FROM counters", commitCount.Load())
}
