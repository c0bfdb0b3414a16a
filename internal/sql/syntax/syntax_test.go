package syntax

import (
	"slices"
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

const sampleTrigger = "CREATE TEMP TRIGGER t AFTER INSERT ON a BEGIN SELECT CASE 1 WHEN 1 THEN 2 END; DELETE FROM b; END"

func TestTokenizeFollowsSQLiteLexicalRules(t *testing.T) {
	expected := []string{"a$1", `"b""c"`, "[d e]", "`f`", "'g''h'", "x'0f'", "1_000.5e-3", ".5", "0xE", "?", "?2", "$1",
		"$a::b(;)", ":n", "@n", "->>", "<>", "||", "-", "Köln", "'open"}
	var actual []string
	for _, token := range Tokenize(strings.Join(expected, " /* ; */ -- '\n")) {
		actual = append(actual, token.Text)
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("tokens %q, expected %q", actual, expected)
	}
}

func TestSplitReturnsStatements(t *testing.T) {
	for script, expected := range map[string][]string{
		" ;; -- comment":                     nil,
		"SELECT 1; SELECT 2":                 {"SELECT 1", "SELECT 2"},
		"SELECT ';', \";\", [;], `;` /*;*/;": {"SELECT ';', \";\", [;], `;`"},
		"BEGIN; " + sampleTrigger + "; END;": {"BEGIN", sampleTrigger, "END"},
		"EXPLAIN " + sampleTrigger:           {"EXPLAIN " + sampleTrigger},
		"SELECT 1; SELECT 'a;":               {"SELECT 1", "SELECT 'a;"},
	} {
		if actual := Split(script); !slices.Equal(actual, expected) {
			t.Errorf("Split(%q) = %q, expected %q", script, actual, expected)
		}
	}
}

func TestIsCompleteRequiresFinalSemicolon(t *testing.T) {
	for text, expected := range map[string]bool{
		"": false, "-- ;": false, ";": true, "SELECT 1": false, "SELECT 1; -- done": true, "SELECT 1; /* open": false,
		"SELECT ';": false, "SELECT 1; SELECT": false, sampleTrigger: false, sampleTrigger + ";": true,
		"CREATE TRIGGER t AFTER INSERT ON a BEGIN SELECT CASE 1 WHEN 1 THEN 2 END;": false,
	} {
		if actual := IsComplete(text); actual != expected {
			t.Errorf("IsComplete(%q) = %t, expected %t", text, actual, expected)
		}
	}
}

func TestIsReadOnlyClassifiesWithoutAllocation(t *testing.T) {
	for sql, expected := range map[string]bool{
		"": true, "/* a */ select 1;": true, "VALUES (1); EXPLAIN DELETE FROM t": true, "SELECT 1; DELETE FROM t": false,
		"WITH replace(x) AS (SELECT 1), b AS NOT MATERIALIZED (SELECT (2)) SELECT * FROM b": true,
		"WITH a AS (SELECT 1) INSERT INTO t SELECT * FROM a":                                false,
		"PRAGMA main.table_info(t)":                                                         true,
		"PRAGMA user_version;":                                                              true, "PRAGMA user_version = 1": false,
		"PRAGMA user_version(1)": false, `PRAGMA "optimize"`: false, "BEGIN": false, "SELECT '; DROP TABLE t'": true,
	} {
		actual := IsReadOnly(sql) // The next call fills the cache.
		allocationCount := require.CountAllocations(func() { actual = IsReadOnly(sql) })
		if actual != expected || allocationCount != 0 {
			t.Errorf("IsReadOnly(%q) = %t with %v allocations, expected %t with none", sql, actual, allocationCount, expected)
		}
	}
}

func FuzzSplit(f *testing.F) {
	f.Add("SELECT 'a'';', $a::b(;) /* ; */; " + sampleTrigger + "; PRAGMA [x]")
	f.Fuzz(func(t *testing.T, script string) {
		isReadOnly := true
		for _, statement := range Split(script) {
			if again := Split(statement); len(again) != 1 || again[0] != statement {
				t.Fatalf("Split(%q) = %q, expected the statement itself", statement, again)
			}
			isReadOnly = isReadOnly && IsReadOnly(statement)
		}
		if IsReadOnly(script) != isReadOnly {
			t.Fatalf("IsReadOnly(%q) differs from the conjunction over its statements, %t", script, isReadOnly)
		}
		for _, quoted := range []string{QuoteString(script), QuoteIdentifier(script)} {
			if tokens := Tokenize(quoted); len(tokens) != 1 || tokens[0].Unquote() != script {
				t.Fatalf("Tokenize(%q) = %v, expected one token that holds %q", quoted, tokens, script)
			}
		}
	})
}
