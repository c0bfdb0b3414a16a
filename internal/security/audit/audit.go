// Package audit records who logged in, what was refused, and who changed users, the schema or the cluster.
package audit

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"quorate/internal/service"
)

// Event names a kind of record.
type Event string

// The events. Clients can cause the first three at any rate, so each of those has a rate limit.
const (
	EventLogin       Event = "login"
	EventLoginFailed Event = "login_failed"
	EventDenied      Event = "denied"
	EventUser        Event = "user"
	EventSchema      Event = "schema"
	EventBackup      Event = "backup"
	EventRestore     Event = "restore"
	EventMembership  Event = "membership"
	EventLeadership  Event = "leadership"
	EventCancel      Event = "cancel"
)

const recordsPerSecond, recordBurst = 20, 4096

type rateLimit struct {
	*rate.Limiter
	suppressedCount atomic.Int64
}

// Log is safe for concurrent use. A nil Log records nothing.
type Log struct {
	handler  slog.Handler
	limits   map[Event]*rateLimit // Immutable.
	events   *prometheus.CounterVec
	failures prometheus.Counter
}

// NewLog returns a Log that writes to handler, whatever the handler's level.
func NewLog(handler slog.Handler) *Log {
	log := &Log{
		handler: handler, limits: map[Event]*rateLimit{},
		events: prometheus.NewCounterVec(
			prometheus.CounterOpts{Name: "audit_events_total", Help: "Audit events, suppressed ones included."}, []string{"event"}),
		failures: prometheus.NewCounter(prometheus.CounterOpts{Name: "audit_write_failures_total", Help: "Audit records that were lost."}),
	}
	for _, event := range []Event{EventLogin, EventLoginFailed, EventDenied} {
		log.limits[event] = &rateLimit{Limiter: rate.NewLimiter(recordsPerSecond, recordBurst)}
		log.events.WithLabelValues(string(event)) // A series that starts at 0 shows its first increase.
	}
	return log
}

// Collectors returns the Prometheus collectors of l.
func (l *Log) Collectors() []prometheus.Collector {
	return []prometheus.Collector{l.events, l.failures}
}

// RecordEvent writes one record. details are alternating keys and values.
func (l *Log) RecordEvent(event Event, client service.Client, details ...any) {
	if l == nil {
		return
	}
	l.events.WithLabelValues(string(event)).Inc()
	if limit := l.limits[event]; limit != nil {
		if !limit.Allow() {
			limit.suppressedCount.Add(1)
			return
		}
		if suppressedCount := limit.suppressedCount.Swap(0); suppressedCount > 0 {
			details = append(details, "suppressed", suppressedCount)
		}
	}
	record := slog.NewRecord(time.Now(), slog.LevelInfo, "audit", 0)
	record.Add("event", string(event), "user", fmt.Sprintf("%.100s", client.User), "client", client.Address, "protocol", client.Protocol)
	record.Add(details...)
	if l.handler.Handle(context.Background(), record) != nil {
		l.failures.Inc()
	}
}
