package main

import (
	"fmt"

	"quorate/internal/platform/memory"
	"quorate/internal/storage/pagestore"
)

// resolveMemory divides --memory-mib among the cache, the connections and the requests.
func (f *serveFlags) resolveMemory() (err error) {
	const maxMiB = pagestore.MaxCacheBytes >> 20
	if min(f.memoryMiB, f.cacheMiB) < 0 || max(f.memoryMiB, f.cacheMiB) > maxMiB {
		return fmt.Errorf("--memory-mib is %d and --cache-mib is %d, expected 0 to %d", f.memoryMiB, f.cacheMiB, maxMiB)
	}
	totalBytes, tuning := f.memoryMiB<<20, &f.config.Node.Tuning
	if totalBytes == 0 {
		if totalBytes, err = memory.GetDefaultLimit(); err != nil {
			return fmt.Errorf("pass --memory-mib: %w", err)
		}
	}
	f.memoryPlan, err = memory.NewPlan(min(totalBytes, pagestore.MaxCacheBytes), tuning.Writer.GetKeyLayout().CountMemoryBytes(), f.cacheMiB<<20)
	if err != nil {
		return fmt.Errorf("%w; raise --memory-mib, or lower --cache-mib or --idempotency-retention", err)
	}
	tuning.CacheBytes = f.memoryPlan.CacheBytes
	f.config.MaxConnections = min(f.config.MaxConnections, f.memoryPlan.ConnectionCount)
	return nil
}
