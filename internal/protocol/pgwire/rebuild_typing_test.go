package pgwire

import (
	"testing"

	"quorate/internal/harness/require"
)

const typedInvoiceSteps = `
	pg: CREATE TABLE invoices (net NUMERIC)
	pg: INSERT INTO invoices VALUES (50)`

func TestRebuildKeepsTableTyped(t *testing.T) {
	for name, test := range map[string]struct{ columns, rebuildResult, expected string }{
		"NoMarker":        {"`net` numeric", "", "9.5"},
		"DateColumn":      {"`net` numeric, `due` date", "", "9.5"},
		"ExplicitMarker":  {"`net` numeric, CONSTRAINT quorate_untyped CHECK (1)", "", "9"},
		"AutomaticMarker": {"net NUMERIC", " => error: would replace the typed table", "9.5"},
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, runSteps(t, typedInvoiceSteps+`
				libsql: CREATE TABLE rebuilt (`+test.columns+`)
				libsql: INSERT INTO rebuilt (net) SELECT net FROM invoices
				pg: BEGIN
				pg: DROP TABLE invoices
				pg: ALTER TABLE rebuilt RENAME TO invoices`+test.rebuildResult+`
				pg: COMMIT
				libsql: SELECT net * 19 / 100 FROM invoices => `+test.expected))
		})
	}
}

func TestKnownBugRebuildInSeveralTransactionsLosesTyping(t *testing.T) {
	require.KnownBug(t, "leads10-4", runSteps(t, typedInvoiceSteps+`
		libsql: CREATE TABLE rebuilt (net NUMERIC)
		libsql: INSERT INTO rebuilt SELECT net FROM invoices
		libsql: DROP TABLE invoices
		libsql: ALTER TABLE rebuilt RENAME TO invoices
		libsql: SELECT net * 19 / 100 FROM invoices => 9.5`))
}
