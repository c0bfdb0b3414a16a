package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quorate/api"
	"quorate/client"
)

func init() { registerCommand(newMemberCommand) }

func newMemberCommand() *cobra.Command {
	remove := newClientCommand("remove NODE_ID", "Remove a node ID until it is readmitted", cobra.ExactArgs(1), removeMember)
	remove.Flags().String("incarnation", "", "remove the node only if its row still names this incarnation `ID`")
	remove.Flags().Bool("if-exists", false, "succeed even if NODE_ID is neither a member nor a removed node")
	return newCommandGroup("member", "List and change the members",
		newReportCommand("list", "List the committed members", (*client.Client).GetMembers, printMembers),
		newReportCommand("history", "List which incarnation replaced which, when and why", (*client.Client).GetHistory, printHistory),
		addConfirmationFlag(remove),
		newClientCommand("readmit NODE_ID", "Let a removed node ID join again", cobra.ExactArgs(1), readmitMember),
		addConfirmationFlag(newClientCommand("replace OLD_NODE_ID NEW_NODE_ID",
			"Let a running new node catch up, then swap it for the old one", cobra.ExactArgs(2), replaceMember)),
		addConfirmationFlag(newClientCommand("resize COUNT", "Set the target number of voters", cobra.ExactArgs(1), resizeCluster)),
	)
}

func printMembers(output io.Writer, view api.Members) {
	printTable(output, "NODE\tINCARNATION\tROLE\tPEER ADDRESS\tHTTP ADDRESS\tPOSTGRES ADDRESS", view.Members, func(member api.Member) []any {
		return []any{member.NodeID, member.Incarnation, describeRole(member, view.Leader), member.PeerAddress, member.HTTPAddress, member.PostgresAddress}
	})
	if len(view.RemovedNodeIDs) > 0 {
		fmt.Fprintln(output, "\nRemoved:", strings.Join(view.RemovedNodeIDs, ", "))
	}
}

func printHistory(output io.Writer, events []api.MembershipEvent) {
	printTable(output, "TIME\tINDEX\tNODE\tACTION\tINCARNATION\tPREVIOUS\tREASON", events, func(event api.MembershipEvent) []any {
		return []any{
			event.Time.UTC().Format(time.RFC3339), event.Index, cmp.Or(event.NodeID, "-"), event.Action,
			abbreviateID(event.Incarnation), abbreviateID(event.PreviousIncarnation), event.Reason,
		}
	})
}

func confirmAndChangeMembers(command *cobra.Command, cluster *client.Client, change api.MemberChange, question string) error {
	if err := confirmAction(command, question); err != nil {
		return err
	}
	return cluster.ChangeMembers(command.Context(), change)
}

func removeMember(command *cobra.Command, cluster *client.Client, arguments []string) error {
	change := api.MemberChange{Operation: api.OperationRemove, NodeID: arguments[0], Incarnation: command.Flag("incarnation").Value.String()}
	subject := "Node " + change.NodeID + selectText(change.Incarnation == "", "", " with incarnation "+change.Incarnation)
	// The members are read first, because the node that answers may be the one to be removed.
	view, err := cluster.GetMembers(command.Context())
	if err != nil {
		return err
	}
	if slices.Contains(view.RemovedNodeIDs, change.NodeID) {
		err := cluster.ChangeMembers(command.Context(), change) // The list does not show a change in progress.
		return printSuccess(command, err, "Nothing changed: node %s was already removed.", change.NodeID)
	}
	history, err := cluster.GetHistory(command.Context())
	if err != nil {
		return err
	}
	// A node whose row has expired can join again until it is removed.
	wasMember := slices.ContainsFunc(history, func(event api.MembershipEvent) bool { return event.NodeID == change.NodeID })
	if err := checkMembership(view, change.NodeID); err != nil && (!wasMember || change.Incarnation != "") {
		if ifExists, _ := command.Flags().GetBool("if-exists"); ifExists {
			return printSuccess(command, nil, "Nothing changed: %v.", err)
		}
		return fmt.Errorf("%w; pass --if-exists to ignore an unknown node", err)
	}
	err = confirmAndChangeMembers(command, cluster, change, subject+" will be removed, and cannot rejoin before `quorate member readmit`.")
	return printSuccess(command, err, "%s has been removed.", subject)
}

// checkMembership returns an error that lists the members if view has no row for nodeID.
func checkMembership(view api.Members, nodeID string) error {
	var nodeIDs []string
	for _, member := range view.Members {
		nodeIDs = append(nodeIDs, member.NodeID)
	}
	if slices.Contains(nodeIDs, nodeID) {
		return nil
	}
	return fmt.Errorf("node %q is not a member; the members are %s", nodeID, strings.Join(nodeIDs, ", "))
}

func readmitMember(command *cobra.Command, cluster *client.Client, arguments []string) error {
	view, err := cluster.GetMembers(command.Context())
	if err != nil {
		return err
	}
	// The request is sent in any case, because the list does not show a removal in progress.
	err = cluster.ChangeMembers(command.Context(), api.MemberChange{Operation: api.OperationReadmit, NodeID: arguments[0]})
	if !slices.Contains(view.RemovedNodeIDs, arguments[0]) {
		return printSuccess(command, err, "Nothing changed: node %q is not removed, so it may join. Removed nodes: %s.",
			arguments[0], cmp.Or(strings.Join(view.RemovedNodeIDs, ", "), "none"))
	}
	return printSuccess(command, err, "Node %s may join.", arguments[0])
}

func replaceMember(command *cobra.Command, cluster *client.Client, arguments []string) error {
	change := api.MemberChange{Operation: api.OperationReplace, NodeID: arguments[0], NewNodeID: arguments[1]}
	err := confirmAndChangeMembers(command, cluster, change, fmt.Sprintf("Node %s will be removed once %s has caught up.", change.NodeID, change.NewNodeID))
	return printSuccess(command, err, "Node %s has replaced %s.", change.NewNodeID, change.NodeID)
}

func resizeCluster(command *cobra.Command, cluster *client.Client, arguments []string) error {
	voterCount, err := strconv.Atoi(arguments[0])
	if err != nil {
		return fmt.Errorf("COUNT is %q, expected an integer", arguments[0])
	}
	change := api.MemberChange{Operation: api.OperationResize, VoterCount: voterCount}
	err = confirmAndChangeMembers(command, cluster, change, fmt.Sprintf("The cluster will promote or demote members until it has %d voters.", voterCount))
	if err != nil {
		return err
	}
	view, err := cluster.GetMembers(command.Context())
	if err != nil {
		return fmt.Errorf("the target is now %d voters, but listing the members failed: %w", voterCount, err)
	}
	return printSuccess(command, nil, "%s", describeTarget(view))
}

func describeTarget(view api.Members) string {
	vacantCount := view.TargetVoterCount
	for _, member := range view.Members {
		if member.HasSlot {
			vacantCount--
		}
	}
	shortage := fmt.Sprintf(" It is not reached yet: start %d more %s with --join.", vacantCount, selectText(vacantCount == 1, "node", "nodes"))
	return fmt.Sprintf("The target is %d voters.%s", view.TargetVoterCount, selectText(vacantCount > 0, shortage, ""))
}
