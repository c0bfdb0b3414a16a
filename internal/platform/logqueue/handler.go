package logqueue

import (
	"context"
	"io"
	"log/slog"
	"time"
)

type priorityKey struct{}

// WithPriority returns a context whose records a Handler puts in the reserved part of its queue.
func WithPriority(ctx context.Context) context.Context {
	return context.WithValue(ctx, priorityKey{}, true)
}

// Handler is a slog.Handler that writes through a Queue.
type Handler struct {
	queue              *Queue
	ordinary, priority slog.Handler
}

// NewHandler returns a Handler whose lines the handlers from newFormatter produce. After a loss of lines, it logs their number.
func (q *Queue) NewHandler(newFormatter func(io.Writer) slog.Handler) *Handler {
	handler := &Handler{queue: q, ordinary: newFormatter(limitedWriter{q, ordinaryLimitBytes}), priority: newFormatter(q)}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.reportDrops = func(lineCount uint64) {
		slog.New(handler.priority).Error("log lines were dropped, because their destination blocked or failed", "line_count", lineCount)
	}
	return handler
}

// Enabled implements slog.Handler.
func (h *Handler) Enabled(ctx context.Context, level slog.Level) bool {
	return h.ordinary.Enabled(ctx, level)
}

// Handle implements slog.Handler.
func (h *Handler) Handle(ctx context.Context, record slog.Record) error {
	if ctx.Value(priorityKey{}) != nil {
		return h.priority.Handle(ctx, record)
	}
	return h.ordinary.Handle(ctx, record)
}

// WithAttrs implements slog.Handler.
func (h *Handler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return &Handler{h.queue, h.ordinary.WithAttrs(attributes), h.priority.WithAttrs(attributes)}
}

// WithGroup implements slog.Handler.
func (h *Handler) WithGroup(name string) slog.Handler {
	return &Handler{h.queue, h.ordinary.WithGroup(name), h.priority.WithGroup(name)}
}

// FlushHandler calls Queue.Flush if handler is a *Handler. Other handlers write synchronously.
func FlushHandler(handler slog.Handler, timeout time.Duration) {
	if queued, isQueued := handler.(*Handler); isQueued {
		queued.queue.Flush(timeout)
	}
}

// CountDroppedLines returns Queue.DroppedCount if handler is a *Handler, and otherwise 0.
func CountDroppedLines(handler slog.Handler) uint64 {
	if queued, isQueued := handler.(*Handler); isQueued {
		return queued.queue.DroppedCount()
	}
	return 0
}
