package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quorate/api"
	"quorate/client"
	"quorate/internal/consensus/membership"
	"quorate/internal/platform/timeutil"
	"quorate/internal/storage/archive"
)

const promotionTimeout, promotionPollInterval = 2 * time.Minute, 50 * time.Millisecond

func init() { registerCommand(newRegionCommand) }

func newRegionCommand() *cobra.Command {
	var flags recoverFlags
	promote := &cobra.Command{
		Use: "promote REGION", Short: "Continue from the replicas of a region after the voters are lost", Args: cobra.ExactArgs(1),
		Long: "Make the newest replica of REGION the first voter of a new cluster, which the other replicas join. Writes that had not\n" +
			"reached it are lost. The former voters stop serving once they reach the new cluster or the archive.",
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.promoteRegion(command, arguments[0])
		},
	}
	flags.connection = addConnectionFlags(promote.Flags())
	promote.Flags().BoolVar(&flags.isForced, "force", false, "promote although a replica of the region does not answer, or a voter does")
	return newCommandGroup("region", "Move the voters to another region",
		addConfirmationFlag(newClientCommand("switch REGION", "Make the replicas of a region the voters, without losing a write", cobra.ExactArgs(1), switchRegion)),
		addConfirmationFlag(promote))
}

func switchRegion(command *cobra.Command, cluster *client.Client, arguments []string) error {
	change := api.MemberChange{Operation: api.OperationSwitch, Region: arguments[0]}
	if err := confirmAndChangeMembers(command, cluster, change, fmt.Sprintf("The members of region %s will be the voters, and all others replicas.", change.Region)); err != nil {
		return err
	}
	view, err := cluster.GetMembers(command.Context())
	if err != nil {
		return fmt.Errorf("region %s has the voters, but listing the members failed: %w", change.Region, err)
	}
	return printSuccess(command, nil, "Region %s has the voters, and %s leads. %s", change.Region, view.Leader, describeTarget(view))
}

func getRegion(member api.MemberStatus) string {
	return membership.Addresses{Zone: member.Zone}.GetRegion()
}

// isInRegion reports whether the node's own view places it in region. A reboot changes the incarnation, so the node ID decides.
func (s survivor) isInRegion(region string) bool {
	return slices.ContainsFunc(s.Members, func(member api.MemberStatus) bool { return s.NodeID == member.NodeID && getRegion(member) == region })
}

// fetchMemberStatuses asks the nodes at --url, and then the other members that those of region know.
func (f *recoverFlags) fetchMemberStatuses(ctx context.Context, options client.Options, region string) ([]survivor, error) {
	statuses, err := fetchStatuses(ctx, options, f.isForced)
	givenCount := len(options.URLs)
	for _, status := range statuses {
		if status.isInRegion(region) {
			options.URLs = addMemberURLs(options.URLs, status.Status)
		}
	}
	options.URLs = options.URLs[givenCount:]
	others, otherError := fetchStatuses(ctx, options, f.isForced)
	return append(statuses, others...), errors.Join(err, otherError)
}

// selectReplica returns the newest replica of region. It refuses if the voters may still serve, or if a newer replica may exist.
func selectReplica(statuses []survivor, region string, isForced bool) (newest survivor, _ error) {
	var replicas []survivor
	for _, status := range statuses {
		if status.Leader != "" {
			return newest, fmt.Errorf("%s reports that %s leads cluster %s; use `quorate region switch`, which loses nothing", status.NodeID, status.Leader, status.ClusterID)
		} else if status.isInRegion(region) && status.State != api.StateFenced {
			replicas = append(replicas, status)
		}
	}
	if len(replicas) == 0 {
		return newest, fmt.Errorf("no node at --url is a replica with data in region %q. %s", region, statuses[0].Reason)
	}
	// The order makes two operators who see the same replicas promote the same one.
	newest = slices.MaxFunc(replicas, func(a, b survivor) int {
		return cmp.Or(compareLogs(a.Status, b.Status), cmp.Compare(b.NodeID, a.NodeID))
	})
	if slices.ContainsFunc(replicas, func(other survivor) bool { return other.ClusterID != newest.ClusterID }) {
		return newest, errors.New("the nodes belong to several clusters; list those of one in --url")
	}
	var objections []string
	for _, member := range newest.Members {
		index := slices.IndexFunc(statuses, func(status survivor) bool { return status.NodeID == member.NodeID })
		switch {
		case index < 0 && getRegion(member) == region:
			objections = append(objections, member.NodeID+" does not answer, and may be newer or already promoted")
		case index < 0 || statuses[index].ClusterID != newest.ClusterID:
		case member.HasSlot && statuses[index].LastLogIndex > 0:
			objections = append(objections, "voter "+member.NodeID+" answers, so the cluster may return, and `quorate recover` there loses less")
		case compareLogs(statuses[index].Status, newest.Status) > 0:
			objections = append(objections, member.NodeID+" has a newer log")
		}
	}
	if len(objections) > 0 && !isForced {
		return newest, fmt.Errorf("%s; pass --force to promote %s anyway", strings.Join(objections, "; "), newest.NodeID)
	}
	return newest, nil
}

func (f *recoverFlags) promoteRegion(command *cobra.Command, region string) error {
	options, err := f.connection.getClientOptions()
	if err != nil {
		return err
	}
	statuses, err := f.fetchMemberStatuses(command.Context(), options, region)
	if err != nil {
		return err
	}
	for _, status := range statuses {
		if status.State == api.StateLeader && status.isInRegion(region) {
			return printSuccess(command, nil, "Nothing changed: %s in region %s leads cluster %s.", status.NodeID, region, status.ClusterID)
		}
	}
	newest, err := selectReplica(statuses, region, f.isForced)
	if err != nil {
		return err
	}
	position := fmt.Sprintf("log index %d", newest.LastLogIndex)
	if !newest.LastLogTime.IsZero() {
		position += ", written at " + archive.FormatTime(newest.LastLogTime)
	}
	if !slices.ContainsFunc(newest.Members, newest.isIncarnationOf) {
		fmt.Fprintf(command.ErrOrStderr(), "%s has rebooted since it last reached the leader, so its disk could be an old image. Check the time.\n", newest.NodeID)
	}
	if err := confirmAction(command, fmt.Sprintf("%s will replace cluster %s. Any write after %s will be lost.", newest.NodeID, newest.ClusterID, position)); err != nil {
		return err
	}
	options.URLs = []string{newest.url}
	successorID, err := f.promoteReplica(command.Context(), options, newest.Status)
	return printSuccess(command, err, "%s leads cluster %s, which continues from %s.\nIt is the only voter until the other replicas have joined, which they do by themselves.",
		newest.NodeID, successorID, position)
}

// promoteReplica returns once the node in options serves as the leader of a new cluster.
func (f *recoverFlags) promoteReplica(ctx context.Context, options client.Options, replica api.Status) (clusterID string, _ error) {
	options.DisableRetries = true
	connection, err := client.New(options)
	if err != nil {
		return "", err
	}
	defer connection.Close()
	err = connection.ChangeMembers(ctx, api.MemberChange{Operation: api.OperationPromote, NodeID: replica.NodeID, Incarnation: replica.Incarnation})
	if failure, _ := errors.AsType[*client.Error](err); err != nil && (failure == nil || failure.Class != client.ClassOutcomeUnknown) {
		return "", fmt.Errorf("%w; if another promotion is in progress, repeat the command to see its result", err)
	}
	ctx, cancel := context.WithTimeout(ctx, promotionTimeout)
	defer cancel()
	var reason string
	for timeutil.Sleep(ctx, promotionPollInterval) {
		statuses, _ := fetchStatuses(ctx, options, f.isForced) // The node is closed for a while.
		if status := statuses[0]; status.State == api.StateLeader && api.IsRecoveredFrom(status.ClusterID, replica.ClusterID) {
			return status.ClusterID, nil
		} else if ctx.Err() == nil {
			reason = status.Reason
		}
	}
	return "", fmt.Errorf("%s does not lead after %v; read its log. %s", replica.NodeID, promotionTimeout, reason)
}
