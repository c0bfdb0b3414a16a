package syntax

import (
	"context"
	"strings"
	"testing"
)

func TestCanceledAnalysisStopsEachPass(t *testing.T) {
	sql := `SELECT "a" + 1, ` + strings.Repeat("(1), ", MinTimedTextBytes/4) + `"b" FROM t; DELETE FROM t`
	ctx, cancel := context.WithCancel(t.Context())
	if actual, err := AnalyzeContext(ctx, sql, 0); err != nil || actual != Analyze(sql) || !actual.MayWrite || !strings.Contains(actual.RequotedSQL, "`b`") {
		t.Errorf("the analysis is incomplete without a cancellation; error %v", err)
	}
	cancel()
	if _, err := AnalyzeContext(ctx, sql, 0); err == nil {
		t.Error("the canceled analysis returned no error")
	}
	if partial := analyzeScript(Scanner{text: sql, done: ctx.Done()}); partial.MayWrite || strings.Contains(partial.RequotedSQL, "`b`") {
		t.Error("a pass reached the end of the text after the cancellation")
	}
}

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
