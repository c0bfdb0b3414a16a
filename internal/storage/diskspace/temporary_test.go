package diskspace

import (
	"testing"

	"quorate/internal/harness/require"
)

func TestOptionalAllocationsLeaveBudgetForRequiredOnes(t *testing.T) {
	directory := t.TempDir()
	for _, fileBytes := range []int64{1, 1 << 30} { // They approach the limit of files and that of bytes.
		var allocations []*TemporaryAllocation
		for fileBytes > 0 {
			optional := &TemporaryAllocation{IsOptional: true}
			if allocations = append(allocations, optional); optional.Grow(directory, fileBytes) != nil {
				fileBytes /= 2
			}
		}
		required := &TemporaryAllocation{}
		err := required.Grow(directory, 2*allocationUnitBytes)
		for _, allocation := range append(allocations, required) {
			allocation.Release()
		}
		require.NoError(t, err)
	}
}
