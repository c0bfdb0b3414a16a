package node

import (
	"context"
	"math/bits"
	"path/filepath"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/node/router"
	"quorate/internal/platform/timeutil"
	"quorate/internal/storage/diskprobe"
	"quorate/internal/storage/filesystem"
)

// A writer that waits for its disk is no evidence of a fault: a large transaction waits on any node.
// The leader therefore runs the same writes on its own disk and on the other voters' (journal/decisions/stalls.md).
const (
	// The comparison starts when the writer was waiting in half of the last waitSampleCount samples.
	waitSampleCount = 6
	// A disk that finishes the probe within ownProbeTimeout is not worth a leader change.
	ownProbeTimeout = 250 * time.Millisecond
	// minSpeedRatio is the factor by which the disks of a quorum must be faster than the leader's.
	minSpeedRatio = 4
	// maxProbeBackoff bounds the time between comparisons while the writer keeps waiting.
	maxProbeBackoff = 8 * time.Second
)

// diskSpeedMonitor moves the leadership away from a slow disk.
type diskSpeedMonitor struct {
	*subsystems
	disks      *diskMonitor
	relay      *memberRelay
	diskProber diskprobe.Prober
	calls      struct {
		probeDisk router.PeerCall[time.Duration, bool]
	}
}

func (m *diskSpeedMonitor) registerMethods() {
	m.calls.probeDisk = router.RegisterPeerMethod(m.router, "probe-disk-v1", m.answerDiskProbe)
}

// answerDiskProbe reports whether this node could lead and finishes a probe within timeout.
func (m *diskSpeedMonitor) answerDiskProbe(ctx context.Context, origin *membership.Process, timeout time.Duration) (bool, error) {
	if !m.replicator.State().LatestView.HasIncarnation(origin.Incarnation()) {
		return false, router.ErrNotMember
	}
	if disk := m.disks.status.Load(); disk.HeadroomBytes < computeSpaceMargin(disk) {
		return false, nil
	}
	finishedCount, err := m.probeDisk(ctx, timeout)
	return err == nil && finishedCount == diskprobe.StepCount, nil
}

func (m *diskSpeedMonitor) probeDisk(ctx context.Context, timeout time.Duration) (finishedCount int, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return m.diskProber.RunSteps(ctx, filesystem.OS{}, filepath.Join(m.config.DataDirectory, "tmp", "disk-probe.tmp"))
}

// run transfers the leadership if the writer mostly waits for a disk that is much slower
// than those of a quorum.
func (m *diskSpeedMonitor) run(ctx context.Context) error {
	var waitSamples uint
	var backoff time.Duration
	var comparedAt time.Time
	for timeutil.Sleep(ctx, writerPollInterval) {
		waitSamples = waitSamples << 1 % (1 << waitSampleCount)
		if _, isWaiting := m.machine.Store.GetWriterWait(); isWaiting {
			waitSamples++
		}
		if waitSamples == 0 || !m.IsLeader() || len(m.config.Join) == 0 {
			backoff = 0
		} else if bits.OnesCount(waitSamples) >= waitSampleCount/2 && time.Since(comparedAt) >= backoff {
			m.disks.transferForDisk(m.replicator.TransferImpairedLeadership, m.listVotersWithFasterDisks(ctx),
				"the disk is slower than those of a quorum and delays writes")
			comparedAt, backoff = time.Now(), min(max(2*backoff, writerPollInterval), maxProbeBackoff)
		}
	}
	return nil
}

// listVotersWithFasterDisks returns a quorum, the fastest disk first, or nil unless one is minSpeedRatio
// times as fast as this node.
func (m *diskSpeedMonitor) listVotersWithFasterDisks(ctx context.Context) []membership.NodeID {
	finishedCount, err := m.probeDisk(ctx, ownProbeTimeout)
	if err != nil || finishedCount == diskprobe.StepCount {
		return nil
	}
	timeout := ownProbeTimeout * diskprobe.StepCount / time.Duration(finishedCount+1) / minSpeedRatio
	ctx, cancel := context.WithTimeout(ctx, timeout+m.config.ElectionTimeout)
	defer cancel()
	view := m.replicator.State().LatestView
	fastVoters := make(chan voterDisk, len(view.Members))
	for _, member := range view.Members {
		if member.Role != membership.RoleVoter || member.Incarnation == m.self.Incarnation() {
			continue
		}
		client := m.relay.getRelayClient(member)
		go func() {
			if isFast, err := m.calls.probeDisk(ctx, client, timeout); err == nil && isFast {
				fastVoters <- voterDisk{nodeID: member.NodeID, incarnation: member.Incarnation}
			}
		}()
	}
	var nodeIDs []membership.NodeID
	for answered := []voterDisk(nil); ; {
		select {
		case <-ctx.Done():
			return nil
		case voter := <-fastVoters:
			answered, nodeIDs = append(answered, voter), append(nodeIDs, voter.nodeID)
		}
		if _, found := findQuorumDisk(view, answered); found {
			return nodeIDs
		}
	}
}
