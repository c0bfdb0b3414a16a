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
	_, url := startServer(t, node, Options{})
	f := protocolFixture{t, node, connectClient(t, url), startOtherProtocols(t, node)["HTTP"]}
	occupiedBytes := memory.Requests.LimitBytes() - 256<<20
	memory.Requests.Acquire(occupiedBytes)
	defer memory.Requests.Release(occupiedBytes)
	if actual := f.runStep("http: SELECT" + strings.Repeat(" 1", excessiveTokenCount)); !strings.Contains(actual, "syntax error") {
		t.Errorf("result %.200q, expected SQLite's syntax error", actual)
	}
	requireCode(t, getStatementError(t, f.postgres, "SELECT"+strings.Repeat(" 1", excessiveTokenCount)), "54001")
}

// No timeout interrupts syntax.Analyze, which a leader calls for a forwarded statement, and libSQL for a sequence.
func TestKnownBugAnalysisScansAllOfAnInvalidStatement(t *testing.T) {
	var violation error
	if strings.HasSuffix(syntax.Analyze("SELECT "+strings.Repeat("()", excessiveTokenCount/2)+`, "id"`).RequotedSQL, "`id`") {
		violation = errors.New("the analysis reached the last token of an invalid statement beyond the token limit")
	}
	require.KnownBug(t, "outages5-1", violation)
}
