package main

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const reportHeader = `CPU is in µs per transaction, as apply+replication; "all" is the whole process. Bytes are per transaction and follower.
load          design        tx/s  p50-ms  p99-ms      leader    follower    all  log-B  net-B replay-tx/s`

// cpuMeter sums the CPU time of calls, in nanoseconds.
type cpuMeter struct{ atomic.Int64 }

func (m *cpuMeter) measureCall(call func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start := readClock(unix.CLOCK_THREAD_CPUTIME_ID)
	err := call()
	m.Add(readClock(unix.CLOCK_THREAD_CPUTIME_ID) - start)
	return err
}

func readClock(clockID int32) int64 {
	var now unix.Timespec
	if err := unix.ClockGettime(clockID, &now); err != nil {
		panic(fmt.Sprintf("read clock %d: %v", clockID, err))
	}
	return now.Nano()
}

func (t *trial) getDesignName() string {
	if t.shipsEffects {
		return "effects"
	}
	return "statements"
}

// measureLoad runs load, replays its log, prints one row and compares the replicas.
func (t *trial) measureLoad(directory string, load load) error {
	// Patches bypass a follower's engine, so its caches may be outdated. Every trial starts without them.
	for _, n := range t.nodes {
		if err := n.engine.Reload(); err != nil {
			return err
		}
	}
	commands, err := t.startPipeline(directory)
	if err != nil {
		return err
	}
	start, startCPU := time.Now(), readClock(unix.CLOCK_PROCESS_CPUTIME_ID)
	if err := t.sendLoad(load, commands); err != nil {
		return err
	}
	t.stages.Wait()
	replayStart, processCPU := time.Now(), readClock(unix.CLOCK_PROCESS_CPUTIME_ID)-startCPU
	if err := t.replayLog(); err != nil {
		return err
	}
	t.printRow(load.name, t.lastCompletion.Sub(start), time.Since(replayStart), processCPU)
	for _, log := range t.logs {
		err = errors.Join(err, log.Close())
	}
	return errors.Join(err, verifyEqualPages(t.nodes))
}

func (t *trial) printRow(loadName string, elapsed, replayDuration time.Duration, processCPU int64) {
	const followerCount = voterCount - 1
	count := float64(len(t.latencies))
	slices.Sort(t.latencies)
	getPercentile := func(percent int) float64 { return t.latencies[len(t.latencies)*percent/100].Seconds() * 1e3 }
	formatCPU := func(firstIndex, endIndex int) string {
		var apply, replication int64
		for index := firstIndex; index < endIndex; index++ {
			apply, replication = apply+t.applyCPU[index].Load(), replication+t.replicationCPU[index].Load()
		}
		divisor := 1e3 * count * float64(endIndex-firstIndex)
		return fmt.Sprintf("%.1f+%.1f", float64(apply)/divisor, float64(replication)/divisor)
	}
	fmt.Printf("%-13s %-10s %7.1f %7.2f %7.2f %11s %11s %6.0f %6.0f %6.0f %11.1f\n",
		loadName, t.getDesignName(), count/elapsed.Seconds(), getPercentile(50), getPercentile(99),
		formatCPU(leaderIndex, leaderIndex+1), formatCPU(leaderIndex+1, voterCount), float64(processCPU)/1e3/count,
		float64(t.logs[leaderIndex].RetainedBytes())/count, float64(t.networkBytes.Load())/followerCount/count, count/replayDuration.Seconds())
}
