// Package diskspace keeps requests from filling the data volume. A part of the volume, the reserve,
// is left to the log and to checkpoints, so that a node that refuses growth can still commit deletes.
package diskspace

import (
	"cmp"
	"io/fs"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// The default reserve is a tenth of the volume within these bounds, and at most half of it.
const (
	minDefaultReserveBytes = 256 << 20
	maxDefaultReserveBytes = 2 << 30
)

var configuredReserveBytes atomic.Int64

// SetReserveBytes sets the reserve for the whole process. 0 selects the default.
func SetReserveBytes(reserveBytes int64) { configuredReserveBytes.Store(reserveBytes) }

// Usage is one measurement of a volume.
type Usage struct {
	// FreeBytes excludes the blocks that the file system reserves for root.
	TotalBytes, FreeBytes, ReserveBytes int64
}

// HeadroomBytes returns the free space above the reserve, which may be negative.
func (u Usage) HeadroomBytes() int64 { return u.FreeBytes - u.ReserveBytes }

// MeasureUsage measures the volume that holds directory.
func MeasureUsage(directory string) (Usage, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return Usage{}, &fs.PathError{Op: "statfs", Path: directory, Err: err}
	}
	totalBytes := int64(status.Blocks) * status.Frsize
	return Usage{
		TotalBytes: totalBytes, FreeBytes: int64(status.Bavail) * status.Frsize,
		ReserveBytes: cmp.Or(configuredReserveBytes.Load(), computeDefaultReserve(totalBytes)),
	}, nil
}

func computeDefaultReserve(totalBytes int64) int64 {
	return min(max(totalBytes/10, minDefaultReserveBytes), maxDefaultReserveBytes, totalBytes/2)
}
