// Package audit records who logged in, what was refused, and who changed users, the schema or the cluster.
package audit

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"quorate/internal/platform/logqueue"
	"quorate/internal/platform/scheduler"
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
	EventSlot        Event = "slot"
	EventCancel      Event = "cancel"
	EventResume      Event = "resume"
)

const recordsPerSecond, recordBurst = 20, 4096

// stallTimeout is the duration after which a write or a sync counts as failed. A stalled disk must not lock
// out the operator who repairs it.
const stallTimeout = 2 * time.Second

// loginSyncTimeout is the wait of a login after which its sync counts as failed. libpq rounds the documented
// connection timeout of 2 s down to as little as 1 s.
const loginSyncTimeout = 750 * time.Millisecond

// fallbackTimeout is the wait for Options.Handler to write a record that the file lacks.
const fallbackTimeout = 100 * time.Millisecond

// priorityContext keeps other lines from displacing audit records in the queue of Options.Handler.
var priorityContext = logqueue.WithPriority(context.Background())

// Options says where records go.
type Options struct {
	NodeID string
	// Path names the file to which records are appended. If it is empty, they go to Handler and to
	// a file of bounded size in DataDirectory.
	Path, DataDirectory string
	// Handler, whose level is ignored, also receives each record that cannot be written to Path or synced.
	Handler slog.Handler
}

type rateLimit struct {
	*rate.Limiter
	suppressedCount atomic.Int64
}

// Log is safe for concurrent use. A nil Log records nothing.
type Log struct {
	options     Options
	file        *syncedFile
	fileHandler slog.Handler
	limits      map[Event]*rateLimit // Immutable.
	// excessLogins keeps a flood of logins from hiding those of another user or host.
	excessLogins clientSet
	events       *prometheus.CounterVec
	failures     prometheus.Counter
}

// Open returns a Log that the caller must close.
func Open(options Options) (_ *Log, err error) {
	var target syncWriter
	if options.Path != "" {
		target, err = openOperatorFile(options.Path)
	} else {
		target = &rotatingFile{path: filepath.Join(options.DataDirectory, rotatingFileName), maxBytes: rotatingFileBytes}
	}
	if err != nil {
		return nil, fmt.Errorf("--audit-log-file: %w", err)
	}
	return newLog(options, target), nil
}

func newLog(options Options, target syncWriter) *Log {
	file := &syncedFile{syncWriter: target, limiter: rate.NewLimiter(syncsPerSecond, syncBurst)}
	log := &Log{
		options: options, file: file, fileHandler: slog.NewJSONHandler(file, nil).WithAttrs([]slog.Attr{slog.String("node", options.NodeID)}),
		limits: map[Event]*rateLimit{},
		events: prometheus.NewCounterVec(
			prometheus.CounterOpts{Name: "audit_events_total", Help: "Audit events, suppressed ones included."}, []string{"event"}),
		failures: prometheus.NewCounter(
			prometheus.CounterOpts{Name: "audit_write_failures_total", Help: "Writes and syncs of the audit log that failed or stalled."}),
	}
	file.reportFailedSync = log.reportFailedSync
	for _, event := range []Event{EventLogin, EventLoginFailed, EventDenied} {
		log.limits[event] = &rateLimit{Limiter: rate.NewLimiter(recordsPerSecond, recordBurst)}
		log.events.WithLabelValues(string(event)) // A series that starts at 0 shows its first increase.
	}
	return log
}

// Close syncs and closes the file. It abandons a file that has stalled.
func (l *Log) Close() error {
	l.Sync()
	result := make(chan error, 1)
	go func() { result <- l.file.Close() }()
	select {
	case err := <-result:
		return err
	case <-time.After(stallTimeout):
		return errWriteStalled
	}
}

// Collectors returns the Prometheus collectors of l.
func (l *Log) Collectors() []prometheus.Collector {
	return []prometheus.Collector{l.events, l.failures}
}

// RecordStart announces an operation. The caller calls Sync before the operation takes effect, so that no crash hides it.
func (l *Log) RecordStart(event Event, client service.Client, details ...any) {
	l.RecordEvent(event+"_started", client, details...)
}

// Sync waits until the records so far are durable, or their loss has been reported.
func (l *Log) Sync() {
	if l != nil {
		l.file.waitForSync(nil)
	}
}

// RecordEvent writes one record, and waits for its sync if it is a login. details are alternating keys and values.
func (l *Log) RecordEvent(event Event, client service.Client, details ...any) {
	if l == nil {
		return
	}
	l.events.WithLabelValues(string(event)).Inc()
	if limit := l.limits[event]; limit != nil {
		if !limit.Allow() && (event != EventLogin || !l.excessLogins.addClient(client)) {
			limit.suppressedCount.Add(1)
			return
		}
		if suppressedCount := limit.suppressedCount.Swap(0); suppressedCount > 0 {
			details = append(details, "suppressed", suppressedCount)
		}
	}
	record := slog.NewRecord(time.Now(), slog.LevelInfo, "audit", 0)
	record.Add("event", string(event), "user", fmt.Sprintf("%.100s", client.User), "client", client.Address, "protocol", client.Protocol)
	record.Add(cloneStrings(details)...)
	scheduler.ReleaseWorker()
	err := l.fileHandler.Handle(context.Background(), record)
	if err != nil {
		l.failures.Inc()
	}
	if err != nil || l.options.Path == "" {
		_ = l.options.Handler.Handle(priorityContext, record) // The file has the record, or its loss is counted.
	}
	if err != nil {
		logqueue.FlushHandler(l.options.Handler, fallbackTimeout)
	}
	switch {
	case err != nil:
	case event == EventLogin:
		l.file.waitForSync(time.After(loginSyncTimeout), record)
	default:
		l.file.requestSync(record)
	}
}

func (l *Log) reportFailedSync(unsynced []slog.Record) {
	l.failures.Inc()
	defer logqueue.FlushHandler(l.options.Handler, fallbackTimeout)
	if l.options.Path == "" { // Handler has received every record.
		return
	}
	for _, record := range unsynced {
		_ = l.options.Handler.Handle(priorityContext, record) // The loss is counted.
	}
}

// cloneStrings lets a record outlive the request whose buffer the strings in details may alias.
func cloneStrings(details []any) []any {
	details = slices.Clone(details)
	for index, detail := range details {
		if text, isString := detail.(string); isString {
			details[index] = strings.Clone(text)
		}
	}
	return details
}
