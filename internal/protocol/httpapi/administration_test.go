package httpapi

import (
	"compress/gzip"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

func TestDiscoveryDocuments(t *testing.T) {
	server := startServer(t, newFakeNode(), Options{})
	status := server.sendRequest("GET /status", "")
	status.expectResponse(200, `"state":"leader"`)
	status.expectResponse(200,
		`"store":{"leader":{"addr":"127.0.0.11:4002","node_id":"n1"},"node_id":"n1","raft":{"state":"Leader"},"ready":true}`)
	const leader = `{"id":"n1","api_addr":"http://127.0.0.11:4001","addr":"127.0.0.11:4002","voter":true,"reachable":true,"leader":true}`
	server.sendRequest("GET /nodes", "").expectResponse(200, `{"n1":`+leader+`}`)
	server.sendRequest("GET /nodes?nonvoters&ver=2", "").expectResponse(200, `{"nodes":[`+leader+`,{"id":"n2"`)
}

func TestReadinessFollowsTheStatus(t *testing.T) {
	unready, lagging := newFakeNode(), newFakeNode()
	unready.status.Ready, lagging.status.CommitIndex = false, 9
	server := startServer(t, unready, Options{})
	server.sendRequest("GET /readyz", "").expectResponse(503, "not ready")
	server.sendRequest("GET /readyz?noleader", "").expectResponse(200, "live")
	startServer(t, lagging, Options{}).sendRequest("GET /readyz?sync&timeout=20ms", "").expectResponse(503, "has not applied")
}

func TestMisspelledFieldOfAChangeIsRefused(t *testing.T) {
	body := `{"operation":"remove","node_id":"n2","incarnation_id":"ab"}`
	startServer(t, newFakeNode(), Options{}).sendRequest("POST /cluster/members", body).expectResponse(400, "incarnation_id")
}

func TestBackupIsWholeOrVisiblyBroken(t *testing.T) {
	image := strings.Repeat("page", chunkBytes)
	fetchBackup := func(queryString string, source io.Reader) testResponse {
		node := newFakeNode()
		node.backup, node.backupBytes = source, int64(len(image))
		return startServer(t, node, Options{}).sendRequest("GET /db/backup?"+queryString, "")
	}
	fetchBackup("", strings.NewReader(image)).expectResponse(200, image)
	decompressor, err := gzip.NewReader(strings.NewReader(fetchBackup("compress", strings.NewReader(image)).body))
	require.NoError(t, err)
	require.NoError(t, iotest.TestReader(decompressor, []byte(image)))

	failure := iotest.ErrReader(errors.New("source lost"))
	fetchBackup("", failure).expectResponse(503, "source lost")
	if response := fetchBackup("", io.MultiReader(strings.NewReader(image[1:]), failure)); !errors.Is(response.bodyError,
		io.ErrUnexpectedEOF) {
		t.Errorf("reading a broken backup returned %v, expected io.ErrUnexpectedEOF", response.bodyError)
	}
	fetchBackup("compress", io.MultiReader(strings.NewReader(image[1:]), failure)).expectResponse(503, "source lost")
	fetchBackup("tables=t", nil).expectResponse(400, "needs fmt=sql")
}

func TestLoadRestoresFilesAndDumpsAndExecutesOtherScripts(t *testing.T) {
	node := newFakeNode()
	node.run = replayResults(query.Result{Outcome: query.Outcome{RowsAffected: 1}})
	node.restore = func(source io.Reader, overwrite bool) error {
		content, err := io.ReadAll(source)
		return errors.Join(err, query.NewError(query.ClassInvalid, "restore %.6s %v", content, overwrite))
	}
	server := startServer(t, node, Options{})
	server.sendRequest("POST /db/load", "INSERT INTO t VALUES (1)", plainText).expectResponse(200, `[{"rows_affected":1}]`)
	server.sendRequest("POST /db/load?overwrite", "CREATE TABLE t (a)", plainText).expectResponse(400, "restore CREATE true")
	server.sendRequest("POST /db/load", "PRAGMA foreign_keys=OFF; BEGIN;", plainText).expectResponse(400, "restore PRAGMA false")
	server.sendRequest("POST /db/load", "SQLite format 3\x00").expectResponse(400, "restore SQLite false")
	truncated := server.startRequest("POST /db/load", strings.Repeat(" ", 20_000), "Content-Length: 30000")
	require.NoError(t, truncated.CloseWrite())
	truncated.readResponse().expectResponse(400, "incomplete")
}

func TestStatusNamesTheVersionInRqlitesHeader(t *testing.T) {
	node := newFakeNode()
	node.status.Version = "1.2.3"
	if actual := startServer(t, node, Options{}).sendRequest("GET /status", "").Header.Get("X-RQLITE-VERSION"); actual != "1.2.3" {
		t.Fatalf("version = %q, expected 1.2.3", actual)
	}
}
