package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/platform/timeutil"
)

const (
	// initRetryTimeout lets `quorate init` follow the command that starts the nodes without a pause.
	initRetryTimeout     = "5m0s"
	initProgressInterval = 2 * time.Second
)

func init() { registerCommand(newInitCommand) }

func newInitCommand() *cobra.Command {
	command := newClientCommand("init", "Create a cluster from empty nodes", cobra.NoArgs, createCluster)
	command.Long = "Create a cluster from the empty nodes of one --join list. It waits until all of them run. Run it once, and\n" +
		"never from a start script: after the loss of every disk, it would put an empty database into service."
	retryTimeout := command.Flags().Lookup("retry-timeout")
	retryTimeout.DefValue, retryTimeout.Usage = initRetryTimeout, "how long to wait for the nodes"
	_ = retryTimeout.Value.Set(initRetryTimeout) // The constant is valid.
	return command
}

func createCluster(command *cobra.Command, cluster *client.Client, _ []string) error {
	// CreateCluster retries and reports whatever makes this request fail.
	if status, err := cluster.GetStatus(command.Context()); err == nil && status.ClusterID != "" {
		return printSuccess(command, nil, "Cluster %s already exists. Nothing changed.", status.ClusterID)
	}
	ctx, cancel := context.WithCancel(command.Context())
	var progress sync.WaitGroup
	progress.Go(func() { printInitProgress(ctx, command, cluster) })
	err := cluster.CreateCluster(ctx)
	cancel()
	progress.Wait()
	return printSuccess(command, err, "The cluster has formed.")
}

// printInitProgress prints each new reason for the wait until ctx ends.
func printInitProgress(ctx context.Context, command *cobra.Command, cluster *client.Client) {
	for previousReason := ""; timeutil.Sleep(ctx, initProgressInterval); {
		status, err := cluster.GetStatus(ctx)
		if err != nil {
			status.Reason = err.Error()
		}
		if ctx.Err() == nil && status.ClusterID == "" && status.Reason != previousReason {
			fmt.Fprintln(command.ErrOrStderr(), "Waiting for the nodes:", status.Reason)
		}
		previousReason = status.Reason
	}
}
