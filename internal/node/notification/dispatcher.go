// Package notification serves LISTEN. The notifications are rows of a replicated queue (see package engine). While a
// node has listeners, it reads the new rows once for all of them. The position of a node is a row that it must find
// again, so a restore or a long absence fails its listeners instead of hiding notifications from them.
package notification

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/platform/timeutil"
	"quorate/internal/postgres/engine"
	"quorate/internal/query"
	"quorate/internal/service"
)

const (
	// The local version is compared at minPollInterval while it changes, and otherwise at maxPollInterval.
	minPollInterval, maxPollInterval = 2 * time.Millisecond, 8 * time.Millisecond
	// contactInterval is the longest time between two reads, and maxSilence that between two successful ones.
	contactInterval, maxSilence = time.Second, 30 * time.Second
	// maxBufferedBytes bounds the notifications of a listener that is in a transaction or does not read.
	maxBufferedBytes = 64 << 20
	overheadBytes    = 48
)

func newLossError(reason string) error {
	return query.NewSQLError("57P01", "terminating connection because it may miss notifications: %s", reason)
}

// Config holds the parts of a node that a Dispatcher uses.
type Config struct {
	Database service.Database
	// GetLocalVersion changes whenever the node has applied a write. It is cheap.
	GetLocalVersion func() uint64
}

type channelKey struct{ database, channel string }

// position is the last row that was dispatched. It is the zero value for an empty queue.
type position struct{ id, transactionID int64 }

// Dispatcher implements service.Notifications.
type Dispatcher struct {
	Config
	// activated receives a value when the first channel is added.
	activated chan struct{}
	// readPermit serializes the reads of the queue, and guards the fields before the mutex.
	readPermit chan struct{}
	// startedCount counts the reads, and completedCount is its value after the start of the last successful one.
	startedCount   atomic.Uint64
	completedCount uint64
	position       position
	// dispatched holds the notifications of position.transactionID, which are delivered only once.
	dispatched map[[3]string]bool

	// mutex guards listeners and their fields.
	mutex     sync.Mutex
	listeners map[channelKey]map[*listener]bool
}

// New returns a Dispatcher without listeners.
func New(config Config) *Dispatcher {
	return &Dispatcher{Config: config, activated: make(chan struct{}, 1), readPermit: make(chan struct{}, 1), listeners: map[channelKey]map[*listener]bool{}}
}

func (d *Dispatcher) hasListeners() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.listeners) > 0
}

// Run dispatches notifications until ctx ends.
func (d *Dispatcher) Run(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-d.activated:
			d.pollQueue(ctx)
		}
	}
}

func (d *Dispatcher) pollQueue(ctx context.Context) {
	version, contactTime := uint64(0), time.Now()
	for interval := minPollInterval; d.hasListeners() && timeutil.Sleep(ctx, interval); {
		current := d.GetLocalVersion()
		if current == version && time.Since(contactTime) < contactInterval {
			interval = min(2*interval, maxPollInterval)
			continue
		}
		interval = minPollInterval
		readCtx, cancel := context.WithTimeout(ctx, maxSilence/3)
		err := d.catchUp(readCtx, nil)
		if cancel(); err == nil {
			version, contactTime = current, time.Now()
		} else if interval = contactInterval / 10; time.Since(contactTime) > maxSilence {
			d.failListeners(newLossError("the node is out of contact with the cluster"))
		}
	}
}

// catchUp dispatches what was acknowledged before the call. It then calls subscribe, if that is set, before any later read.
func (d *Dispatcher) catchUp(ctx context.Context, subscribe func()) error {
	requiredCount := d.startedCount.Load() + 1
	select {
	case d.readPermit <- struct{}{}:
		defer func() { <-d.readPermit }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if d.completedCount < requiredCount {
		count := d.startedCount.Add(1)
		for hasMore := true; hasMore; {
			var err error
			if hasMore, err = d.readQueue(ctx); err != nil {
				return err
			}
		}
		d.completedCount = count
	}
	if subscribe != nil {
		subscribe()
	}
	return nil
}

func (d *Dispatcher) readQueue(ctx context.Context) (hasMore bool, _ error) {
	firstID := d.position.id
	if !d.hasListeners() {
		firstID = -1
	}
	var results query.Collector
	if err := d.Database.Query(ctx, &query.Request{Statements: []query.Statement{engine.NewNotificationQuery(firstID)}}, &results); err != nil {
		return false, err
	}
	result := results.Results[0]
	if result.Error != nil {
		return false, result.Error
	}
	rows, first := result.Rows, position{}
	if len(rows) > 0 {
		first = position{rows[0][0].Integer(), rows[0][1].Integer()}
	}
	switch {
	case firstID < 0:
		d.position, d.dispatched, rows = first, nil, nil
	case firstID == 0 && first.id <= 1:
	case first == d.position:
		rows = rows[1:]
	default:
		d.failListeners(newLossError("a backup was restored, or the node has fallen too far behind"))
		return true, nil
	}
	d.dispatchRows(rows)
	if len(result.Rows) == engine.MaxReadNotificationCount || result.RowsAffected == 0 {
		return len(result.Rows) == engine.MaxReadNotificationCount, nil
	}
	var moved query.Collector
	if _, err := d.Database.Execute(ctx, &query.Request{Statements: []query.Statement{engine.NewNotificationMove()}}, &moved); err != nil {
		return false, err
	} else if failure := moved.Results[0].Error; failure != nil {
		return false, failure
	}
	return true, nil
}

func (d *Dispatcher) dispatchRows(rows [][]query.Value) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, row := range rows {
		if row[1].Integer() != d.position.transactionID || d.dispatched == nil {
			d.dispatched = map[[3]string]bool{}
		}
		d.position = position{row[0].Integer(), row[1].Integer()}
		key, payload := channelKey{string(row[2].Bytes()), string(row[3].Bytes())}, string(row[4].Bytes())
		identity := [3]string{key.database, key.channel, payload}
		if len(d.listeners[key]) == 0 || d.dispatched[identity] {
			continue
		}
		d.dispatched[identity] = true
		for subscribed := range d.listeners[key] {
			subscribed.addLocked(service.Notification{Channel: key.channel, Payload: payload, ProcessID: uint32(row[5].Integer())})
		}
	}
}

func (d *Dispatcher) failListeners(failure error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, listeners := range d.listeners {
		for subscribed := range listeners {
			subscribed.failLocked(failure)
		}
	}
}

// listener implements service.Listener.
type listener struct {
	dispatcher *Dispatcher
	database   string
	wake       func()
	hasResult  atomic.Bool

	channels      map[string]bool
	buffered      []service.Notification
	bufferedBytes int
	failure       error
}

// NewListener implements service.Notifications.
func (d *Dispatcher) NewListener(database string, wake func()) service.Listener {
	return &listener{dispatcher: d, database: database, wake: wake, channels: map[string]bool{}}
}

func (l *listener) reportResult() {
	if !l.hasResult.Swap(true) {
		l.wake()
	}
}

func (l *listener) addLocked(added service.Notification) {
	if l.bufferedBytes += overheadBytes + len(added.Channel) + len(added.Payload); l.bufferedBytes > maxBufferedBytes {
		l.buffered = nil
		l.failLocked(newLossError("the client has not received the earlier ones"))
		return
	}
	l.buffered = append(l.buffered, added)
	l.reportResult()
}

func (l *listener) failLocked(failure error) {
	l.failure = failure
	l.removeChannelsLocked(nil)
	l.reportResult()
}

func (l *listener) removeChannelsLocked(kept map[string]bool) {
	for channel := range l.channels {
		if key := (channelKey{l.database, channel}); !kept[channel] {
			delete(l.channels, channel)
			if delete(l.dispatcher.listeners[key], l); len(l.dispatcher.listeners[key]) == 0 {
				delete(l.dispatcher.listeners, key)
			}
		}
	}
}

// AddChannels implements service.Listener.
func (l *listener) AddChannels(ctx context.Context, channels []string) error {
	d := l.dispatcher
	return d.catchUp(ctx, func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		for _, channel := range channels {
			key := channelKey{l.database, channel}
			if d.listeners[key] == nil {
				d.listeners[key] = map[*listener]bool{}
			}
			d.listeners[key][l], l.channels[channel] = true, true
		}
		select {
		case d.activated <- struct{}{}:
		default:
		}
	})
}

// KeepChannels implements service.Listener.
func (l *listener) KeepChannels(channels []string) {
	kept := map[string]bool{}
	for _, channel := range channels {
		kept[channel] = true
	}
	l.dispatcher.mutex.Lock()
	defer l.dispatcher.mutex.Unlock()
	l.removeChannelsLocked(kept)
	l.buffered = slices.DeleteFunc(l.buffered, func(buffered service.Notification) bool { return !kept[buffered.Channel] })
}

// CatchUp implements service.Listener.
func (l *listener) CatchUp(ctx context.Context) error { return l.dispatcher.catchUp(ctx, nil) }

// HasResult implements service.Listener.
func (l *listener) HasResult() bool { return l.hasResult.Load() }

// Take implements service.Listener.
func (l *listener) Take() (taken []service.Notification, _ error) {
	l.dispatcher.mutex.Lock()
	defer l.dispatcher.mutex.Unlock()
	taken, l.buffered, l.bufferedBytes = l.buffered, nil, 0
	l.hasResult.Store(l.failure != nil)
	return taken, l.failure
}
