package writer

import (
	"time"

	"quorate/internal/platform/timeutil"
	"quorate/internal/sql/session"
)

// slowWriteDivisor derives Writer.GetSlowWriteThreshold from Options.LongWriteThreshold.
const slowWriteDivisor = 5

// GetLongWriteThreshold returns Options.LongWriteThreshold.
func (w *Writer) GetLongWriteThreshold() time.Duration { return w.options.LongWriteThreshold }

// GetSlowWriteThreshold returns the time from which a write that delays others is reported to the slow write observer.
func (w *Writer) GetSlowWriteThreshold() time.Duration {
	return w.options.LongWriteThreshold / slowWriteDivisor
}

// SetSlowWriteObserver must precede Start. observe runs on the executor, and must not retain command.
func (w *Writer) SetSlowWriteObserver(observe func(command *Command, needsJob bool)) {
	w.observeSlowWrite = observe
}

// CanBecomeJob reports whether a job can run the command.
func (c *Command) CanBecomeJob() bool { return c.isAtomic() && !c.DependsOnPageNumbers }

// reportSlowWrite follows each poll of a long write.
func (e *executor) reportSlowWrite(needsJob bool) {
	running, threshold := &e.running, e.GetSlowWriteThreshold()
	if running.isReported && !needsJob || running.write.isStep || e.observeSlowWrite == nil || threshold <= 0 || e.queue.waitingCount.Load() == 0 {
		return
	}
	if running.isReported = timeutil.ReadMonotonicClock()-running.startTime > threshold; running.isReported {
		e.observeSlowWrite(&running.write.command, needsJob)
	}
}

// GetLongWrite returns the normalized first statement of the running write if that is long, and otherwise "".
func (w *Writer) GetLongWrite() string {
	if sql := w.longWrite.Load(); sql != nil {
		return *sql
	}
	return ""
}

func (e *executor) publishLongWrite() {
	running := &e.running
	if running.pollCount > maxShortPollCount && running.write != nil && e.longWrite.Load() == nil {
		if statements := running.write.command.Request.Statements; len(statements) > 0 {
			e.longWrite.Store(new(string(session.NormalizeStatement(&statements[0]))))
		}
	}
}

func (e *executor) clearLongWrite() {
	if e.longWrite.Load() != nil {
		e.longWrite.Store(nil)
	}
}
