package syntax

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

func TestRequotingAllocatesInProportionToItsText(t *testing.T) {
	checkAllocation := func(padding string) error {
		sql := `SELECT "id" ` + strings.Repeat(padding, 1<<20)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		RequoteNames(sql)
		runtime.ReadMemStats(&after)
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > 8*uint64(len(sql)) {
			return fmt.Errorf("%d bytes of SQL allocated %d bytes", len(sql), allocatedBytes)
		}
		return nil
	}
	require.NoError(t, checkAllocation(" "))
	require.KnownBug(t, "outages5-1", checkAllocation("("))
}
