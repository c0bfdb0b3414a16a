package cluster_test

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func openIdleConnections(t *testing.T, address string, connectionCount int) {
	for range connectionCount {
		connection, err := net.Dial("tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
	}
}

func expectHTTPStatus(t *testing.T, url string, expected int) {
	t.Helper()
	response, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: clustertest.Timeout}).Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != expected {
		t.Errorf("GET %s: status %d, expected %d", url, response.StatusCode, expected)
	}
}

// writeWrapper returns the path of a shell script that runs the binary after commandPrefix.
func writeWrapper(t *testing.T, commandPrefix string) string {
	path := filepath.Join(t.TempDir(), "quorate")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "#!/bin/sh\n%s '%s' \"$@\"\n", commandPrefix, clustertest.BuildBinary(t)), 0o700))
	return path
}

func TestIdleConnectionsLeaveDescriptorsForStorage(t *testing.T) {
	f := startFixtureWith(t, localcluster.Options{NodeCount: 3, BinaryPath: writeWrapper(t, "ulimit -n 512; exec")})
	leader, err := f.FindLeader(f.ctx)
	require.NoError(t, err)
	established := f.connectTo(leader)
	_, err = established.Execute(f.ctx, "CREATE TABLE blobs (content)")
	require.NoError(t, err)
	for _, address := range []string{leader.HTTPAddress(), leader.PostgresAddress(), leader.PeerAddress()} {
		openIdleConnections(t, address, 600)
	}
	for range 8 { // The log needs new segment files.
		_, err = established.Execute(f.ctx, "INSERT INTO blobs VALUES (?)", newRandomBytes(4<<20))
		require.NoError(t, err)
	}
	expectHTTPStatus(t, leader.URL()+"/livez", http.StatusOK)
	require.NoError(t, leader.CheckUnexpectedExit())
}

func TestProbesAndAdministrationWorkAtTheConnectionLimit(t *testing.T) {
	t.Parallel()
	f := startEmptyFixture(t, localcluster.Options{NodeCount: 1, ServeArguments: []string{"--max-connections", "20"}})
	node := f.Nodes()[0]
	openIdleConnections(t, node.HTTPAddress(), 400)
	for _, path := range []string{"/livez", "/readyz", "/metrics", "/status", "/cluster/members"} {
		expectHTTPStatus(t, node.URL()+path, http.StatusOK)
	}
	expectHTTPStatus(t, node.URL()+"/db/query?q=SELECT+1", http.StatusServiceUnavailable)
	if !t.Failed() {
		f.waitForLogText(node, "connection limit")
	}
}
