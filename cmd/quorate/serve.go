package main

import (
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"quorate/internal/node/server"
	"quorate/internal/platform/descriptor"
	"quorate/internal/platform/memory"
	"quorate/internal/storage/diskspace"
)

// serveGCPercent trades heap for fewer collections, each of which delays requests by milliseconds.
// The page cache is outside the heap, so the cost does not grow with the data.
const serveGCPercent = 400

func init() { registerCommand(newServeCommand) }

func newServeCommand() *cobra.Command {
	var flags serveFlags
	command := &cobra.Command{
		Use:   "serve",
		Short: "Run one node",
		Long: "Run one node. The same command line is right for the first start and after a restart, a wipe or a\n" +
			"restore. `quorate init` creates the cluster once. Without --join the node is a standalone database.",
		Example: "  quorate serve\n" +
			"  quorate serve --cluster-name freight --node-id n1 --data-dir n1 --http-addr 127.0.0.11:4001 \\\n" +
			"    --join 127.0.0.11:4002,127.0.0.12:4002,127.0.0.13:4002",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := flags.buildConfig()
			if err != nil {
				return err
			}
			if err := flags.checkEnvironment(command.Root()); err != nil {
				return err
			}
			ignoreOutputSignals()
			if err := descriptor.StartExitThread(); err != nil {
				config.Node.Logger.Info("after a kill, sockets will stay open until the memory is freed", "error", err)
			}
			plan := flags.memoryPlan
			plan.Apply()
			config.Node.Logger.Info("divided the memory", "total_mib", plan.TotalBytes>>20, "cache_mib", plan.CacheBytes>>20,
				"requests_mib", plan.RequestBytes>>20, "max_connections", config.MaxConnections)
			if limitBytes := memory.GetCgroupLimit(); plan.TotalBytes > limitBytes {
				config.Node.Logger.Warn("--memory-mib exceeds the limit of the cgroup, so the kernel may throttle or kill the node", "limit_mib", limitBytes>>20)
			}
			if os.Getenv("GOGC") == "" {
				debug.SetGCPercent(serveGCPercent)
			}
			go memory.MaintainHeapReserve(command.Context())
			diskspace.SetReserveBytes(int64(flags.diskReserveMiB) << 20)
			return server.Run(command.Context(), config)
		},
	}
	command.SetErr(standardError)
	flags.register(command.Flags())
	return command
}
