package syntax

import (
	"slices"
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

// requotedSamples has ~ where RequoteNames must replace a double quote by a backtick.
var requotedSamples = []string{
	`SELECT ~a~, max(~b~), ~2nd~ || " " || ~d~ AS "e" FROM "t" JOIN "u" ON ~f~ = "t"."g" WHERE NOT ~h~ GROUP BY ~i~ ORDER BY ~j~`,
	`INSERT INTO "t" ("a") VALUES ("x"), (upper("y") || "z"), ((SELECT ~a~)) ON CONFLICT DO UPDATE SET a = lower(~b~) RETURNING ~c~`,
	`UPDATE "t" SET a = "x", b = ~b~ + 1, c = (~c~ * 2), (d, e) = ("x", "y") WHERE ~a~ = "x" AND ~b~ IS NOT "y" OR ~c~ IS NULL`,
	`DELETE FROM t WHERE ~a~ IN ("x", "y") AND b IN (SELECT ~b~, ~c~) AND c BETWEEN "x" AND "y" AND ~d~ LIKE "x%" ESCAPE "e"`,
	`SELECT strftime("%Y", ~a~), date("now", "start of day"), b ->> "key", json_extract(~b~, "$.c"), "" FROM pragma_table_info("t")`,
	`WITH v AS (VALUES ("x")) SELECT CASE WHEN ~a~ THEN ~b~ ELSE ~c~ END FROM v UNION VALUES ("y"); PRAGMA table_info("t")`,
	`CREATE TABLE "t" ("a" REFERENCES "u" ON DELETE SET NULL, "b" DEFAULT "x"); CREATE INDEX "i" ON "t" ("a") WHERE "b"; SELECT ~a~`,
	`CREATE TABLE "t" AS SELECT ~a~ FROM u WHERE ~b~`,
	`CREATE VIEW v AS SELECT DISTINCT ~a~, max("b", (SELECT -"c")), "d" IS DISTINCT FROM -"e", -~f~ AS g FROM t WHERE ~h~; SELECT -~i~`,
	`SELECT ~a~ FROM (SELECT ~a~, max("b") FROM t) WHERE a = "max(""b"")"`,
	`CREATE TRIGGER "g" AFTER UPDATE OF "a" ON "t" WHEN ~a~ BEGIN SELECT RAISE(ABORT, "refused") WHERE ~b~ = new."a"; END`,
	`SELECT sum(~a~) OVER "v", rank() OVER ("w" ORDER BY ~b~) FROM t WINDOW "v" AS (), "w" AS ("v") UNION SELECT ~a~ AS b, 1`,
	`DELETE FROM t WHERE a IS DISTINCT FROM "x" AND b IS NOT DISTINCT FROM ~c~ || ''`,
	`SELECT '"a"' /* "b" */ ), "unterminated`,
}

func TestRequoteNamesKeepsDoubleQuotesOnlyWhereAStringIsExpected(t *testing.T) {
	for _, sample := range requotedSamples {
		if actual, expected := RequoteNames(strings.ReplaceAll(sample, "~", `"`)), strings.ReplaceAll(sample, "~", "`"); actual != expected {
			t.Errorf("actual   %s\nexpected %s", actual, expected)
		}
	}
}

func TestRequoteAllNamesChecksOperandOfDistinctFrom(t *testing.T) {
	if actual := RequoteAllNames(`DELETE FROM "t" WHERE a IS DISTINCT FROM "b"`); actual != "DELETE FROM \"t\" WHERE a IS DISTINCT FROM `b`" {
		t.Errorf("result %s, expected b in backticks", actual)
	}
}

func TestRequoteNamesDoesNotAllocateForQualifiedNames(t *testing.T) {
	if count := require.CountAllocations(func() { RequoteNames(`SELECT max("t"."a") FROM "t"`) }); count != 0 {
		t.Fatalf("%v allocations, expected none", count)
	}
}

func FuzzRequoteNames(f *testing.F) {
	f.Add("SELECT \"a`\"\"b\", \"c\"`d`, `e`\"f\"")
	for _, sample := range requotedSamples {
		f.Add(strings.ReplaceAll(sample, "~", `"`))
	}
	f.Fuzz(func(t *testing.T, sql string) {
		isEquivalent := func(left, right Token) bool { return left.Kind == right.Kind && left.Unquote() == right.Unquote() }
		if actual := RequoteNames(sql); !slices.EqualFunc(Tokenize(actual), Tokenize(sql), isEquivalent) {
			t.Fatalf("RequoteNames(%q) = %q, which has other tokens", sql, actual)
		} else if repeated := RequoteNames(actual); repeated != actual { // A leader rewrites a forwarded request again.
			t.Fatalf("RequoteNames(%q) = %q, expected no further change", actual, repeated)
		}
	})
}

func BenchmarkRequoteNames(b *testing.B) {
	const sql = `SELECT "id", "status", "details" FROM "shipments" WHERE "account_id" = ? ORDER BY "id" DESC LIMIT 10`
	for name, text := range map[string]string{"Quoted": sql, "Unquoted": strings.ReplaceAll(sql, `"`, "")} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				RequoteNames(text)
			}
		})
	}
}
