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
		Analyze(sql)
		runtime.ReadMemStats(&after)
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > 8*uint64(len(sql)) {
			return fmt.Errorf("%d bytes of SQL with %q allocated %d bytes", len(sql), padding, allocatedBytes)
		}
		return nil
	}
	for _, padding := range []string{" ", "(", "(((;", "CAST(", ",1"} {
		require.NoError(t, checkAllocation(padding))
	}
}

func TestScannerEndsAtExcessiveNesting(t *testing.T) {
	tokens := Tokenize(strings.Repeat("(", 1<<20))
	if len(tokens) != maxOpenParentheses+1 || tokens[maxOpenParentheses].Kind != KindUnterminated {
		t.Fatalf("got %d tokens, expected %d with an unterminated last one", len(tokens), maxOpenParentheses+1)
	}
}
