package script

import (
	"slices"
	"strings"
	"testing"

	"quorate/internal/sql/syntax"
)

var statementTexts = []string{
	"SELECT 'a;''b', \"c;\", `d;`, [e;] FROM t", "VALUES (1.5e+3, x'00', ?1, :name, $2)", "EXPLAIN QUERY PLAN DELETE FROM t",
	"WITH a (b) AS (SELECT (1)), c AS MATERIALIZED (VALUES (2)) SELECT * FROM a", "with recursive a as (select 1) delete from t",
	"INSERT INTO t VALUES ('COMMIT')", "CREATE TEMP TRIGGER r AFTER INSERT ON t BEGIN SELECT CASE WHEN 1 THEN 2 END; DELETE FROM t; END",
	"EXPLAIN CREATE TRIGGER r AFTER INSERT ON t BEGIN SELECT 1; END", "VACUUM", "PRAGMA user_version", "PRAGMA user_version = 2",
	"PRAGMA main.table_info(t)", "PRAGMA \"optimize\"", "BEGIN IMMEDIATE", "COMMIT", "end transaction", "ROLLBACK", "ROLLBACK TRANSACTION",
	"SAVEPOINT a", "SAVEPOINT \"B\"", "savepoint 'c''d'", "RELEASE A", "RELEASE SAVEPOINT [b]", "RELEASE \"c'd\"", "ROLLBACK TO a",
	"ROLLBACK TRANSACTION TO SAVEPOINT b", "",
}

var separators = []string{";", " ;\r\n", "; -- COMMIT;\n", " /* ; */;;", ";\uFEFF"}

func checkAgreement(t *testing.T, text string) {
	var actualTexts []string
	for statement := range Split(text) {
		actualTexts = append(actualTexts, statement.Text)
	}
	if expected := syntax.Split(text); !slices.Equal(actualTexts, expected) {
		t.Fatalf("Split(%q) = %q, expected %q", text, actualTexts, expected)
	}
	analysis := syntax.Analyze(text)
	actual, expected := [...]bool{MayWrite(text), OpensTransaction(text), EndsTransaction(text)},
		[...]bool{analysis.MayWrite, analysis.OpensTransaction, analysis.EndsTransaction}
	if actual != expected {
		t.Fatalf("%q: may write, opens and ends a transaction: %v, expected %v", text, actual, expected)
	}
}

func TestScriptsAreClassifiedAsByTheNode(t *testing.T) {
	for _, first := range statementTexts {
		for _, second := range statementTexts {
			for index, third := range statementTexts {
				checkAgreement(t, strings.Join([]string{first, second, third}, separators[index%len(separators)]))
			}
		}
	}
}

// FuzzScriptsAreSplitAsByTheNode skips named parameters, whose Tcl suffix can hide a semicolon from the node only.
func FuzzScriptsAreSplitAsByTheNode(f *testing.F) {
	f.Add(strings.Join(statementTexts, ";"))
	f.Add("SELECT 'unterminated; COMMIT")
	f.Fuzz(func(t *testing.T, text string) {
		var actual []string
		for statement := range Split(text) {
			actual = append(actual, statement.Text)
		}
		_ = OpensTransaction(text)
		if expected := syntax.Split(text); !slices.Equal(actual, expected) && !strings.ContainsAny(text, "$:@#") {
			t.Fatalf("Split(%q) = %q, expected %q", text, actual, expected)
		}
	})
}
