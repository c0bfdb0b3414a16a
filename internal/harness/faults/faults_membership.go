package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/api"
	"quorate/client"
	"quorate/internal/harness/faults/history"
	"quorate/internal/harness/localcluster"
)

const (
	minVoterCount = 3
	maxVoterCount = 7
)

// changeMembers sends each change twice, all concurrently and through random nodes, and sometimes restarts
// a node meanwhile. It discards the images: the fault budget excludes those with an earlier set of voters.
func (i *injector) changeMembers(ctx context.Context, changes ...api.MemberChange) error {
	var group errgroup.Group
	for _, change := range slices.Repeat(changes, 2) {
		group.Go(func() error {
			err := i.retryAdministration(ctx, func(ctx context.Context, nodeClient *client.Client) error {
				err := nodeClient.ChangeMembers(ctx, change)
				i.events.Info("change members", "change", change, "error", err)
				return err
			})
			if err != nil {
				return fmt.Errorf("change %+v: %w", change, err)
			}
			return nil
		})
	}
	err := i.discardImages(i.voters...)
	if target := chooseElement(i.random, i.voters); i.random.IntN(3) == 0 {
		i.sleepUpTo(20 * time.Millisecond)
		i.events.Info("restart during change", "node", target.ID)
		err = errors.Join(err, i.checkExits(), i.killNode(ctx, target), target.Start())
	}
	return errors.Join(err, group.Wait())
}

// expectView checks the view once, because an acknowledged change has committed.
func (i *injector) expectView(ctx context.Context, expectation string, isExpected func(api.Members) bool) error {
	var view api.Members
	err := i.retryAdministration(ctx, func(ctx context.Context, nodeClient *client.Client) (err error) {
		view, err = nodeClient.GetMembers(ctx)
		return err
	})
	if err == nil && !isExpected(view) {
		return fmt.Errorf("%w: view is %+v, expected %s", history.ErrViolation, view, expectation)
	}
	return err
}

// getRole returns "" if nodeID is not a member.
func getRole(view api.Members, nodeID string) string {
	for _, member := range view.Members {
		if member.NodeID == nodeID {
			return member.Role
		}
	}
	return ""
}

func (i *injector) removeAndReadmit(ctx context.Context, target *localcluster.Node) error {
	if err := i.changeMembers(ctx, api.MemberChange{Operation: api.OperationRemove, NodeID: target.ID}); err != nil {
		return err
	}
	if i.sleepUpTo(time.Second); i.random.IntN(2) == 0 {
		if err := errors.Join(i.checkExits(), target.Wipe(), target.Start()); err != nil {
			return err
		}
		i.sleepUpTo(time.Second)
	}
	if err := i.expectView(ctx, "no node "+target.ID, func(view api.Members) bool { return getRole(view, target.ID) == "" }); err != nil {
		return err
	}
	return i.changeMembers(ctx, api.MemberChange{Operation: api.OperationReadmit, NodeID: target.ID})
}

// startExtraMembers starts count empty nodes with node IDs that are not in the view.
func (i *injector) startExtraMembers(ctx context.Context, count int) (nodeIDs []string, err error) {
	for offset := range count {
		node, err := i.getExtraNode(fmt.Sprintf("n%d", len(i.voters)+1+offset))
		if err != nil {
			return nil, err
		}
		if err := errors.Join(i.changeMembers(ctx, api.MemberChange{Operation: api.OperationReadmit, NodeID: node.ID}), node.Start()); err != nil {
			return nil, err
		}
		nodeIDs = append(nodeIDs, node.ID)
	}
	return nodeIDs, nil
}

func (i *injector) replaceAndRevert(ctx context.Context, target *localcluster.Node) error {
	extraIDs, err := i.startExtraMembers(ctx, 1)
	if err != nil {
		return err
	}
	if err := i.replaceMember(ctx, target.ID, extraIDs[0]); err != nil {
		return err
	}
	if err := i.changeMembers(ctx, api.MemberChange{Operation: api.OperationReadmit, NodeID: target.ID}); err != nil {
		return err
	}
	return i.replaceMember(ctx, extraIDs[0], target.ID)
}

func (i *injector) replaceMember(ctx context.Context, oldID, newID string) error {
	if err := i.changeMembers(ctx, api.MemberChange{Operation: api.OperationReplace, NodeID: oldID, NewNodeID: newID}); err != nil {
		return err
	}
	return i.expectView(ctx, "voter "+newID+" instead of "+oldID, func(view api.Members) bool {
		return getRole(view, oldID) == "" && getRole(view, newID) == api.MemberVoter
	})
}

// resizeAndRevert goes from 3 voters to 7 and back, then sends two conflicting sizes at once, and ends
// by removing the extra nodes concurrently.
func (i *injector) resizeAndRevert(ctx context.Context, _ *localcluster.Node) error {
	extraIDs, err := i.startExtraMembers(ctx, maxVoterCount-len(i.voters))
	if err != nil {
		return err
	}
	for _, voterCounts := range [][]int{
		{minVoterCount}, {maxVoterCount}, {minVoterCount}, {minVoterCount + 1, maxVoterCount}, {len(i.voters)},
	} {
		if err := i.resizeCluster(ctx, voterCounts); err != nil {
			return err
		}
	}
	var removals []api.MemberChange
	for _, nodeID := range extraIDs {
		removals = append(removals, api.MemberChange{Operation: api.OperationRemove, NodeID: nodeID})
	}
	return i.changeMembers(ctx, removals...)
}

func (i *injector) resizeCluster(ctx context.Context, voterCounts []int) error {
	var changes []api.MemberChange
	for _, voterCount := range voterCounts {
		changes = append(changes, api.MemberChange{Operation: api.OperationResize, VoterCount: voterCount})
	}
	if err := i.changeMembers(ctx, changes...); err != nil {
		return err
	}
	if _, _, err := i.waitForVoters(ctx); err != nil {
		return err
	}
	return i.expectView(ctx, fmt.Sprintf("a voter count in %v", voterCounts), func(view api.Members) bool {
		voters := slices.DeleteFunc(slices.Clone(view.Members), func(member api.Member) bool { return member.Role != api.MemberVoter })
		return slices.Contains(voterCounts, len(voters))
	})
}
