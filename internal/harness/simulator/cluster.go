package simulator

import (
	"fmt"
	"slices"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
)

// cluster is a set of hosts with one command line and one history.
type cluster struct {
	*simulation
	name string
	// config is the template of each process's configuration.
	config  replica.Config
	members []*host
	checker checker
	// checkpointRate is the probability of a checkpoint and a compaction after each applied batch,
	// and forcedCompactionRate the share of those that ignore lagging members.
	checkpointRate, forcedCompactionRate float64
	// hasMemorySnapshot says that a continuity token was restored along with its disk.
	hasMemorySnapshot bool
	// exchangesCounters makes every process send health messages.
	exchangesCounters bool
	// quorumReadRate is the share of the processes that use quorum reads.
	quorumReadRate float64
	commandCount   uint64
	// fencing, logAge and usesTimelines are given to each process at its start.
	fencing       raft.Fencing
	logAge        raft.LogAge
	usesTimelines bool
	// exitCount counts the processes that stopped on an error.
	exitCount int
}

// addCluster adds the stopped, empty hosts of a cluster whose join list has their DNS names or addresses.
func (s *simulation) addCluster(name string, voterCount int, usesDNS bool) *cluster {
	added := &cluster{simulation: s, name: name, checker: newChecker(s)}
	added.config.BootstrapExpect = voterCount
	for range voterCount {
		if member := added.addNode(); usesDNS {
			added.config.Join = append(added.config.Join, member.dnsName)
		} else {
			added.config.Join = append(added.config.Join, member.address)
		}
	}
	return added
}

// addNode adds a stopped, empty host with a new node ID.
func (c *cluster) addNode() *host {
	return c.addHost(membership.NodeID(fmt.Sprintf("n%d", len(c.listNodeIDs())+1)))
}

func (c *cluster) listNodeIDs() []membership.NodeID {
	var nodeIDs []membership.NodeID
	for _, member := range c.members {
		if !slices.Contains(nodeIDs, member.nodeID) {
			nodeIDs = append(nodeIDs, member.nodeID)
		}
	}
	return nodeIDs
}

// findFreeAddress returns the lowest unused address, so addresses are reused as soon as possible.
func (s *simulation) findFreeAddress() string {
	for number := 1; ; number++ {
		if address := fmt.Sprintf("a%d", number); s.findHost(address) == nil {
			return address
		}
	}
}

func (c *cluster) startAll() {
	for _, member := range c.members {
		member.startProcess()
	}
}

// findLeader returns the serving process with the highest term, or nil.
func (c *cluster) findLeader() *process {
	var leader *process
	for _, member := range c.members {
		if candidate := member.process; candidate != nil && candidate.state.IsServing &&
			(leader == nil || candidate.state.Term > leader.state.Term) {
			leader = candidate
		}
	}
	return leader
}

// isAtFullStrength reports whether a leader serves a settled view in which every node ID that was
// not removed has a caught-up process, and as many as possible are ready voters.
func (c *cluster) isAtFullStrength() bool {
	leader := c.findLeader()
	if leader == nil || leader.state.LatestView != leader.state.CommittedView || leader.state.LatestView.IsJoint() {
		return false
	}
	view, voterCount, standbyCount := leader.state.LatestView, 0, 0
	for _, member := range c.members {
		switch running := member.process; {
		case running == nil || !view.HasIncarnation(running.self.Incarnation()):
		case running.state.IsReady && view.Members.HasVoter(running.self.Incarnation()):
			voterCount++
		case running.state.IsCaughtUp && !view.HasSlot(member.nodeID):
			standbyCount++
		}
	}
	eligibleIDs := slices.DeleteFunc(c.listNodeIDs(), view.IsRemoved)
	return voterCount+standbyCount == len(eligibleIDs) && voterCount == min(view.TargetVoterCount, len(eligibleIDs)-countReplicas(view, eligibleIDs))
}

// describeMembers returns each process's own explanation of its state.
func (c *cluster) describeMembers() string {
	description := ""
	for _, member := range c.members {
		if running := member.process; running != nil {
			description += fmt.Sprintf("\n  %s: %s\n    %s", member, formatState(&running.state), running.replica.Status().Explanation)
		}
	}
	return description
}
