package pgwire

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"quorate/internal/harness/require"
)

// serveInput runs one connection to the end of input. It checks that the output consists of valid
// messages and that no transaction stays open, and returns the formatted responses.
func serveInput(t *testing.T, server *Server, input []byte) []string {
	return serveInputWithTimeout(t, server, input, math.MaxInt64)
}

// serveInputWithTimeout cancels the request that runs when timeout expires.
func serveInputWithTimeout(t *testing.T, server *Server, input []byte, timeout time.Duration) (responses []string) {
	socket := &scriptedSocket{input: slices.Concat(startupMessage, input), shouldRepeat: func() bool { return false }}
	c := newConnection(server, socket, 1)
	defer time.AfterFunc(timeout, c.cancelRequest).Stop()
	c.serveClient()
	frontend := pgproto3.NewFrontend(bytes.NewReader(socket.response), nil)
	for rest := socket.response; len(rest) > 0; rest = rest[1+binary.BigEndian.Uint32(rest[1:]):] {
		message, err := frontend.Receive()
		require.NoError(t, err)
		responses = append(responses, formatResponse(message))
	}
	if count := server.node.(*testNode).openTransactionCount.Load(); count != 0 {
		t.Fatalf("%d transactions are open after the connection ended", count)
	}
	return responses[slices.Index(responses, "Ready I")+1:]
}

func FuzzMessages(f *testing.F) {
	paths, err := filepath.Glob("testdata/*/*.txt")
	require.NoError(f, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(f, err)
		for paragraph := range strings.SplitSeq(string(content), "\n\n") {
			f.Add(encodeLines(strings.Split(paragraph, "\n")...))
		}
	}
	node := newTestNode(f)
	server := NewServer(node, Options{})
	f.Fuzz(func(t *testing.T, input []byte) {
		serveInputWithTimeout(t, server, input, 5*time.Second) // The input may hold an endless query.
		node.takeCalls()
	})
}

func FuzzStartup(f *testing.F) {
	f.Add(startupMessage)
	f.Add(slices.Concat([]byte("\x00\x00\x00\x08\x04\xd2\x16\x2f"), startupMessage))
	f.Add([]byte("\x00\x00\x00\x22\x00\x03\x00\x02user\x00u\x00options\x00-c a.b=\\ \x00\x00"))
	server := NewServer(newTestNode(f), Options{})
	f.Fuzz(func(t *testing.T, input []byte) {
		newConnection(server, &scriptedSocket{input: input, shouldRepeat: func() bool { return false }}, 1).serveClient()
		if count := server.sessionCount.Load(); count != 0 {
			t.Fatalf("sessionCount is %d after the connection ended", count)
		}
	})
}

const randomSetup = "Query DROP TABLE t; CREATE TABLE t (id BIGINT PRIMARY KEY); INSERT INTO t VALUES (10), (20), (30)"

// randomSteps are sequences of transcript lines, separated by " / ".
var randomSteps = []string{
	"Sync", "Sync", "Sync", "Sync", "Flush",
	"Run BEGIN", "Run BEGIN", "Run COMMIT", "Run ROLLBACK", "Run SAVEPOINT s", "Run ROLLBACK TO s", "Run RELEASE s",
	"Run INSERT INTO t VALUES ($1) <- 1", "Run INSERT INTO t VALUES (2) RETURNING id", "Run DELETE FROM t WHERE id < $1 <- 10",
	"Run SELECT count(*) FROM t", "Run SELECT id FROM t WHERE id < $1 ORDER BY id <- 15",
	"Run SET application_name = a", "Run SELECT set_config('application_name', 'b', true)", "Run SHOW application_name",
	"Parse s SELECT id FROM t ORDER BY id", "Describe S s", "Close S s",
	"Bind - s / Describe P - / Execute -", "Bind - s / Execute - 2", "Bind p s / Execute p 1", "Bind p s / Execute p 1",
	"Execute p 1", "Execute p", "Describe P p", "Close P p",
	"Sync / Query BEGIN; INSERT INTO t VALUES (3); COMMIT", "Sync / Query ROLLBACK", "Sync / Query SELECT id FROM t ORDER BY id",
}

func generateRandomLines(seed uint64) []string {
	random := rand.New(rand.NewPCG(seed, 0))
	lines := []string{randomSetup, "Parse s SELECT id FROM t ORDER BY id"}
	for range 30 {
		lines = append(lines, strings.Split(randomSteps[random.IntN(len(randomSteps))], " / ")...)
	}
	return append(lines, "Sync", "Query ROLLBACK", "Query SELECT id FROM t ORDER BY id", "Query DISCARD ALL")
}

func compareRandomSessions(t *testing.T, seedCount uint64, runReference func(server *Server, lines []string) []string) {
	server := NewServer(newTestNode(t), Options{})
	serveInput(t, server, encodeLines("Query CREATE TABLE t (id BIGINT)"))
	for seed := range seedCount {
		lines := generateRandomLines(seed)
		actual := splitRequests(serveInput(t, server, encodeLines(lines...)), "Ready")
		expected := splitRequests(runReference(server, lines), "Ready")
		requests := splitRequests(lines, "Sync", "Query")
		for index := range requests {
			if actual[index] != expected[index] {
				t.Errorf("seed %d: after %q\nrequest  %s\nactual   %s\nexpected %s",
					seed, requests[1:index], requests[index], actual[index], expected[index])
				break
			}
		}
	}
}

// splitRequests joins items into groups, each of which ends at an item that has one of the prefixes.
func splitRequests(items []string, prefixes ...string) (groups []string) {
	start := 0
	for index, item := range items {
		if verb, _, _ := strings.Cut(item, " "); slices.Contains(prefixes, verb) {
			groups, start = append(groups, strings.Join(items[start:index+1], " | ")), index+1
		}
	}
	return groups
}

// Two Flush messages after each message make every statement run at once, which is the reference
// for the responses that the queue defers and undoes.
func TestQueueDoesNotChangeResponses(t *testing.T) {
	compareRandomSessions(t, 100, func(server *Server, lines []string) []string {
		var input []byte
		for _, line := range lines {
			input = append(input, encodeLines(line, "Flush", "Flush")...)
		}
		return serveInput(t, server, input)
	})
}

func TestRandomSessionsMatchPostgreSQL(t *testing.T) {
	url := createPostgreSQLSchema(t)
	executeSQL(t, connectClient(t, url), "CREATE TABLE t (id BIGINT)")
	client := connectClient(t, url).PgConn()
	require.NoError(t, client.SyncConn(t.Context()))
	conn := client.Conn()
	frontend := pgproto3.NewFrontend(conn, conn)
	compareRandomSessions(t, require.ScaleSeedCount(3000), func(_ *Server, lines []string) (responses []string) {
		require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
		for _, line := range lines {
			if sendLine(frontend, line); line == "Sync" || strings.HasPrefix(line, "Query") {
				responses = append(responses, strings.Split(exchangeMessages(t, frontend, "Ready"), " | ")...)
			}
		}
		return responses
	})
}
