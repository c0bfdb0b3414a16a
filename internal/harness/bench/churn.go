package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"quorate/api"
	"quorate/internal/harness/localcluster"
)

const (
	// The second victim is the leader, so that a short run includes one, and then every fifth.
	leaderVictimPeriod, firstLeaderVictim = 5, 1
	// maximumImageCount bounds the disk space that churn needs.
	maximumImageCount = 2
)

// fault is what happens to a victim's disk and host.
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
	// StartSeconds is the time in the run at which the victim was killed.
	StartSeconds float64 `json:"start_seconds"`
	NodeID       string  `json:"node_id"`
	Fault        string  `json:"fault"`
	WasLeader    bool    `json:"was_leader"`
	// SecondsToVoter runs from the kill until the new process is a ready voter.
	SecondsToVoter float64 `json:"seconds_to_voter"`
	SnapshotCount  int     `json:"snapshots"`
}

// nodeImage is the disk that a node had when it was wiped. Keeping it costs a rename, not a copy.
type nodeImage struct {
	node  *localcluster.Node
	image *localcluster.Image
}

type churn struct {
	*session
	random   *rand.Rand
	images   []nodeImage // Oldest first.
	removals errgroup.Group
}

func newChurn(s *session) *churn {
	c := &churn{session: s, random: rand.New(rand.NewPCG(s.options.Seed, 1))}
	s.closers = append(s.closers, c.removals.Wait)
	return c
}

// runChurn replaces one node per interval. Like a rollout that waits for readiness, it delays a
// replacement until the previous victim is a voter again.
func runChurn(ctx context.Context, s *session) (err error) {
	c, interval := newChurn(s), s.options.ChurnInterval
	for number, start := 0,
		interval/6; err == nil && max(start, s.load.GetElapsed()) < s.options.Duration; number, start = number+1, start+interval {
		if err = s.load.WaitUntil(ctx, start); err == nil {
			err = c.replaceVictim(ctx, churnFaults[number%len(churnFaults)], number%leaderVictimPeriod == firstLeaderVictim)
		}
	}
	c.trimImages(0)
	return err
}

func (c *churn) replaceVictim(ctx context.Context, fault fault, targetsLeader bool) error {
	leader, followers, err := c.findVoters(ctx)
	if err != nil {
		return err
	}
	victim := followers[c.random.IntN(len(followers))]
	if targetsLeader {
		victim = leader
	}
	var image *localcluster.Image
	index := slices.IndexFunc(c.images, func(kept nodeImage) bool { return (kept.node == leader) == targetsLeader })
	if fault.restoresImage && index >= 0 {
		victim, image = c.images[index].node, c.images[index].image
		c.images = slices.Delete(c.images, index, index+1)
	}
	previousDisk, err := c.replaceNode(ctx, victim, targetsLeader, image, fault.changesAddress)
	if image == nil {
		c.images = append(c.images, nodeImage{victim, previousDisk})
		c.trimImages(maximumImageCount)
	} else {
		c.removals.Go(previousDisk.Remove)
	}
	return err
}

func (c *churn) trimImages(keepCount int) {
	for ; len(c.images) > keepCount; c.images = c.images[1:] {
		c.removals.Go(c.images[0].image.Remove)
	}
}

// findVoters waits for full strength, and returns the leader and the other voters.
func (s *system) findVoters(ctx context.Context) (leader *localcluster.Node, followers []*localcluster.Node, err error) {
	ctx, cancel := context.WithTimeout(ctx, s.options.RecoveryTimeout)
	defer cancel()
	return s.cluster.FindVoters(ctx)
}

// replaceNode kills victim, restarts it with image or, if that is nil, an empty disk, and waits
// until it is a voter. It returns the victim's previous disk, even with an error.
func (s *session) replaceNode(
	ctx context.Context, victim *localcluster.Node, isLeader bool, image *localcluster.Image, changesAddress bool,
) (*localcluster.Image, error) {
	ctx, cancel := context.WithTimeout(ctx, s.options.RecoveryTimeout)
	defer cancel()
	start, role := s.load.GetElapsed(), api.StateFollower
	if isLeader {
		role = api.StateLeader
	}
	replacement := Replacement{
		StartSeconds: start.Seconds(), NodeID: victim.ID, Fault: fault{image != nil, changesAddress}.String(), WasLeader: isLeader,
	}
	s.printEvent("KILL %s %s, restart it with an %s", role, victim.ID, replacement.Fault)
	previousDisk, err := victim.SwapDisk(image)
	if changesAddress {
		err = errors.Join(err, victim.MoveToNewHost())
	}
	if err == nil {
		replacement.SnapshotCount, err = startVoter(ctx, victim)
	}
	if err != nil {
		return previousDisk, fmt.Errorf("replace %s with an %s: %w", victim.ID, replacement.Fault, err)
	}
	replacement.SecondsToVoter = (s.load.GetElapsed() - start).Seconds()
	s.measurement.Replacements = append(s.measurement.Replacements, replacement)
	s.printEvent("%s is a voter again after %.1f s", victim.ID, replacement.SecondsToVoter)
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
