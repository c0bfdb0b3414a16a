package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/require"
)

const (
	sessionCount, warmUpRequestCount = 24, 40

	seriesPrefix  = "WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series) "
	largeQuery    = seriesPrefix + "SELECT printf('row %040d', n) FROM series LIMIT 20000"
	endlessStream = seriesPrefix + "SELECT n FROM series"
	endlessQuery  = seriesPrefix + "SELECT count(*) FROM series"
)

// busySession is one HTTP keep-alive connection and one PostgreSQL connection to a node.
type busySession struct {
	fixture
	node     *localcluster.Node
	http     *http.Transport
	postgres *pgconn.PgConn
}

func TestLongAndAbandonedRequestsBesideShortOnes(t *testing.T) {
	t.Setenv("GOMAXPROCS", "4")
	for _, isSecure := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS=", isSecure), func(t *testing.T) {
			f := startEmptyFixture(t, localcluster.Options{NodeCount: 1, Secure: isSecure})
			node := f.Nodes()[0]
			sessions := make([]busySession, sessionCount)
			for index := range sessions {
				sessions[index] = f.openBusySession(node)
			}
			sessions[0].runSQL("CREATE TABLE writes (id INTEGER PRIMARY KEY, content TEXT)")
			for index, runScenario := range []func(busySession){
				busySession.abandonRequests, busySession.checkLargeResults, busySession.checkRowLimits, busySession.checkCancellation,
				busySession.checkTransactions, busySession.checkLargeBody, busySession.checkBackupAndLoad,
			} {
				sessions[index].warmUp()
				runScenario(sessions[index])
			}
			for _, session := range sessions {
				session.warmUp()
			}
			ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second)
			defer cancel()
			if err := node.Terminate(ctx); err != nil {
				t.Fatalf("exit after SIGTERM: %v\n%.3000s", err, node.ReadLogTail(10000))
			}
		})
	}
}

func (f fixture) openBusySession(node *localcluster.Node) busySession {
	postgres, err := pgconn.Connect(f.ctx, node.PostgresURL())
	require.NoError(f.t, err)
	s := busySession{f, node, &http.Transport{TLSClientConfig: f.TLSConfig(), MaxConnsPerHost: 1}, postgres}
	f.t.Cleanup(func() {
		s.http.CloseIdleConnections()
		postgres.Conn().Close()
	})
	s.expectHTTPResult("SELECT 7", "[[7]]")
	return s
}

func (s busySession) warmUp() {
	for index := range warmUpRequestCount {
		s.expectHTTPResult(fmt.Sprint("SELECT ", index), fmt.Sprintf("[[%d]]", index))
		s.expectPostgresResult(fmt.Sprintf("SELECT %d + 0 * count(*) FROM writes", index), fmt.Sprint(index))
	}
}

func (s busySession) sendRequest(ctx context.Context, method, path, body string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, s.node.URL()+path, strings.NewReader(body))
	require.NoError(s.t, err)
	request.Header.Set("Content-Type", "application/json")
	if s.Password() != "" {
		request.SetBasicAuth(api.DefaultUser, s.Password())
	}
	return s.http.RoundTrip(request)
}

func (s busySession) fetchBody(method, path, body string) string {
	s.t.Helper()
	response, err := s.sendRequest(s.ctx, method, path, body)
	require.NoError(s.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		s.t.Fatalf("%s %s: status %d, error %v, body %.300q", method, path, response.StatusCode, err, content)
	}
	return string(content)
}

func buildQueryPath(sql string) string { return "/db/query?q=" + url.QueryEscape(sql) }

func (s busySession) expectHTTPResult(sql, expected string) {
	s.t.Helper()
	if actual := s.fetchBody(http.MethodGet, buildQueryPath(sql), ""); !strings.Contains(actual, expected) {
		s.t.Fatalf("%s returned %.300q, expected it to contain %q", sql, actual, expected)
	}
}

func (s busySession) runSQL(sql string) [][][]byte {
	s.t.Helper()
	result := s.postgres.ExecParams(s.ctx, sql, nil, nil, nil, nil).Read()
	require.NoError(s.t, result.Err)
	return result.Rows
}

func (s busySession) expectPostgresResult(sql, expected string) {
	s.t.Helper()
	if rows := s.runSQL(sql); len(rows) != 1 || string(rows[0][0]) != expected {
		s.t.Fatalf("%s returned %q, expected %q", sql, rows, expected)
	}
}

func (s busySession) checkLargeResults() {
	httpRowCount := strings.Count(s.fetchBody(http.MethodGet, buildQueryPath(largeQuery), ""), `["row 0`)
	if postgresRowCount := len(s.runSQL(largeQuery)); httpRowCount != 20000 || postgresRowCount != 20000 {
		s.t.Fatalf("received %d HTTP rows and %d PostgreSQL rows, expected 20000 each", httpRowCount, postgresRowCount)
	}
}

func (s busySession) checkRowLimits() {
	s.runSQL("BEGIN")
	frontend := s.postgres.Frontend()
	frontend.Send(&pgproto3.Parse{Query: endlessStream})
	frontend.Send(&pgproto3.Bind{DestinationPortal: "series"})
	for rowCount, expectedCount := 0, 100; expectedCount <= 1000; expectedCount += 100 {
		frontend.Send(&pgproto3.Execute{Portal: "series", MaxRows: 100})
		frontend.Send(&pgproto3.Sync{})
		require.NoError(s.t, frontend.Flush())
		for isReady := false; !isReady; {
			message, err := s.postgres.ReceiveMessage(s.ctx)
			require.NoError(s.t, err)
			if row, isRow := message.(*pgproto3.DataRow); isRow {
				if rowCount++; string(row.Values[0]) != fmt.Sprint(rowCount) {
					s.t.Fatalf("portal row = %q, expected %d", row.Values[0], rowCount)
				}
			}
			_, isReady = message.(*pgproto3.ReadyForQuery)
		}
		if rowCount != expectedCount {
			s.t.Fatalf("portal row count = %d, expected %d", rowCount, expectedCount)
		}
	}
	s.runSQL("ROLLBACK")
}

// checkCancellation repeats the cancel request, which has no effect before the query starts.
func (s busySession) checkCancellation() {
	finished := make(chan error, 1)
	go func() { finished <- s.postgres.Exec(s.ctx, endlessQuery).Close() }()
	for {
		select {
		case <-time.After(100 * time.Millisecond):
			require.NoError(s.t, s.postgres.CancelRequest(s.ctx))
		case err := <-finished:
			if actual, isFound := errors.AsType[*pgconn.PgError](err); !isFound || actual.Code != "57014" {
				s.t.Fatalf("canceled query returned %v, expected SQLSTATE 57014", err)
			}
			return
		}
	}
}

func (s busySession) checkTransactions() {
	for expectedCount, end := range []string{"ROLLBACK", "COMMIT"} {
		s.runSQL("BEGIN")
		s.runSQL(insertRow)
		s.expectPostgresResult("SELECT count(*) FROM writes", "1")
		s.expectHTTPResult("SELECT count(*) FROM writes", "[[0]]")
		s.runSQL(end)
		s.expectRowCount(int64(expectedCount))
		s.warmUp()
	}
}

func (s busySession) checkLargeBody() {
	s.fetchBody(http.MethodPost, "/db/execute", `[["UPDATE writes SET content = ?", "`+strings.Repeat("x", 900000)+`"]]`)
	s.expectHTTPResult("SELECT length(content) FROM writes", "[[900000]]")
}

func (s busySession) checkBackupAndLoad() {
	for _, format := range []string{"sql", "binary"} {
		backup := s.fetchBody(http.MethodGet, "/db/backup?fmt="+format, "")
		s.runSQL("DELETE FROM writes")
		s.warmUp()
		s.fetchBody(http.MethodPost, "/db/load?overwrite", backup)
		s.expectPostgresResult("SELECT length(content) FROM writes", "900000")
		s.warmUp()
	}
}

// abandonRequests disconnects during endless queries. The later scenarios show that the node still serves.
func (s busySession) abandonRequests() {
	for _, sql := range []string{endlessQuery, endlessStream} {
		abandoned := s.openBusySession(s.node)
		abandoned.warmUp()
		abandoned.postgres.Frontend().Send(&pgproto3.Query{String: sql})
		require.NoError(s.t, abandoned.postgres.Frontend().Flush())
		ctx, cancel := context.WithTimeout(s.ctx, 100*time.Millisecond)
		if response, err := abandoned.sendRequest(ctx, http.MethodGet, buildQueryPath(sql), ""); err == nil {
			response.Body.Close()
		}
		cancel()
		abandoned.postgres.Conn().Close()
	}
}
