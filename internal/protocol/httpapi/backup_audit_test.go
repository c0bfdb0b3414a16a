package httpapi

import (
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/security/audit"
)

func TestAuditRecordOfABackupHasTheOutcomeOfItsTransfer(t *testing.T) {
	image := strings.Repeat("page", chunkBytes)
	failure := iotest.ErrReader(query.NewError(query.ClassUnavailable, "source lost"))
	for name, test := range map[string]struct {
		queryString     string
		source          io.Reader
		sizeBytes       int
		expectedOutcome string
	}{
		"complete":               {"", strings.NewReader(image), len(image), "ok"},
		"compressed":             {"compress", strings.NewReader(image), len(image), "ok"},
		"dump":                   {"fmt=sql", nil, 0, "ok"},
		"invalid":                {"fmt=other", nil, 0, "invalid"},
		"first read fails":       {"", failure, len(image), "unavailable"},
		"last read fails":        {"", io.MultiReader(strings.NewReader(image[1:]), failure), len(image), "unavailable"},
		"disconnect":             {"", rand.NewChaCha8([32]byte{}), 1 << 30, "canceled"},
		"compressed, disconnect": {"compress", rand.NewChaCha8([32]byte{}), 1 << 30, "canceled"},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "audit.json")
			auditLog, err := audit.Open(audit.Options{Path: path, Handler: slog.DiscardHandler})
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, auditLog.Close()) })
			node := newFakeNode()
			node.backup, node.backupBytes, node.run = test.source, int64(test.sizeBytes), replayResults(query.Result{})
			server, requestLine := startServer(t, node, Options{Audit: auditLog}), "GET /db/backup?"+test.queryString
			if test.expectedOutcome == "canceled" {
				connection := server.startRequest(requestLine, "")
				_, err := connection.Read(make([]byte, 1))
				require.NoError(t, err)
				require.NoError(t, connection.Close())
			} else {
				server.sendRequest(requestLine, "")
			}
			var records string
			require.WaitUntil(t, testTimeout, "the outcome is recorded", func() bool {
				content, _ := os.ReadFile(path)
				records = string(content)
				return strings.Contains(records, `"outcome"`)
			})
			if !strings.Contains(records, "backup_started") || !strings.Contains(records, `"outcome":"`+test.expectedOutcome+`"`) {
				t.Errorf("expected a start and the outcome %s in:\n%s", test.expectedOutcome, records)
			}
		})
	}
}

func TestBackupIsRecordedBeforeItsFirstByteIsRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.json")
	auditLog, err := audit.Open(audit.Options{Path: path, Handler: slog.DiscardHandler})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, auditLog.Close()) })
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	node := newFakeNode()
	node.backup, node.backupBytes = file, -1 // The backup is the audit file as of that read.
	startServer(t, node, Options{Audit: auditLog}).sendRequest("GET /db/backup", "").expectResponse(200, "backup_started")
}
