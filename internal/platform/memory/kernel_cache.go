package memory

import (
	"math"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
)

var getCgroupLimit = sync.OnceValues(memlimit.FromCgroup)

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
	limitBytes, limitError := getCgroupLimit()
	process, err := files.Self()
	if limitError != nil || err != nil {
		return estimate
	}
	if status, err := process.Stat(); err == nil {
		estimate = min(estimate, int64(limitBytes)-int64(status.ResidentMemory()))
	}
	return estimate
}
