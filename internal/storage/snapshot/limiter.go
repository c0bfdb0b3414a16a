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
	// A spread pass makes up for a delay of up to maxSpreadBacklog. It counts as spread while it has at least minSpreadShare
	// of its planned rate.
	maxSpreadBacklog, minSpreadShare = 10 * time.Millisecond, 0.7
)

// transferLimiter spaces a receiver's reads from all sources. It is safe for concurrent use.
type transferLimiter struct {
	mutex sync.Mutex
	// The rate is the lower of ceiling, which operators set, and pacedRate, which the Pacer sets. Both are bytes per
	// second and may be infinite.
	ceiling, pacedRate float64
	nextReadTime       time.Time
	lastBusyTime       time.Time
	// The intervals of waitForGroup since spreadStartTime add up to plannedDuration.
	spreadStartTime, nextGroupTime time.Time
	plannedDuration                time.Duration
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
	return l.waitForTurn(ctx, byteCount, true)
}

// waitForWork is waitForBytes for local work that costs as much as byteCount bytes. The ceiling does not apply to it.
func (l *transferLimiter) waitForWork(ctx context.Context, byteCount int) error {
	return l.waitForTurn(ctx, byteCount, false)
}

func (l *transferLimiter) waitForTurn(ctx context.Context, byteCount int, hasCeiling bool) error {
	l.mutex.Lock()
	now, rate := time.Now(), l.pacedRate
	if hasCeiling {
		rate = min(rate, l.ceiling)
	}
	if earliest := now.Add(-maxSavedTime); l.nextReadTime.Before(earliest) {
		l.nextReadTime = earliest
	}
	l.nextReadTime = l.nextReadTime.Add(time.Duration(float64(byteCount) / rate * float64(time.Second)))
	l.sampledBytes += int64(byteCount)
	delay := l.nextReadTime.Sub(now)
	if math.IsInf(rate, 1) {
		delay = 0
	} else if delay > 0 {
		l.lastBusyTime = l.nextReadTime
	}
	l.mutex.Unlock()
	return sleepIfPositive(ctx, delay)
}

// waitForGroup spaces its callers by interval.
func (l *transferLimiter) waitForGroup(ctx context.Context, interval time.Duration) error {
	l.mutex.Lock()
	now := time.Now()
	if earliest := now.Add(-maxSpreadBacklog); l.nextGroupTime.Before(earliest) {
		l.nextGroupTime = earliest
	}
	l.nextGroupTime = l.nextGroupTime.Add(interval)
	delay := l.nextGroupTime.Sub(now)
	if delay > 0 {
		l.lastBusyTime = now
	}
	if l.plannedDuration == 0 {
		l.spreadStartTime = now
	}
	l.plannedDuration += interval
	l.mutex.Unlock()
	return sleepIfPositive(ctx, delay)
}

func sleepIfPositive(ctx context.Context, delay time.Duration) error {
	if delay > 0 && !timeutil.Sleep(ctx, delay) {
		return ctx.Err()
	}
	return nil
}

// isSpreading reports whether waitForGroup currently limits the transfer.
func (l *transferLimiter) isSpreading() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.plannedDuration.Seconds() > minSpreadShare*time.Since(l.spreadStartTime).Seconds()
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
