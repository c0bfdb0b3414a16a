package faults

import (
	"context"
	"errors"
	"slices"
	"strings"

	"quorate/api"
	"quorate/internal/harness/localcluster"
)

// The nodes of remoteRegion have IDs that start with remoteNodePrefix. The voters have no region.
const remoteRegion, remoteNodePrefix = "remote", "r"

var remoteNodeIDs = []string{"r1", "r2", "r3"}

// switchAndRevert moves the voters to replicas in another region and back. Each switchover races with the replacement of a voter's disk.
func (i *injector) switchAndRevert(ctx context.Context, target *localcluster.Node) error {
	var replicas []*localcluster.Node
	var removals []api.MemberChange
	for _, nodeID := range remoteNodeIDs {
		node, err := i.getExtraNode(nodeID)
		if err != nil {
			return err
		}
		if err := errors.Join(i.changeMembers(ctx, api.MemberChange{Operation: api.OperationReadmit, NodeID: nodeID}), node.Start()); err != nil {
			return err
		}
		replicas, removals = append(replicas, node), append(removals, api.MemberChange{Operation: api.OperationRemove, NodeID: nodeID})
	}
	if err := i.switchRegion(ctx, remoteRegion, target); err != nil {
		return err
	}
	if err := i.switchRegion(ctx, "", chooseElement(i.random, replicas)); err != nil {
		return err
	}
	return i.changeMembers(ctx, removals...)
}

func (i *injector) switchRegion(ctx context.Context, region string, wiped *localcluster.Node) error {
	i.events.Info("wipe before a switchover", "node", wiped.ID, "region", region)
	if err := errors.Join(i.checkExits(), wiped.Wipe(), wiped.Start()); err != nil {
		return err
	}
	if err := i.changeMembers(ctx, api.MemberChange{Operation: api.OperationSwitch, Region: region}); err != nil {
		return err
	}
	return i.expectView(ctx, "slots only in region "+region, func(view api.Members) bool {
		return !slices.ContainsFunc(view.Members, func(member api.Member) bool {
			return member.HasSlot && strings.HasPrefix(member.NodeID, remoteNodePrefix) != (region == remoteRegion)
		})
	})
}
