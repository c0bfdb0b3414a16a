package router

import (
	"testing"

	"quorate/internal/query"
)

func TestIntegrityChecksAreRecognized(t *testing.T) {
	for sql, expected := range map[string]bool{
		"PRAGMA Integrity_Check": true, "SELECT a_b FROM pragma_quick_check()": true,
		"SELECT pg_check_date(a) FROM quick_": false, "_check": false, "": false,
	} {
		if actual := checksIntegrity(query.Statement{SQL: sql}); actual != expected {
			t.Errorf("checksIntegrity(%q) = %t, expected %t", sql, actual, expected)
		}
	}
}
