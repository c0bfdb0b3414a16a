package differential

import (
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/postgres/settings"
)

// SetExecutor sets the parameter that selects between SQLite and the report executor.
func (p *Pair) SetExecutor(t testing.TB, mode string) {
	t.Helper()
	require.NoError(t, p.Quorate.Exec(t.Context(), "SET "+settings.ReportExecutor+" = "+mode).Close())
}

// RunReport runs a query without effects in the report executor. It returns false if a client's query would be left to
// SQLite: the executor refuses it, or evaluates an expression that fails. An internal error is an outcome.
func (p *Pair) RunReport(t testing.TB, statement *Statement) (_ Outcome, isSupported bool) {
	t.Helper()
	p.SetExecutor(t, "required")
	defer p.SetExecutor(t, "never")
	outcome, err := statement.Run(t.Context(), p.Quorate, p.Protocol)
	require.NoError(t, err)
	return outcome, !strings.Contains(outcome.Message, "the report executor does not support") && !strings.HasPrefix(outcome.Code, "22")
}
