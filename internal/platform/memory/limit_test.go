package memory

import (
	"math"
	"testing"
)

func TestCgroupLimitAppliesOnlyBelowTheHostsMemory(t *testing.T) {
	for cgroupBytes, expected := range map[int64]int64{10: 10, 60: 60, 64: 32, 256: 32, math.MaxInt64: 32} {
		if actual := selectDefaultLimit(cgroupBytes, 64); actual != expected {
			t.Errorf("cgroup limit %d on a host with 64: default = %d, expected %d", cgroupBytes, actual, expected)
		}
	}
}
