package sqltest

import (
	"context"
	"slices"
	"testing"
	"time"

	"quorate/internal/query"
)

// The timeouts of all statements together exceed the duration of the test.
func TestTimeoutLimitsEachStatementOfALongWrite(t *testing.T) {
	node := newJobNode(t, accountSchema)
	request := &query.Request{Atomic: true, StatementTimeout: 500 * time.Millisecond}
	request.Statements = append([]query.Statement{{SQL: "UPDATE account SET balance = (SELECT count(*) FROM generate_series(1, 1e15))"}},
		slices.Repeat([]query.Statement{{SQL: "DELETE FROM account"}}, 1000)...)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	command := newCommand(request)
	if _, err := node.Jobs.Execute(ctx, &command); ctx.Err() != nil {
		t.Errorf("the write ran until its context ended: %v", err)
	}
	if startedCount, _ := node.Jobs.CountJobs(); startedCount == 0 {
		t.Error("the write did not become a job")
	}
	requireEqual(t, node.querySQL("SELECT balance FROM account"), "10; 10")
}
