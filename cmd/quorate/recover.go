package main

import (
	"fmt"
	"log/slog"
	"slices"

	"github.com/spf13/cobra"

	"quorate/internal/consensus/membership"
	"quorate/internal/node"
)

func init() { registerCommand(newRecoverCommand) }

type recoverFlags struct {
	connection                      *connectionFlags
	dataDirectory, runtimeDirectory string
	fencedID                        string
	isForced                        bool
}

func newRecoverCommand() *cobra.Command {
	var flags recoverFlags
	command := &cobra.Command{
		Use:   "recover",
		Short: "Start a new cluster from one survivor after a majority is lost for good",
		Long: "Without --data-dir, compare the running survivors at --url and change nothing. With --data-dir, make\n" +
			"that stopped node the first voter of a new cluster. Writes that only the lost nodes held are lost.",
		Example: "  quorate recover --url db4:4001,db5:4001\n" +
			"  quorate recover --data-dir /var/lib/quorate --runtime-dir /run/quorate --url db4:4001,db5:4001",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return flags.runRecovery(command) },
	}
	flags.connection = addConnectionFlags(command.Flags())
	command.Flags().StringVar(&flags.dataDirectory, "data-dir", "", "data directory of the stopped survivor")
	addRuntimeDirectoryFlag(command.Flags(), &flags.runtimeDirectory)
	command.Flags().BoolVar(&flags.isForced, "force", false, "recover although another survivor is newer, or the other members cannot be checked")
	command.Flags().StringVar(&flags.fencedID, "fence", "", "`ID` of the survivor's cluster, to stop its other members if they return; omit it in a drill")
	return addConfirmationFlag(command)
}

func (f *recoverFlags) runRecovery(command *cobra.Command) error {
	options, err := f.connection.getClientOptions()
	if err != nil {
		return err
	}
	if f.dataDirectory == "" {
		statuses, err := fetchStatuses(command.Context(), options, f.isForced)
		if err != nil {
			return err
		}
		newest, err := reportSurvivors(command, statuses, "")
		return printSuccess(command, err,
			"To continue, stop %s and run `quorate recover` on its host with its --data-dir and --runtime-dir.", newest.NodeID)
	}
	local, err := node.DescribeSurvivor(f.dataDirectory)
	if err != nil {
		return err
	}
	var replacedIDs []membership.ClusterID
	if f.fencedID != "" {
		replacedID, err := membership.ParseClusterID(f.fencedID)
		if err != nil || replacedID.String() != local.ClusterID {
			return fmt.Errorf("--fence is %q, expected the survivor's cluster ID %s", f.fencedID, local.ClusterID)
		}
		replacedIDs = append(replacedIDs, replacedID)
	}
	// This precedes the refusals that recommend --force, which cannot help with a running node.
	if err := node.VerifyStopped(f.dataDirectory); err != nil {
		return err
	}
	if !command.Flags().Changed("url") && f.connection.contextName == "" {
		options.URLs = nil
	}
	options.URLs = addMemberURLs(options.URLs, local)
	others, err := fetchStatuses(command.Context(), options, f.isForced)
	if err != nil {
		return err
	}
	others = slices.DeleteFunc(others, func(other survivor) bool {
		return other.NodeID != "" && other.ClusterName != local.ClusterName
	})
	newest, err := reportSurvivors(command, append([]survivor{{Status: local}}, others...), local.ClusterID)
	if err != nil {
		return err
	}
	if compareLogs(newest, local) > 0 && !f.isForced {
		return fmt.Errorf("%s is newer than %s; recover there, or pass --force to lose the difference", newest.NodeID, local.NodeID)
	}
	if err := verifyQuorumIsLost(local, others); err != nil && !f.isForced {
		return err
	}
	if err := confirmAction(command, fmt.Sprintf("%s will leave cluster %s for good and start a new one.", local.NodeID, local.ClusterID)); err != nil {
		return err
	}
	clusterID, err := node.Recover(command.Context(), f.dataDirectory, f.runtimeDirectory, slog.Default(), replacedIDs...)
	return printSuccess(command, err,
		"%s is now the only voter of cluster %s.\nStart it with its usual command line. Empty nodes join by themselves.\n"+
			"Then, one at a time, restart each node that still shows cluster %.8s with its data directory moved aside.",
		local.NodeID, clusterID, local.ClusterID)
}
