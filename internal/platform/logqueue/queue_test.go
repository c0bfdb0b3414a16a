package logqueue

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(line []byte) (int, error) { return f(line) }

func newLogger(queue *Queue) *slog.Logger {
	return slog.New(queue.NewHandler(func(output io.Writer) slog.Handler { return slog.NewTextHandler(output, nil) })).With("node", "n1")
}

func TestBlockedDestinationCostsOnlyOrdinaryLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineCount = 10_000
		var output bytes.Buffer
		unblocked := make(chan struct{})
		queue := New(writerFunc(func(line []byte) (int, error) { <-unblocked; return output.Write(line) }))
		logger := newLogger(queue)
		for number := range lineCount {
			logger.Info(strings.Repeat("x", 1000), "number", number)
		}
		logger.InfoContext(WithPriority(t.Context()), "audit", "padding", strings.Repeat("y", 2000))
		for _, expectedWait := range []time.Duration{time.Second, 0} {
			startTime := time.Now()
			if queue.Flush(time.Second); time.Since(startTime) != expectedWait {
				t.Errorf("Flush took %s, expected %s", time.Since(startTime), expectedWait)
			}
		}
		close(unblocked)
		synctest.Wait()

		lines, droppedCount := strings.Split(strings.TrimSpace(output.String()), "\n"), int(queue.DroppedCount())
		if droppedCount == 0 || len(lines) != lineCount-droppedCount+2 || output.Len() > ordinaryLimitBytes+4000 {
			t.Fatalf("%d lines of %d bytes, and %d dropped", len(lines), output.Len(), droppedCount)
		}
		for number, line := range lines[:len(lines)-2] {
			if !strings.HasSuffix(line, fmt.Sprint(" number=", number)) {
				t.Fatalf("line %d is out of order: %s", number, line)
			}
		}
		if end := lines[len(lines)-2:]; !strings.Contains(end[0], "msg=audit node=n1") || !strings.HasSuffix(end[1], fmt.Sprint("line_count=", droppedCount)) {
			t.Fatalf("the log ends with %q, expected the priority line and the report", end)
		}
	})
}

func TestFailedWritesAreCountedAndReportedAfterTheNextSuccess(t *testing.T) {
	var output bytes.Buffer
	queue := New(writerFunc(func(line []byte) (int, error) {
		if bytes.Contains(line, []byte("msg=lost")) {
			return 0, syscall.ENOSPC
		}
		return output.Write(line)
	}))
	logger := newLogger(queue)
	for _, message := range []string{"lost", "lost", "stored"} {
		logger.Info(message)
	}
	queue.Flush(time.Minute)
	queue.Flush(time.Minute) // The report follows the last line.
	if count := CountDroppedLines(logger.Handler()); count != 2 || !strings.HasSuffix(output.String(), "line_count=2\n") {
		t.Fatalf("%d dropped lines, expected 2, with the output:\n%s", count, &output)
	}
}
