// Package cgroup reads the limits of cgroup v2 that the Go runtime and the memory limit's library miss: memory.high, and the CPU
// quota of an ancestor.
package cgroup

import (
	"fmt"
	"math"
	"os"
	"path/filepath"

	"github.com/prometheus/procfs"
)

// Limits are the smallest values among a cgroup and its visible ancestors. A field is +Inf without a limit.
type Limits struct {
	// MemoryHighBytes is the use above which the kernel throttles the process.
	MemoryHighBytes float64
	// ProcessorQuota is the CPU time that the process may use, in processors.
	ProcessorQuota float64
}

// ReadLimits returns the limits of this process. A file that is missing or unreadable sets none.
func ReadLimits() Limits {
	var cgroups []procfs.Cgroup
	var mounts []*procfs.MountInfo
	if process, err := procfs.Self(); err == nil {
		cgroups, _ = process.Cgroups()
		mounts, _ = process.MountInfo()
	}
	return readLimits(cgroups, mounts)
}

func readLimits(cgroups []procfs.Cgroup, mounts []*procfs.MountInfo) Limits {
	limits := Limits{math.Inf(1), math.Inf(1)}
	for _, mount := range mounts {
		for _, member := range cgroups {
			relativePath, err := filepath.Rel(mount.Root, member.Path)
			if mount.FSType != "cgroup2" || member.HierarchyID != 0 || err != nil || !filepath.IsLocal(relativePath) {
				continue
			}
			for limits.lowerTo(filepath.Join(mount.MountPoint, relativePath)); relativePath != "."; {
				relativePath = filepath.Dir(relativePath)
				limits.lowerTo(filepath.Join(mount.MountPoint, relativePath))
			}
		}
	}
	return limits
}

func (l *Limits) lowerTo(directory string) {
	var highBytes, quota, period float64
	if scanFile(filepath.Join(directory, "memory.high"), &highBytes) {
		l.MemoryHighBytes = min(l.MemoryHighBytes, highBytes)
	}
	if scanFile(filepath.Join(directory, "cpu.max"), &quota, &period) {
		l.ProcessorQuota = min(l.ProcessorQuota, quota/period)
	}
}

// scanFile returns false for the value "max".
func scanFile(path string, values ...any) bool {
	content, err := os.ReadFile(path)
	if err == nil {
		_, err = fmt.Sscan(string(content), values...)
	}
	return err == nil
}
