package bench

import (
	"fmt"
	"os"
	"strings"
)

// selectCases returns the cases of QUORATE_CASES, such as "reads 0 1,mixed 68000 2000", or else cases.
func selectCases(cases []Case) (selected []Case) {
	for text := range strings.SplitSeq(os.Getenv("QUORATE_CASES"), ",") {
		next := cases[0]
		if _, err := fmt.Sscan(text, &next.Mix, &next.Rate, &next.ConnectionCount); err != nil {
			return cases
		}
		selected = append(selected, next)
	}
	return selected
}
