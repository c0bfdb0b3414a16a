package scheduler

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"quorate/internal/platform/timeutil"
)

// On a full machine, polling takes the processor from threads that have work. Yields do not reveal that, because
// they mostly pass the processor to other polling threads and soon return. journal/decisions/peak-load.md has the figures.
const (
	hostSampleInterval = 250 * time.Millisecond
	// Polling stops below minIdleShare of the processors. It uses up to a tenth of them, so it resumes only at resumeIdleShare.
	// A wider gap lets one burst stop it for as long as a load lasts that has room for it (journal/decisions/spread-clients.md).
	minIdleShare, resumeIdleShare = 0.10, 0.22
	// If polling resumes within maxBriefSampleCount samples, it has filled the host itself. It then continues for
	// exemptSampleCount samples, instead of stopping for half of the time (journal/decisions/interactive-tail.md).
	maxBriefSampleCount, exemptSampleCount = 4, 60
)

// hostTimes are the totals of the processors on which the process may run, in seconds.
type hostTimes struct{ idle, total float64 }

// readHostTimes returns zeros without /proc.
func readHostTimes() (times hostTimes) {
	var allowed unix.CPUSet
	filesystem, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return times
	}
	statistics, _ := filesystem.Stat()
	for number, cpu := range statistics.CPU {
		if allowed.IsSet(int(number)) {
			times.idle += cpu.Idle + cpu.Iowait
			times.total += cpu.Idle + cpu.Iowait + cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
		}
	}
	return times
}

func (p *pollingPolicy) observeHostLoad(previous, current hostTimes) {
	idle, total := current.idle-previous.idle, current.total-previous.total
	switch {
	case p.remainingExemptCount > 0:
		p.remainingExemptCount--
	case !p.isHostFull.Load():
		p.fullSampleCount = 0
		p.isHostFull.Store(idle < minIdleShare*total)
	case idle < resumeIdleShare*total:
		p.fullSampleCount++
	default:
		if p.isHostFull.Store(false); p.fullSampleCount < maxBriefSampleCount {
			p.remainingExemptCount = exemptSampleCount
		}
	}
}

// monitorHostLoad reads nothing while the process neither polls nor needs several workers.
func (p *pool) monitorHostLoad() {
	var previous hostTimes
	for range time.Tick(hostSampleInterval) {
		isActive := timeutil.ReadMonotonicClock()-time.Duration(p.activityTime.Load()) < hostSampleInterval
		if !isActive || !p.isHostFull.Load() && !p.isPolling() && p.workerCount.Load() == 1 {
			previous = hostTimes{}
			continue
		}
		current := readHostTimes()
		if previous.total > 0 {
			p.observeHostLoad(previous, current)
		}
		previous = current
	}
}
