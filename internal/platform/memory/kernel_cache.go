package memory

import (
	"math"

	"github.com/prometheus/procfs"
)

// EstimateKernelCacheBytes returns the most memory in which the kernel can now cache the files of the
// process, or math.MaxInt64 if that is unknown.
func EstimateKernelCacheBytes() int64 {
	estimate := int64(math.MaxInt64)
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return estimate
	}
	if host, err := files.Meminfo(); err == nil && host.MemAvailableBytes != nil {
		estimate = int64(*host.MemAvailableBytes)
	}
	process, err := files.Self()
	if err != nil {
		return estimate
	}
	if status, err := process.Stat(); err == nil {
		estimate = min(estimate, GetCgroupLimit()-int64(status.ResidentMemory()))
	}
	return estimate
}
