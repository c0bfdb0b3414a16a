package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/workload/generator"
)

const (
	// The second target is the leader, so that a short run includes one, and then every fifth.
	leaderTargetPeriod, firstLeaderTarget = 5, 1
	// maximumImageCount bounds the disk space that churn needs.
	maximumImageCount = 2
)

// fault is what happens to a target's disk and host.
type fault struct{ restoresImage, changesAddress bool }

// churnFaults repeat in this order, so an image is normally two intervals old when it is restored.
var churnFaults = []fault{{false, false}, {false, true}, {true, false}, {true, true}}

func (f fault) String() string {
	disk, address := "empty disk", "the same address"
	if f.restoresImage {
		disk = "old image"
	}
	if f.changesAddress {
		address = "a new address"
	}
	return disk + " at " + address
}

// Replacement is one node's replacement under load.
type Replacement struct {
	// StartSeconds is the time in the run at which the target received its first signal.
	StartSeconds float64 `json:"start_seconds"`
	NodeID       string  `json:"node_id"`
	Fault        string  `json:"fault"`
	WasLeader    bool    `json:"was_leader"`
	StopMethod   string  `json:"stop_method"`
	Impact
	// SecondsToVoter runs from the exit of the old process until the new process is a ready voter.
	SecondsToVoter float64 `json:"seconds_to_voter"`
	SnapshotCount  int     `json:"snapshots"`
	exitSeconds    float64
}

func (r Replacement) getRole() string {
	if r.WasLeader {
		return api.StateLeader
	}
	return api.StateFollower
}

// nodeImage is the disk that a node had when it was wiped. Keeping it costs a rename, not a copy.
type nodeImage struct {
	node  *localcluster.Node
	image *localcluster.Image
}

type churn struct {
	*session
	random    *rand.Rand
	images    []nodeImage // Oldest first.
	removals  errgroup.Group
	loadEnded chan struct{}
}

func newChurn(s *session) *churn {
	c := &churn{session: s, random: rand.New(rand.NewPCG(s.options.Seed, 1)), loadEnded: make(chan struct{})}
	s.closers = append(s.closers, func() error {
		close(c.loadEnded)
		return c.removals.Wait()
	})
	return c
}

func (c *churn) startRemoval(image *localcluster.Image) {
	c.removals.Go(func() error { return removeImageInSteps(image, c.loadEnded) })
}

// runChurn replaces one node per interval. Like a rollout that waits for readiness, it delays a
// replacement until the previous target is a voter again.
func runChurn(ctx context.Context, s *session, isEnded func(elapsed time.Duration) bool) (err error) {
	c, interval := newChurn(s), s.options.ChurnInterval
	for number, start := 0, interval/6; err == nil && !isEnded(max(start, s.load.GetElapsed())); number, start = number+1, start+interval {
		if err = s.load.WaitUntil(ctx, start); err == nil && !isEnded(start) {
			err = c.replaceTarget(ctx, churnFaults[number%len(churnFaults)], number%leaderTargetPeriod == firstLeaderTarget)
		}
	}
	c.trimImages(0)
	return err
}

func (c *churn) replaceTarget(ctx context.Context, fault fault, targetsLeader bool) error {
	leader, followers, err := c.findVoters(ctx)
	if err != nil {
		return err
	}
	target := followers[c.random.IntN(len(followers))]
	if targetsLeader {
		target = leader
	}
	var image *localcluster.Image
	index := slices.IndexFunc(c.images, func(kept nodeImage) bool { return (kept.node == leader) == targetsLeader })
	if fault.restoresImage && index >= 0 {
		target, image = c.images[index].node, c.images[index].image
		c.images = slices.Delete(c.images, index, index+1)
	}
	previousDisk, err := c.replaceNode(ctx, target, targetsLeader, image, fault.changesAddress)
	if image == nil {
		c.images = append(c.images, nodeImage{target, previousDisk})
		c.trimImages(maximumImageCount)
	} else {
		c.startRemoval(previousDisk)
	}
	return err
}

func (c *churn) trimImages(keepCount int) {
	for ; len(c.images) > keepCount; c.images = c.images[1:] {
		c.startRemoval(c.images[0].image)
	}
}

// findVoters waits for full strength, and returns the leader and the other voters.
func (s *system) findVoters(ctx context.Context) (leader *localcluster.Node, followers []*localcluster.Node, err error) {
	ctx, cancel := context.WithTimeout(ctx, s.options.RecoveryTimeout)
	defer cancel()
	return s.cluster.FindVoters(ctx)
}

// replaceNode stops target, restarts it with image or, if that is nil, an empty disk, and waits
// until it is a voter. It returns the target's previous disk, even with an error.
func (s *session) replaceNode(
	ctx context.Context, target *localcluster.Node, isLeader bool, image *localcluster.Image, changesAddress bool,
) (*localcluster.Image, error) {
	ctx, cancel := context.WithTimeout(ctx, s.options.RecoveryTimeout)
	defer cancel()
	replacement := Replacement{
		StartSeconds: s.load.GetElapsed().Seconds(), NodeID: target.ID, Fault: fault{image != nil, changesAddress}.String(),
		WasLeader: isLeader, StopMethod: s.chooseStopMethod(),
	}
	s.printEvent("%s %s %s, restart it with an %s",
		strings.ToUpper(replacement.StopMethod), replacement.getRole(), target.ID, replacement.Fault)
	replacement.Impact = s.beginFault(target)
	stopError := stopNode(ctx, target, replacement.StopMethod)
	exitTime := s.load.GetElapsed()
	previousDisk, err := target.SwapDisk(image)
	if changesAddress {
		err = errors.Join(err, target.MoveToNewHost())
	}
	if err == nil {
		replacement.SnapshotCount, err = startVoter(ctx, target)
	}
	if err := errors.Join(stopError, err); err != nil {
		return previousDisk, fmt.Errorf("replace %s with an %s: %w", target.ID, replacement.Fault, err)
	}
	replacement.exitSeconds = exitTime.Seconds()
	replacement.SecondsToVoter = (s.load.GetElapsed() - exitTime).Seconds()
	replacement.Stall = generator.ToMilliseconds(s.load.TakeLongestStall())
	s.measurement.Replacements = append(s.measurement.Replacements, replacement)
	s.printEvent("%s is a voter again after %.1f s; write stall %.0f ms", target.ID, replacement.SecondsToVoter, replacement.Stall)
	return previousDisk, nil
}

// startVoter starts node, waits until it is a ready voter and returns how many snapshots it needed.
func startVoter(ctx context.Context, node *localcluster.Node) (snapshotCount int, err error) {
	if err := node.Start(); err != nil {
		return 0, err
	}
	status, err := node.WaitForStatus(ctx, func(status api.Status) bool { return status.Ready })
	return status.SnapshotCount, err
}
