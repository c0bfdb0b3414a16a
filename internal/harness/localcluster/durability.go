package localcluster

import (
	"context"
	"slices"

	"quorate/api"
)

// WaitUntilDurable waits until each of nodes has every write acknowledged before the call in its log on disk. An acknowledgement
// needs only a majority, which may exclude the leader, and a node can apply an entry before it has stored it.
func (c *Cluster) WaitUntilDurable(ctx context.Context, nodes ...*Node) error {
	leader, err := c.FindLeader(ctx)
	if err != nil {
		return err
	}
	leaderStatus, err := leader.WaitForStatus(ctx, func(api.Status) bool { return true })
	for _, node := range nodes {
		if err != nil {
			break
		}
		_, err = node.WaitForStatus(ctx, func(status api.Status) bool {
			return slices.ContainsFunc(status.Members, func(member api.MemberStatus) bool {
				return member.Incarnation == status.Incarnation && member.MatchIndex >= leaderStatus.CommitIndex
			})
		})
	}
	return err
}
