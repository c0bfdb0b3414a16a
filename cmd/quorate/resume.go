package main

import (
	"github.com/spf13/cobra"

	"quorate/api"
	"quorate/client"
)

func init() { registerCommand(newResumeCommand) }

func newResumeCommand() *cobra.Command {
	command := newClientCommand("resume", "Let a cluster start from old logs after a long outage", cobra.NoArgs, resumeCluster)
	command.Long = "After every host has rebooted, nodes cannot tell a long outage from the restore of old disk images. Check the\n" +
		"time that `quorate status` prints, and run this on any one node. Never run it from a start script."
	return command
}

func resumeCluster(command *cobra.Command, cluster *client.Client, _ []string) error {
	err := cluster.ChangeMembers(command.Context(), api.MemberChange{Operation: api.OperationResume})
	return printSuccess(command, err, "The cluster has a leader.")
}
