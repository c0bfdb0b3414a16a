// Package clusterclock gives commits their time: the median of the voters' clocks, so that a minority of wrong clocks
// has no effect. journal/decisions/commit-times.md has the reasons for its rules.
package clusterclock

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/consensus/membership"
)

const (
	// MaxSkew is the distance from the median within which a node uses the clock of its host.
	MaxSkew = 250 * time.Millisecond
	// MaxHold is the longest time for which commit times stand still instead of decreasing. A larger step back corrects the clocks
	// of a majority. Hiding it would give all commits one time for as long as those clocks had been ahead.
	MaxHold = time.Second
)

// reading is the value of a clock at measuredAt, which has a monotonic reading. Later steps of that clock do not affect it.
type reading struct{ value, measuredAt time.Time }

func (r reading) extrapolate(now time.Time) time.Time { return r.value.Add(now.Sub(r.measuredAt)) }

// sample is a reading of a peer's clock. The true value is within uncertainty of it.
type sample struct {
	reading
	uncertainty time.Duration
}

// Clock is safe for concurrent use. Until the first call of Update, it follows the clock of the host.
type Clock struct {
	current atomic.Pointer[reading]
	// lastCommit is the time of the newest known commit, in Unix milliseconds.
	lastCommit atomic.Int64
	// hostOffset, in nanoseconds, is the error that a test gives the clock of the host.
	hostOffset atomic.Int64
	hasQuorum  atomic.Bool

	mutex   sync.Mutex
	samples map[membership.Incarnation]sample
}

// SetHostOffset simulates a host whose clock is ahead by offset.
func (c *Clock) SetHostOffset(offset time.Duration) { c.hostOffset.Store(int64(offset)) }

// ReadHostClock returns the time that this node reports to its peers.
func (c *Clock) ReadHostClock() time.Time { return c.convertToHostTime(time.Now()) }

func (c *Clock) convertToHostTime(now time.Time) time.Time {
	return now.Round(0).Add(time.Duration(c.hostOffset.Load()))
}

// Now returns the time of the cluster, without a monotonic reading.
func (c *Clock) Now() time.Time {
	now := time.Now()
	hostTime := c.convertToHostTime(now)
	if current := c.current.Load(); current != nil && current.extrapolate(now).Sub(hostTime).Abs() > MaxSkew {
		return current.extrapolate(now)
	}
	return hostTime
}

// HasQuorum reports whether an Update has known the clocks of a majority of the voters.
func (c *Clock) HasQuorum() bool { return c.hasQuorum.Load() }

// ObserveCommit takes the time of the last entry of the log. It must not run concurrently with StampCommit.
func (c *Clock) ObserveCommit(unixMilliseconds int64) { c.lastCommit.Store(unixMilliseconds) }

// StampCommit returns the time of the next commit, in Unix milliseconds. Only one goroutine at a time may call it.
func (c *Clock) StampCommit() int64 {
	stamp := c.Now().UnixMilli()
	if last := c.lastCommit.Load(); last > stamp && last-stamp <= MaxHold.Milliseconds() {
		return last
	}
	c.lastCommit.Store(stamp)
	return stamp
}

// RecordSample takes the time that peer has just returned to a request from requestedAt.
func (c *Clock) RecordSample(peer membership.Incarnation, value, requestedAt time.Time) {
	uncertainty := time.Since(requestedAt) / 2
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.samples == nil {
		c.samples = map[membership.Incarnation]sample{}
	}
	c.samples[peer] = sample{reading{value, requestedAt.Add(uncertainty)}, uncertainty}
}

// Update sets the time from the host's clock and the samples of peers, the other voters. A silent peer counts with its last
// sample, so a failed leader still votes on its successor's time. It returns how far the host's clock is ahead of the result.
func (c *Clock) Update(peers []membership.Incarnation) (hostError time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	hostTime := c.convertToHostTime(now)
	offsets := []time.Duration{0}
	for peer, measured := range c.samples {
		if !slices.Contains(peers, peer) {
			delete(c.samples, peer)
			continue
		}
		offset := measured.extrapolate(now).Sub(hostTime)
		offsets = append(offsets, offset-min(max(offset, -measured.uncertainty), measured.uncertainty))
	}
	offset := chooseOffset(offsets, time.UnixMilli(c.lastCommit.Load()).Sub(hostTime))
	c.current.Store(&reading{hostTime.Add(offset), now})
	if 2*len(offsets) > len(peers)+1 {
		c.hasQuorum.Store(true)
	}
	return -offset
}

// chooseOffset returns the median of offsets, or 0 if that is within MaxSkew. Of two medians it prefers the lower, unless the last
// commit, at lastCommitOffset, shows that one to be behind.
func chooseOffset(offsets []time.Duration, lastCommitOffset time.Duration) time.Duration {
	slices.Sort(offsets)
	median := offsets[(len(offsets)-1)/2]
	if median < lastCommitOffset-MaxHold {
		median = offsets[len(offsets)/2]
	}
	if median.Abs() <= MaxSkew {
		return 0
	}
	return median
}
