package shell

import (
	"testing"

	"quorate/internal/query"
)

func TestPostgresTransactionCommandsDelimitTheQueue(t *testing.T) {
	for sql, expected := range map[string]query.Verb{
		"START TRANSACTION": query.VerbBegin, "begin isolation level read committed, read write;": query.VerbBegin,
		"COMMIT WORK": query.VerbCommit, "END": query.VerbCommit, "ABORT": query.VerbRollback,
	} {
		if actual, isBoundary := classifyPostgresBoundary(sql); actual != expected || !isBoundary {
			t.Errorf("%s: verb %d, isBoundary = %t, expected verb %d", sql, actual, isBoundary, expected)
		}
	}
	for _, sql := range []string{"BEGIN READ ONLY", "COMMIT AND CHAIN", "ROLLBACK TO a", "COMMIT PREPARED 'a'", "SELECT 1"} {
		if _, isBoundary := classifyPostgresBoundary(sql); isBoundary {
			t.Errorf("%s delimits the queue", sql)
		}
	}
}
