package floor

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/timeutil"
)

// batcher passes the callbacks that have accumulated to start, at most once in each spacing.
type batcher struct {
	mutex     sync.Mutex
	callbacks []func()
	signal    chan struct{}
}

func newBatcher() *batcher { return &batcher{signal: make(chan struct{}, 1)} }

func (b *batcher) add(callback func()) {
	b.mutex.Lock()
	b.callbacks = append(b.callbacks, callback)
	b.mutex.Unlock()
	notify(b.signal)
}

func notify(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (b *batcher) run(ctx context.Context, spacing time.Duration, start func([]func()) error) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-b.signal:
		}
		b.mutex.Lock()
		callbacks := b.callbacks
		b.callbacks = nil
		b.mutex.Unlock()
		if len(callbacks) == 0 {
			continue
		}
		if err := start(callbacks); err != nil {
			return err
		}
		sleepPrecisely(spacing)
	}
}

// sleepPrecisely avoids Go's timers, which can be a millisecond late.
func sleepPrecisely(duration time.Duration) {
	if duration > 0 {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(duration))), nil) // A signal only shortens the sleep.
	}
}

// outbox writes the messages for one peer. Those that arrive during a write share the next.
type outbox struct {
	mutex  sync.Mutex
	queued []byte
	signal chan struct{}
}

func (o *outbox) run(ctx context.Context, address string) error {
	var dialer net.Dialer
	connection, err := dialer.DialContext(ctx, "tcp", address)
	for err != nil && timeutil.Sleep(ctx, 100*time.Millisecond) { // The nodes start in any order.
		connection, err = dialer.DialContext(ctx, "tcp", address)
	}
	if err != nil {
		return nil
	}
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	for buffer := []byte(nil); err == nil; {
		select {
		case <-ctx.Done():
			return connection.Close()
		case <-o.signal:
		}
		o.mutex.Lock()
		buffer, o.queued = o.queued, buffer[:0]
		o.mutex.Unlock()
		_, err = connection.Write(buffer)
	}
	return fmt.Errorf("send to %s: %w", address, err)
}
