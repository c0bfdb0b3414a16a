package syntax

import (
	"strings"
	"testing"
)

func TestNormalizationRemovesValues(t *testing.T) {
	for sql, expected := range map[string]string{
		"SELECT  a,b FROM t WHERE id=17 -- secret\n AND name = 'secret';": "SELECT a, b FROM t WHERE id = ? AND name = ?",
		"SELECT count(*) FROM t WHERE id IN (1, $2, :three, x'04')":       "SELECT count(*) FROM t WHERE id IN (?, ...)",
		`INSERT INTO "t" VALUES (1, "secret"), (2, 'b'), (3, 'c')`:        `INSERT INTO "t" VALUES (?, ...)`,
		`SELECT "t"."a" FROM "t" WHERE name = "secret"`:                   `SELECT "t"."a" FROM "t" WHERE name = ?`,
		"SELECT 'secret": "SELECT ?",
		"SELECT '" + strings.Repeat("secret ", 2000) + "'": "SELECT ?...",
	} {
		if actual := string(AppendNormalized(nil, sql)); actual != expected {
			t.Errorf("AppendNormalized(%.80q) = %q, expected %q", sql, actual, expected)
		}
	}
}

func FuzzNormalizationHidesAnyString(f *testing.F) {
	f.Add(`a'; -- "b"`)
	f.Fuzz(func(t *testing.T, text string) {
		if length := len(AppendNormalized(nil, text)); length > MaxNormalizedBytes+2*len(ellipsis) {
			t.Fatalf("normalized length = %d, expected at most about %d", length, MaxNormalizedBytes)
		}
		if actual := string(AppendNormalized(nil, "SELECT "+QuoteString(text))); strings.TrimSuffix(actual, ellipsis) != "SELECT ?" {
			t.Fatalf("normalized statement = %q, expected SELECT ?", actual)
		}
	})
}

func TestNormalizationHidesAStringAfterDistinctFrom(t *testing.T) {
	const expected = `SELECT a FROM "t" WHERE a IS DISTINCT FROM ?`
	if actual := AppendNormalized(nil, `SELECT a FROM "t" WHERE a IS DISTINCT FROM "secret"`); string(actual) != expected {
		t.Errorf("normalized text = %s, expected %s", actual, expected)
	}
}
