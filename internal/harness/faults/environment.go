package faults

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync/atomic"
)

var (
	// processorCounts limit the workers. With all of at least 8 processors, they also poll.
	processorCounts = []int{2, 4, 8, runtime.NumCPU()}
	// cacheSizesMiB are below and above the database size. With the first, a node reads its checkpoints back.
	cacheSizesMiB = []int{1, 1024}
	// productionCacheSizesMiB fit into productionMemoryMiB. With 0, the node chooses the size.
	productionCacheSizesMiB = []int{1, 0}
)

// newEnvironmentChooser returns a function that chooses the resources of each new process and logs them
// to events, so that the code paths of a run do not depend on the machine's size.
func newEnvironmentChooser(seed uint64, isProduction bool, events *slog.Logger) func(nodeID string) []string {
	cacheSizesMiB := cacheSizesMiB
	if isProduction {
		cacheSizesMiB = productionCacheSizesMiB
	}
	var startCount atomic.Uint64
	return func(nodeID string) []string {
		random := rand.New(rand.NewPCG(^seed, startCount.Add(1)))
		environment := []string{
			fmt.Sprintf("GOMAXPROCS=%d", chooseElement(random, processorCounts)),
			fmt.Sprintf("QUORATE_CACHE_MIB=%d", chooseElement(random, cacheSizesMiB)),
		}
		if strings.HasPrefix(nodeID, remoteNodePrefix) {
			environment = append(environment, "QUORATE_ZONE="+remoteRegion+"/"+nodeID)
		}
		events.Info("start process", "node", nodeID, "environment", environment)
		return environment
	}
}
