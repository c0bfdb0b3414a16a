package main

import (
	"fmt"
	"net"
	"time"

	"github.com/spf13/cobra"

	"quorate/internal/harness/floor"
	"quorate/internal/harness/workload"
)

func newFloorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "floor",
		Short: "Measure the workload's messages and syncs without a database",
		Long: `Measure the workload's messages and syncs without a database.

Run it with --node on each server, and then without on each client machine. The nodes accept anyone who can reach them.`,
		Example: `  quorate bench floor --addresses db1:4100,db2:4100,db3:4100 --node 1 --data-dir /var/lib/quorate
  quorate bench floor --addresses db1:4100,db2:4100,db3:4100`,
		Args: cobra.NoArgs,
	}
	load, flags := floor.Load{WriteFraction: workload.Mixes["mixed"].WriteFraction, Warmup: 3 * time.Second}, command.Flags()
	flags.StringSliceVar(&load.Addresses, "addresses", nil, "`HOST:PORT` of each node, the leader first")
	cobra.CheckErr(command.MarkFlagRequired("addresses"))
	nodeNumber := flags.Int("node", 0, "serve as this element of --addresses, counting from 1, until interrupted")
	directory := flags.String("data-dir", "", "directory of a node's temporary file (default: the system's)")
	flags.Float64Var(&load.Rate, "rate", workload.RatedRate, "requests per second of this client")
	flags.IntVar(&load.ConnectionCount, "connections", ratedConnectionCount, "connections of this client")
	flags.DurationVar(&load.Duration, "duration", time.Minute, "measured time")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if flags.Changed("node") {
			if *nodeNumber < 1 || *nodeNumber > len(load.Addresses) {
				return fmt.Errorf("--node is %d, but --addresses lists %d nodes", *nodeNumber, len(load.Addresses))
			}
			listener, err := net.Listen("tcp", load.Addresses[*nodeNumber-1])
			if err != nil {
				return err
			}
			return floor.RunNode(command.Context(), listener, load.Addresses, *nodeNumber-1, *directory)
		}
		result, err := floor.Measure(command.Context(), load)
		if err == nil {
			result.WriteText(command.OutOrStdout())
		}
		return err
	}
	return command
}
