package snapshot

import (
	"context"
	"math"
	"sync"
	"time"

	"quorate/internal/platform/timeutil"
)

const (
	// maxSavedTime bounds the unused time that a limiter turns into a burst.
	maxSavedTime = 2 * time.Millisecond
	// The receiver counts as the bottleneck for busyDuration after it has delayed an answer.
	busyDuration = 500 * time.Millisecond
)

// transferLimiter spaces a receiver's reads from all sources. It is safe for concurrent use.
type transferLimiter struct {
	mutex sync.Mutex
	// The rate is the lower of ceiling, which operators set, and pacedRate, which the Pacer sets. Both are bytes per
	// second and may be infinite.
	ceiling, pacedRate float64
	nextReadTime       time.Time
	lastBusyTime       time.Time
	// sampledBytes have been read since sampleTime.
	sampledBytes int64
	sampleTime   time.Time
}

func newTransferLimiter() *transferLimiter {
	now := time.Now()
	return &transferLimiter{ceiling: math.Inf(1), pacedRate: math.Inf(1), lastBusyTime: now, sampleTime: now}
}

// lowerCeiling ignores a bytesPerSecond of 0.
func (l *transferLimiter) lowerCeiling(bytesPerSecond int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if bytesPerSecond > 0 {
		l.ceiling = min(l.ceiling, float64(bytesPerSecond))
	}
}

func (l *transferLimiter) setPacedRate(bytesPerSecond float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pacedRate = bytesPerSecond
}

// takeMeasuredRate returns the bytes per second since its last call.
func (l *transferLimiter) takeMeasuredRate() float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	measured := float64(l.sampledBytes) / max(time.Since(l.sampleTime), time.Millisecond).Seconds()
	l.sampledBytes, l.sampleTime = 0, time.Now()
	return measured
}

// waitForBytes counts a read of byteCount bytes, and waits until the rate allows the next.
func (l *transferLimiter) waitForBytes(ctx context.Context, byteCount int) error {
	l.mutex.Lock()
	now := time.Now()
	if earliest := now.Add(-maxSavedTime); l.nextReadTime.Before(earliest) {
		l.nextReadTime = earliest
	}
	l.nextReadTime = l.nextReadTime.Add(time.Duration(float64(byteCount) / min(l.ceiling, l.pacedRate) * float64(time.Second)))
	l.sampledBytes += int64(byteCount)
	delay := l.nextReadTime.Sub(now)
	if delay > 0 {
		l.lastBusyTime = l.nextReadTime
	}
	l.mutex.Unlock()
	if delay > 0 && !timeutil.Sleep(ctx, delay) {
		return ctx.Err()
	}
	return nil
}

// reportBusyReceiver states that an answer waits for the receiver's processors or disk.
func (l *transferLimiter) reportBusyReceiver() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastBusyTime = time.Now()
}

// isReceiverBusy reports whether a further source would probably not make the transfer faster.
func (l *transferLimiter) isReceiverBusy() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Since(l.lastBusyTime) < busyDuration
}
