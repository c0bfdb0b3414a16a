package main

import (
	"cmp"
	"fmt"
	"io"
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
	err := confirmAndChangeMembers(command, cluster, change, subject+" will be removed, and cannot rejoin before `quorate member readmit`.")
	return printSuccess(command, err, "%s is not a member.", subject)
}

func readmitMember(command *cobra.Command, cluster *client.Client, arguments []string) error {
	err := cluster.ChangeMembers(command.Context(), api.MemberChange{Operation: api.OperationReadmit, NodeID: arguments[0]})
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
	return printSuccess(command, err, "The target is %d voters.", voterCount)
}
