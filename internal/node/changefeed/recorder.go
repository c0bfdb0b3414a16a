package changefeed

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/node/statemachine"
	"quorate/internal/query/change"
	"quorate/internal/sql/database"
	"quorate/internal/sql/feed"
	"quorate/internal/storage/feedlog"
	"quorate/internal/storage/filesystem"
)

// recorder decodes steps into the log. It is not safe for concurrent use.
type recorder struct {
	log              *feedlog.Log
	decoder          *feed.Decoder
	getMaxBatchBytes func() int64
	logger           *slog.Logger
	// writer is nil between two ranges.
	writer   *feedlog.Writer
	slots    slotCache
	warnings rate.Sometimes
}

func newRecorder(log *feedlog.Log, machine *statemachine.Machine, getMaxBatchBytes func() int64, logger *slog.Logger) *recorder {
	return &recorder{log: log, decoder: feed.NewDecoder(machine.Database), getMaxBatchBytes: getMaxBatchBytes, logger: logger, warnings: rate.Sometimes{Interval: time.Minute}}
}

// recordStep releases the versions of step.
func (r *recorder) recordStep(ctx context.Context, step *statemachine.Publication) {
	r.handleFailure(r.decodeStep(ctx, step))
	releaseVersions(*step)
}

// Sync makes the recorded steps durable.
func (r *recorder) Sync(context.Context) {
	if r.writer != nil {
		r.handleFailure(r.writer.Sync())
	}
}

func (r *recorder) decodeStep(ctx context.Context, step *statemachine.Publication) error {
	if r.writer != nil && (r.writer.LastIndex() != step.PreviousIndex || r.writer.Timeline() != step.Timeline) {
		r.closeWriter()
	}
	if r.writer == nil {
		r.writer = r.log.NewWriter(step.PreviousIndex, step.Timeline)
		r.writer.GetMaxBatchBytes = r.getMaxBatchBytes
	}
	if step.After == nil {
		return r.writer.WriteEvent(&change.Event{Kind: change.KindProgress, Index: step.Index})
	}
	return r.decoder.Decode(&feed.Step{
		Index: step.Index, UnixMilliseconds: step.UnixMilliseconds, Before: step.Before, After: step.After, Targets: step.Targets,
		Slots: r.slots.decodeSlots(step.Records),
	}, func(event *change.Event) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return r.writer.WriteEvent(event)
	})
}

// handleFailure leaves a gap, which a peer may be able to fill.
func (r *recorder) handleFailure(err error) {
	if err == nil {
		return
	}
	if lastIndex := r.writer.LastIndex(); !errors.Is(err, context.Canceled) {
		r.warnings.Do(func() {
			r.logger.Warn("this node's change feed has a gap", "after_index", lastIndex, "error", err)
		})
	}
	r.closeWriter()
}

func (r *recorder) closeWriter() {
	if r.writer == nil {
		return
	}
	if err := r.writer.Close(); err != nil {
		r.warnings.Do(func() { r.logger.Warn("storing the change feed failed", "error", err) })
	}
	r.writer = nil
}

// offlineCapture implements statemachine.Observer for a stopped node. It decodes on the caller's goroutine.
type offlineCapture struct{ *recorder }

func hasSlots(records database.Records) bool {
	return len(records.SelectPrefix(database.SlotPrefix)) > 0
}

func (offlineCapture) NeedsChangesets(records database.Records, _ bool) bool {
	return hasSlots(records)
}
func (offlineCapture) IsBehind() bool { return false }

func (c offlineCapture) Observe(step statemachine.Publication) {
	if step.IsObserved && step.Index > step.PreviousIndex {
		c.recordStep(context.Background(), &step)
	}
}

// RecordOffline adds what machine applies from now on to the log in directory, until stop is called. A recovery uses it, since no
// peer will have those changes. Like any failure of the feed, one here leaves a gap.
func RecordOffline(directory string, machine *statemachine.Machine, maxBatchBytes int64, logger *slog.Logger) (stop func()) {
	log, err := feedlog.Open(filesystem.OS{}, directory)
	if err != nil {
		logger.Warn("opening the change feed failed", "error", err)
		return func() {}
	}
	capture := offlineCapture{newRecorder(log, machine, func() int64 { return maxBatchBytes }, logger)}
	machine.SetObserver(capture)
	return capture.closeWriter
}
