package job

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"

	"quorate/internal/platform/scheduler"
	"quorate/internal/platform/timeutil"
)

// restoreChunkBytes is the size of the pages in one RestoreStep, before compression.
const restoreChunkBytes = 1 << 20

// RestoreSender produces the steps of a restore.
type RestoreSender struct {
	// Send takes a step to RestoreSequencer.RunStep on the leader, which may be another node for each step. It must not
	// retain the pages.
	Send      func(RestoreStep) error
	Overwrite bool
	// WindowSize is the number of calls of Send that may run at once, and at least 1.
	WindowSize int
	// CheckStaged, if set, runs once all pages have committed. Its error aborts the restore.
	CheckStaged func(restoreID uint64) error
}

// SendFile replaces the database by the first sizeBytes of source.
func (s RestoreSender) SendFile(source io.Reader, sizeBytes int64) error {
	step := RestoreStep{Action: RestoreBegin, RestoreID: rand.Uint64() | 1, Overwrite: s.Overwrite}
	if err := s.Send(step); err != nil {
		return err
	}
	err := s.sendPages(source, sizeBytes, step)
	if err == nil && s.CheckStaged != nil {
		err = s.runCheck(step, sizeBytes)
	}
	if step.Action, step.Offset = RestoreFinish, sizeBytes; err == nil {
		err = s.Send(step)
	}
	if err != nil {
		step.Action = RestoreAbort
		_ = s.Send(step) // If this fails too, the staged pages expire.
	}
	return err
}

// runCheck calls s.CheckStaged, and meanwhile sends steps without pages, which keep the restore from timing out.
func (s RestoreSender) runCheck(step RestoreStep, sizeBytes int64) error {
	ctx, cancel := context.WithCancel(context.Background())
	var keepalive sync.WaitGroup
	defer keepalive.Wait()
	defer cancel()
	step.Action, step.Offset = RestorePages, sizeBytes
	keepalive.Go(func() {
		for timeutil.Sleep(ctx, restoreIdleTimeout/10) {
			_ = s.Send(step) // The last step reports a lasting failure.
		}
	})
	return s.CheckStaged(step.RestoreID)
}

// sentChunk is a running call of Send. err is valid once done is closed, and includes that of every earlier chunk.
type sentChunk struct {
	buffer []byte
	done   chan struct{}
	err    error
}

func (c *sentChunk) waitForResult() error {
	if c == nil {
		return nil
	}
	scheduler.ReleaseWorker()
	<-c.done
	return c.err
}

// sendPages returns once no call of Send runs.
func (s RestoreSender) sendPages(source io.Reader, sizeBytes int64, step RestoreStep) (err error) {
	window := make([]*sentChunk, max(s.WindowSize, 1))
	var last *sentChunk
	for step.Action = RestorePages; step.Offset < sizeBytes; step.Offset += restoreChunkBytes {
		slot, next := &window[step.Offset/restoreChunkBytes%int64(len(window))], &sentChunk{done: make(chan struct{})}
		if *slot == nil {
			next.buffer = make([]byte, min(restoreChunkBytes, sizeBytes))
		} else if next.buffer = (*slot).buffer; (*slot).waitForResult() != nil {
			break
		}
		step.Pages = next.buffer[:min(restoreChunkBytes, sizeBytes-step.Offset)]
		if count, readErr := io.ReadFull(source, step.Pages); readErr != nil {
			err = fmt.Errorf("the input ends after %d of its %d declared bytes: %w", step.Offset+int64(count), sizeBytes, readErr)
			break
		}
		go s.sendChunk(step, next, last)
		*slot, last = next, next
	}
	if sendErr := last.waitForResult(); sendErr != nil {
		return sendErr
	}
	return err
}

// sendChunk repeats a step that may have failed only because it overtook previous.
func (s RestoreSender) sendChunk(step RestoreStep, sent, previous *sentChunk) {
	defer close(sent.done)
	err := s.Send(step)
	if sent.err = previous.waitForResult(); sent.err != nil {
		return
	}
	if sent.err = err; err != nil && previous != nil && s.WindowSize > 1 {
		sent.err = s.Send(step)
	}
}
