package audit

import (
	"bufio"
	"bytes"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/platform/logqueue"
	"quorate/internal/service"
)

func TestPipeWithoutAReaderDelaysNoStart(t *testing.T) {
	var fallback bytes.Buffer
	path := filepath.Join(t.TempDir(), "audit")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	log, err := Open(Options{Path: path, Handler: slog.NewTextHandler(&fallback, nil)})
	require.NoError(t, err)
	defer log.Close()
	log.RecordEvent(EventLogin, service.Client{User: "early"})
	reader, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer reader.Close()
	log.RecordEvent(EventLogin, service.Client{User: "late"})
	if line, _ := bufio.NewReader(reader).ReadString('\n'); !strings.Contains(line, "late") || !strings.Contains(fallback.String(), "early") {
		t.Fatalf("the pipe has %q and the node's log %q, expected the late and the early login", line, &fallback)
	}
}

func TestRecordThatTheFileLacksIsInTheQueuedLogBeforeTheLoginReturns(t *testing.T) {
	for _, file := range []*simulatedFile{{writeError: syscall.ENOSPC}, {syncError: syscall.EIO}} {
		synctest.Test(t, func(t *testing.T) {
			standardError := &simulatedFile{writeDuration: 10 * time.Millisecond}
			handler := logqueue.New(standardError).NewHandler(func(output io.Writer) slog.Handler { return slog.NewTextHandler(output, nil) })
			newLog(Options{Path: "audit", Handler: handler}, file).RecordEvent(EventLogin, service.Client{User: "ada"})
			require.NoError(t, standardError.Sync())
			standardError.expectDurable(t, "user=ada")
		})
	}
}

type stalledCloser struct{ simulatedFile }

func (*stalledCloser) Close() error {
	time.Sleep(time.Hour)
	return nil
}

func TestStalledFileDoesNotPreventTheExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour)
		require.ErrorIs(t, newLog(Options{}, &stalledCloser{}).Close(), errWriteStalled)
	})
}
