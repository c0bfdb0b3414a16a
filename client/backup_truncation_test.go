package client

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

func TestTruncatedBackupNamesItsSizeAndCauses(t *testing.T) {
	node := startNode(t, func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Length", "100")
		_, _ = response.Write(make([]byte, 10))
	})
	_, err := openClient(t, Options{}, node.URL).Backup(t.Context(), io.Discard, nil)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	if !strings.Contains(err.Error(), "after 10 of 100 bytes") || !strings.Contains(err.Error(), "corrupt data") {
		t.Fatalf("error = %v, expected both sizes and the possible causes", err)
	}
}
