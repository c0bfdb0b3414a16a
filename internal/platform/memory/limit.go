package memory

import (
	"math"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"quorate/internal/platform/cgroup"
)

// GetCgroupLimit returns the smallest memory.max or memory.high of the process's cgroups at its first call, or math.MaxInt64.
var GetCgroupLimit = sync.OnceValue(func() int64 {
	limitBytes := int64(math.MaxInt64)
	if maxBytes, err := memlimit.FromCgroup(); err == nil {
		limitBytes = int64(min(maxBytes, math.MaxInt64))
	}
	if highBytes := cgroup.ReadLimits().MemoryHighBytes; highBytes < float64(limitBytes) {
		return int64(highBytes)
	}
	return limitBytes
})

// GetDefaultLimit returns the result of GetCgroupLimit if the host has more memory, and otherwise half of the host's.
func GetDefaultLimit() (int64, error) {
	hostBytes, err := memlimit.FromSystem()
	return selectDefaultLimit(GetCgroupLimit(), int64(hostBytes)), err
}

func selectDefaultLimit(cgroupBytes, hostBytes int64) int64 {
	if cgroupBytes < hostBytes {
		return cgroupBytes
	}
	return hostBytes / 2
}
