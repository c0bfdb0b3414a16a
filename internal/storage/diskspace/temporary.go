package diskspace

import (
	"sync"

	"quorate/internal/platform/descriptor"
	"quorate/internal/query"
)

// allocationUnitBytes spaces the measurements of the volume while a temporary file grows.
const allocationUnitBytes = 1 << 20

// temporaryBudget sums the allocations of the process, which runs one node.
var temporaryBudget struct {
	sync.Mutex
	allocatedBytes int64
	fileCount      int
}

// GetTemporaryBytes returns the space that all temporary files of the process have allocated.
func GetTemporaryBytes() int64 {
	temporaryBudget.Lock()
	defer temporaryBudget.Unlock()
	return temporaryBudget.allocatedBytes
}

// TemporaryAllocation is one temporary file's share of the budget. Together, temporary files may
// take half of the space above the reserve, so that they never cause the refusal of a small write.
// They may always take an eighth of the reserve, which a delete needs for its rollback journal.
// The zero value is empty. It is not safe for concurrent use.
type TemporaryAllocation struct {
	// IsOptional refuses growth once half of the budget's bytes or files are in use.
	IsOptional     bool
	allocatedBytes int64
}

// Grow extends the allocation to fileBytes on the volume of directory. A refusal is a *query.Error.
func (a *TemporaryAllocation) Grow(directory string, fileBytes int64) error {
	if fileBytes <= a.allocatedBytes {
		return nil
	}
	usage, err := MeasureUsage(directory)
	if err != nil {
		return err
	}
	addedBytes := max(fileBytes-a.allocatedBytes, allocationUnitBytes)
	budget := &temporaryBudget
	budget.Lock()
	defer budget.Unlock()
	limitBytes := max((usage.HeadroomBytes()+budget.allocatedBytes)/2, min(usage.ReserveBytes, usage.FreeBytes)/8)
	maxFileCount := descriptor.GetBudget().TemporaryFileCount
	if a.IsOptional {
		limitBytes, maxFileCount = limitBytes/2, maxFileCount/2
	}
	if budget.allocatedBytes+addedBytes > limitBytes {
		return newFullError("disk is full: temporary files need more than %d MiB, with %d MiB free and a reserve of %d MiB",
			budget.allocatedBytes>>20, usage.FreeBytes>>20, usage.ReserveBytes>>20)
	}
	if a.allocatedBytes == 0 {
		if budget.fileCount >= maxFileCount {
			return query.NewError(query.ClassOverloaded, "the node has %d open temporary files, which is its limit", maxFileCount)
		}
		budget.fileCount++
	}
	budget.allocatedBytes += addedBytes
	a.allocatedBytes += addedBytes
	return nil
}

// Release empties the allocation.
func (a *TemporaryAllocation) Release() {
	if a.allocatedBytes == 0 {
		return
	}
	temporaryBudget.Lock()
	defer temporaryBudget.Unlock()
	temporaryBudget.allocatedBytes -= a.allocatedBytes
	temporaryBudget.fileCount--
	a.allocatedBytes = 0
}
