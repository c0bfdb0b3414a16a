package pgwire

import (
	"errors"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/platform/memory"
	"quorate/internal/sql/syntax"
)

const excessiveTokenCount = 1<<22 + 10

// A translation that was attempted would report that the tree does not fit in request memory.
func TestRefusedStatementBeyondTheTokenLimitIsNotTranslated(t *testing.T) {
	node := newTestNode(t)
	f := protocolFixture{t, node, nil, startOtherProtocols(t, node)["HTTP"]}
	occupiedBytes := memory.Requests.LimitBytes() - 256<<20
	memory.Requests.Acquire(occupiedBytes)
	defer memory.Requests.Release(occupiedBytes)
	if actual := f.runStep("http: SELECT" + strings.Repeat(" 1", excessiveTokenCount)); !strings.Contains(actual, "syntax error") {
		t.Errorf("result %.200q, expected SQLite's syntax error", actual)
	}
}

// No timeout interrupts syntax.Analyze, which precedes SQLite's check of the syntax.
func TestKnownBugAnalysisScansAllOfAnInvalidStatement(t *testing.T) {
	var violation error
	if strings.HasSuffix(syntax.Analyze("SELECT "+strings.Repeat("()", excessiveTokenCount/2)+`, "id"`).RequotedSQL, "`id`") {
		violation = errors.New("the analysis reached the last token of an invalid statement beyond the token limit")
	}
	require.KnownBug(t, "outages5-1", violation)
}
