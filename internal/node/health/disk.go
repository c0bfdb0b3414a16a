package health

import (
	"context"
	"math/bits"
	"sync/atomic"
	"time"

	"quorate/internal/consensus/placement"
	"quorate/internal/platform/timeutil"
	"quorate/internal/storage/diskprobe"
	"quorate/internal/storage/filesystem"
)

// A writer that waits for its disk is no evidence of a fault: a large transaction waits on any node.
// The leader and then the other voters therefore time the same writes on their disks.
const (
	// The leader starts when its writer was waiting in half of the last waitSampleCount samples.
	waitSampleCount = 14
	// A leader whose disk finishes the probe within probeTimeout reports no result.
	probeTimeout = 250 * time.Millisecond
	// probeLifetime is how long a result is reported.
	probeLifetime = 1500 * time.Millisecond
	// maxProbeBackoff bounds the time between a leader's probes while its writer keeps waiting.
	maxProbeBackoff = 8 * time.Second
)

type probeResult struct{ stepTime, expiresAt time.Duration }

// diskSensor measures the waits of the database. Only runProbe may run beside its other methods.
type diskSensor struct {
	waits placement.Window
	// recentSamples has a set bit for each sample in which the writer waited, and waitTime is the length of the current wait.
	recentSamples        uint
	waitTime             time.Duration
	backoff, nextProbeAt time.Duration

	prober    diskprobe.Prober
	isProbing atomic.Bool
	result    atomic.Pointer[probeResult]
}

func (d *diskSensor) addSample(isWaiting bool) {
	d.recentSamples = d.recentSamples << 1 % (1 << waitSampleCount)
	if isWaiting {
		// A single sample may have caught a wait of microseconds, so the time counts from the second.
		d.waitTime += sampleInterval * time.Duration(d.recentSamples>>1&1)
		d.recentSamples++
	} else {
		d.waitTime = 0
	}
	d.waits.AddSample(d.waitTime)
}

func (d *diskSensor) getProbeTime() time.Duration {
	if result := d.result.Load(); result != nil && timeutil.ReadMonotonicClock() < result.expiresAt {
		return result.stepTime
	}
	return 0
}

// claimProbe reports whether the caller should call runProbe.
func (d *diskSensor) claimProbe(assessment *placement.Assessment) bool {
	self, now := assessment.Self, timeutil.ReadMonotonicClock()
	if d.recentSamples == 0 {
		d.backoff, d.nextProbeAt = 0, 0
	}
	switch {
	case self == nil || assessment.Leader == nil || d.isProbing.Load() || d.getProbeTime() > 0:
		return false
	case !self.IsLeader:
		if !self.IsVoter || self.CannotLead || assessment.Leader.DiskProbeTime == 0 {
			return false
		}
	case bits.OnesCount(d.recentSamples) < waitSampleCount/2 || now < d.nextProbeAt:
		return false
	default:
		d.backoff = min(max(2*d.backoff, placement.Interval), maxProbeBackoff)
		d.nextProbeAt = now + probeTimeout + d.backoff
	}
	d.isProbing.Store(true)
	return true
}

func (d *diskSensor) runProbe(ctx context.Context, path string, isLeader bool) {
	defer d.isProbing.Store(false)
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	startTime := timeutil.ReadMonotonicClock()
	finishedCount, err := d.prober.RunSteps(ctx, filesystem.OS{}, path)
	if err != nil || isLeader && finishedCount == diskprobe.StepCount {
		return
	}
	now := timeutil.ReadMonotonicClock()
	d.result.Store(&probeResult{stepTime: (now - startTime) / time.Duration(min(finishedCount+1, diskprobe.StepCount)), expiresAt: now + probeLifetime})
}
