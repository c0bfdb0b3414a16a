package faults

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"quorate/api"
	"quorate/client"
	"quorate/internal/harness/localcluster"
)

// holdOutage usually waits long enough for an election, so that a deposed leader coexists with its
// successor, and sometimes long enough for the nodes to give up on the requests that they hold.
func (i *injector) holdOutage() {
	if i.sleepUpTo(2 * time.Second); i.random.IntN(4) == 0 {
		time.Sleep(3500 * time.Millisecond)
	}
}

func (i *injector) killNode(_ context.Context, target *localcluster.Node) error {
	target.Kill()
	return nil
}

// terminateNode requires exit status 0. It first waits until the process has installed its handler.
func (i *injector) terminateNode(ctx context.Context, target *localcluster.Node) error {
	if target.Resume(); !target.IsRunning() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, i.options.RecoveryTimeout)
	defer cancel()
	if _, err := target.WaitForStatus(ctx, func(api.Status) bool { return true }); err != nil {
		return err
	}
	return target.Terminate(ctx)
}

// rescheduleLastVoter kills every voter that the quorum can spare, stops target gracefully, and starts
// it without its continuity token.
func (i *injector) rescheduleLastVoter(ctx context.Context, target *localcluster.Node) error {
	others := i.listOtherVoters(target)
	for _, index := range i.random.Perm(len(others))[:len(others)/2] {
		others[index].Kill()
	}
	if err := i.terminateNode(ctx, target); err != nil {
		return err
	}
	defer i.holdOutage()
	return target.Reboot()
}

func (i *injector) listOtherVoters(excluded *localcluster.Node) []*localcluster.Node {
	return slices.DeleteFunc(slices.Clone(i.voters), func(node *localcluster.Node) bool { return node == excluded })
}

func (i *injector) pauseNode(_ context.Context, target *localcluster.Node) error {
	defer i.holdOutage()
	return target.Pause()
}

func (i *injector) powerOffNode(_ context.Context, target *localcluster.Node) error {
	return target.PowerOff()
}

func (i *injector) killAllNodes(context.Context, *localcluster.Node) error {
	i.cluster.KillNodes()
	return nil
}

func (i *injector) powerOffAllNodes(context.Context, *localcluster.Node) (err error) {
	i.cluster.KillNodes()
	for _, node := range i.voters {
		err = errors.Join(err, node.PowerOff())
	}
	return err
}

// partitionNetwork cuts a minority that includes target off in one direction or both, or cuts random links.
func (i *injector) partitionNetwork(_ context.Context, target *localcluster.Node) error {
	isMinority := map[*localcluster.Node]bool{target: true}
	for range i.random.IntN((len(i.voters) - 1) / 2) {
		isMinority[chooseElement(i.random, i.voters)] = true
	}
	shape, isBlocked := chooseElement(i.random, []string{"both", "both", "outgoing", "incoming", "random"}), map[link]bool{}
	for _, source := range i.cluster.Nodes() {
		for _, destination := range i.cluster.Nodes() {
			isCut := isMinority[source] != isMinority[destination] && (shape == "both" || (shape == "outgoing") == isMinority[source])
			if shape == "random" {
				isCut = i.random.IntN(4) == 0
			}
			if isCut {
				isBlocked[link{source.Host(), destination.Host()}] = true
			}
		}
	}
	i.events.Info("block links", "shape", shape, "links", isBlocked)
	i.network.blockLinks(isBlocked)
	i.holdOutage()
	return nil
}

// transferLeadership may be refused, because other faults are active.
func (i *injector) transferLeadership(ctx context.Context, _ *localcluster.Node) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	successor := chooseElement(i.random, i.voters)
	err := i.callAnyNode(ctx, func(ctx context.Context, nodeClient *client.Client) error {
		return nodeClient.TransferLeadership(ctx, successor.ID)
	})
	i.events.Info("transfer leadership", "node", successor.ID, "error", err)
	return nil
}

// failWrites imitates a full disk without privileges: with a file size limit, writes beyond that offset
// are cut short or fail. The limit leaves room for the node's log output. The process may exit.
func (i *injector) failWrites(_ context.Context, target *localcluster.Node) error {
	processID := target.ProcessID()
	output, err := os.Stat(target.LogPath)
	if processID == 0 || err != nil {
		return err
	}
	limit := uint64(output.Size()) + 8192
	defer target.Kill()
	defer i.holdOutage()
	return unix.Prlimit(processID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limit, Max: limit}, nil)
}
