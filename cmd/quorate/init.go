package main

import (
	"github.com/spf13/cobra"

	"quorate/client"
)

func init() { registerCommand(newInitCommand) }

func newInitCommand() *cobra.Command {
	command := newClientCommand("init", "Create a cluster from running, empty nodes", cobra.NoArgs, createCluster)
	command.Long = "Create a cluster from the running, empty nodes of one --join list. Run it once, and never from a\n" +
		"start script: after the loss of every disk, it would put an empty database into service."
	return command
}

func createCluster(command *cobra.Command, cluster *client.Client, _ []string) error {
	// CreateCluster retries and reports whatever makes this request fail.
	if status, err := cluster.GetStatus(command.Context()); err == nil && status.ClusterID != "" {
		return printSuccess(command, nil, "Cluster %s already exists. Nothing changed.", status.ClusterID)
	}
	return printSuccess(command, cluster.CreateCluster(command.Context()), "The cluster has formed.")
}
