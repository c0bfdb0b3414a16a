package syntax

import (
	"strings"
	"testing"
)

func TestTokenLimitAppliesToTheFirstStatement(t *testing.T) {
	tokens := strings.Repeat(",", maxTokenCount)
	for _, test := range []struct {
		prefix, suffix string
		expected       bool
	}{
		{"", "", false}, {"", "; SELECT 1", false}, {"SELECT 1, ", "", true}, {"SELECT 1; SELECT 1, ", "", false},
		{"SELECT '", "'", false}, {"CREATE TRIGGER r BEGIN SELECT 1;", "; END", true},
	} {
		if actual := ExceedsTokenLimit(test.prefix + tokens + test.suffix); actual != test.expected {
			t.Errorf("prefix %q and suffix %q: result %t, expected %t", test.prefix, test.suffix, actual, test.expected)
		}
	}
}
