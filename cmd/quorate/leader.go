package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"quorate/client"
)

func init() { registerCommand(newLeaderCommand) }

func newLeaderCommand() *cobra.Command {
	return newCommandGroup("leader", "Control the leadership",
		newClientCommand("transfer [NODE_ID]", "Make NODE_ID, or the most advanced other voter, the leader",
			cobra.MaximumNArgs(1), transferLeadership))
}

func transferLeadership(command *cobra.Command, cluster *client.Client, arguments []string) error {
	if err := cluster.TransferLeadership(command.Context(), strings.Join(arguments, "")); err != nil {
		return err
	}
	view, err := cluster.GetMembers(command.Context())
	if err != nil {
		return fmt.Errorf("read the leader after a successful transfer: %w", err)
	}
	return printSuccess(command, nil, "Node %s is the leader.", view.Leader)
}
