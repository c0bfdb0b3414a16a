package cluster_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestStatusShowsEveryContext(t *testing.T) {
	f, secure := startEmptyFixture(t, localcluster.Options{NodeCount: 3}), clustertest.Start(t, localcluster.Options{NodeCount: 1, Secure: true})
	path := filepath.Join(secure.Directory(), "contexts.yaml")
	writeContexts := func(content string) { require.NoError(t, os.WriteFile(path, []byte(content), 0o600)) }
	writeContexts(fmt.Sprintf("\ufeffeast:\r\n  url: %s\r\nwest: {url: '%s', ca-file: ca.pem, password-file: password}\r\n", strings.Join(f.URLs(), ", "), secure.URLs()[0]))
	contexts := "--contexts=" + path
	f.runCommand(true, "ARCHIVE LAG", "status", "--all", contexts)
	f.runCommand(true, "standalone", "status", "--context=west", contexts)
	f.runCommand(false, "only east, west", "status", "--context=north", contexts)
	f.runCommand(false, "exclude each other", "sql", "SELECT 1", "--context=west", contexts, "--url="+f.URLs()[0])

	secure.KillNodes()
	f.Nodes()[0].Kill()
	for _, node := range f.Nodes()[1:] {
		_, err := node.WaitForStatus(f.ctx, func(status api.Status) bool {
			return status.Ready && status.Leader != "n1" && !status.Members[0].Reachable
		})
		require.NoError(t, err)
	}
	output := f.runCommand(false, "2 of 2 clusters have a problem", "status", "--all", contexts)
	if !regexp.MustCompile(`east +local .* n1 is missing; 2 of 3 voters\nwest .* No status from`).MatchString(output) {
		t.Errorf("output = %s", output)
	}
	for content, expected := range map[string]string{
		"": "at least one context", "a: {user: b}": "has no url", "a: {urls: b}": "urls not found", "a: {url: b}\na: {url: c}": "already defined", "a: {url: b}\n---\nc: {url: d}": "one YAML document",
	} {
		writeContexts(content)
		f.runCommand(false, expected, "status", "--all", contexts)
	}
}
