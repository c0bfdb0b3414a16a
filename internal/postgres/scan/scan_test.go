package scan

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func getCode(err error) query.Code {
	if queryError, found := errors.AsType[*query.Error](err); found {
		return queryError.Code
	}
	return ""
}

func TestCutStatementSplitsAtTopLevelSemicolons(t *testing.T) {
	expected := []string{
		`SELECT ';', E'\';', "a;b", $x$;$$;$x$ /* ; /* ; */ ; */ + 1`,
		"SELECT E'a'\n'\\';'",
		"CREATE RULE r AS ON INSERT TO t DO (SELECT 1; SELECT 2)",
		"CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT CASE WHEN true THEN 1 END; SELECT 2; END",
		"BEGIN", "SELECT (1", "SELECT a$b$", "SELECT 'unterminated;",
	}
	var actual []string
	for rest := " ;; " + strings.Join(expected, " -- ;\n; "); ; {
		statement, next, offset := CutStatement(rest)
		if statement == "" {
			break
		}
		if !strings.HasPrefix(rest[offset:], statement) {
			t.Errorf("offset %d of %q is not that of %q", offset, rest, statement)
		}
		actual, rest = append(actual, statement), next
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("statements = %q, expected %q", actual, expected)
	}
}

func TestClassify(t *testing.T) {
	for _, test := range []struct {
		sql  string
		verb query.Verb
		// flags has w for MayWrite, i for InsertsRows, r for ChangesRows, s for ChangesSchema, c for IsSessionCommand,
		// l for LocksRows and q for ReadsSequenceState.
		flags string
	}{
		{" -- nothing", query.VerbNone, ""},
		{"(SELECT update, 'delete' FROM t) UNION SELECT (insert)", query.VerbSelect, ""},
		{"SELECT * FROM t FOR NO KEY UPDATE", query.VerbSelect, "l"},
		{`SELECT pg_catalog."nextval"('s'), lastval()`, query.VerbSelect, "wq"},
		{"SELECT pg_try_advisory_lock(1)", query.VerbSelect, ""},
		{"SELECT 1 INTO t", query.VerbSelect, "ws"},
		{"WITH a AS (INSERT INTO t VALUES (1) RETURNING *) SELECT * FROM a", query.VerbSelect, "wir"},
		{"WITH a AS (SELECT 1) DELETE FROM t", query.VerbDelete, "wr"},
		{"WITH a AS (SELECT 1) (SELECT 2)", query.VerbSelect, ""},
		{"insert into t (a) select 1 on conflict (a) do update set a = 2", query.VerbInsert, "wir"},
		{"COPY t (a) FROM STDIN", query.VerbOther, "wir"},
		{"COPY (SELECT * FROM t) TO STDOUT", query.VerbOther, ""},
		{"EXPLAIN DELETE FROM t", query.VerbExplain, ""},
		{"EXPLAIN (ANALYZE) DELETE FROM t", query.VerbExplain, "wr"},
		{"COMMENT ON TABLE t IS 'a'", query.VerbOther, "ws"},
		{"TRUNCATE t", query.VerbOther, "ws"},
		{"LOCK TABLE t IN ACCESS SHARE MODE", query.VerbOther, ""},
		{"ROLLBACK WORK TO a", query.VerbRollbackTo, "c"},
		{"SET search_path = a", query.VerbOther, "c"},
	} {
		summary, flags := Classify(test.sql), ""
		for index, isSet := range []bool{summary.MayWrite, summary.InsertsRows, summary.ChangesRows, summary.ChangesSchema,
			summary.IsSessionCommand, summary.LocksRows, summary.ReadsSequenceState} {
			if isSet {
				flags += "wirsclq"[index : index+1]
			}
		}
		if summary.Verb != test.verb || flags != test.flags {
			t.Errorf("%s: verb %d with flags %q, expected %d with %q", test.sql, summary.Verb, flags, test.verb, test.flags)
		}
	}
}

func TestExtractLiterals(t *testing.T) {
	key, literals, err := ExtractLiterals(nil, nil, `/* id */ SELECT 7,3000000000,  -1.5e+3, 2147483648, 0x1F, 'it''s', E'a\\\n', E'\x41', $$b$$, B'1', $1`)
	expectedKey := "SELECT \x00\x01,\x00\x02, -\x00\x03, 2147483648, 0x1F, \x00\x04, \x00\x04, E'\\x41', \x00\x04, B'1', $1"
	var texts []string
	for _, literal := range literals {
		texts = append(texts, literal.Text)
	}
	if expected := []string{"7", "3000000000", "1.5e+3", "it's", "a\\\n", "b"}; err != nil || string(key) != expectedKey || !slices.Equal(texts, expected) {
		t.Errorf("key %q, literals %q and error %v, expected %q and %q", key, texts, err, expectedKey, expected)
	}
	if _, _, err := ExtractLiterals(nil, nil, "SELECT \x00\x01"); getCode(err) != sqlstate.CharacterNotInRepertoire {
		t.Errorf("error of a text with the marker = %v", err)
	}
}

func TestParseReportsCodeAndPosition(t *testing.T) {
	for sql, expected := range map[string]query.Code{
		"SELECT 'é' FROM FROM": sqlstate.SyntaxError, "SELECT 1; SELECT 2": sqlstate.SyntaxError, "SELECT 1::float(99)": sqlstate.InvalidParameterValue,
		"SELECT '\xff'": sqlstate.CharacterNotInRepertoire, "SELECT 1": "", "": "",
	} {
		if _, err := Parse(sql); getCode(err) != expected {
			t.Errorf("%q: error %v, expected SQLSTATE %q", sql, err, expected)
		}
	}
	_, err := Parse("SELECT 'é' FROM FROM")
	if queryError, _ := errors.AsType[*query.Error](err); queryError.Position != 17 {
		t.Errorf("position = %d, expected 17", queryError.Position)
	}
}

func TestTreeSurvivesReuseOfTheRequestBuffer(t *testing.T) {
	buffer := []byte("CREATE DATABASE invoices")
	node, err := Parse(codec.AliasString(buffer))
	clear(buffer)
	if name := node.GetCreatedbStmt().GetDbname(); err != nil || name != "invoices" {
		t.Errorf("name = %q with error %v, expected invoices", name, err)
	}
}

func wrapRepeatedly(format string, count int) string {
	prefix, suffix, _ := strings.Cut(format, "%s")
	return "SELECT " + strings.Repeat(prefix, count) + "1" + strings.Repeat(suffix, count)
}

func TestGuardRefusesDeepAndAmbiguousStatements(t *testing.T) {
	for format, count := range map[string]int{
		"(%s)": 2000, "NOT %s": 2000, "+-%s": 600, "%s + 1": 2000, "%s::int": 2000, "%s IS NULL": 2000, "ARRAY[%s]": 2000, "%s UNION SELECT 1": 2000,
		"CASE WHEN %s THEN 1 END": 2000, "1 BETWEEN 1 AND NOT %s": 2000, "f(a.end, %s)": 2000, "(%s" + strings.Repeat(" + 1", 100) + ")": 100,
		"((SELECT %s) + 1)": 20, "substring(%s, 1)": 20, "%s, 1": MaxTokenCount,
	} {
		if _, err := Parse(wrapRepeatedly(format, count)); getCode(err) != sqlstate.StatementTooComplex {
			t.Errorf("%d levels of %.40s: error %v, expected SQLSTATE 54001", count, format, err)
		}
	}
}

func TestGuardAdmitsLargeOrdinaryStatements(t *testing.T) {
	for format, count := range map[string]int{
		"(%s AND a = 1)": 400, "%s OR a BETWEEN 1 AND 2 AND b IS NOT NULL": 5000, "%s, (1 + 2)::int": 5000, "%s UNION SELECT 1 + 2": 400,
		"((SELECT %s) + 1)": 6, "%s + CASE WHEN a THEN 1 ELSE 2 END": 400,
	} {
		if _, err := Parse(wrapRepeatedly(format, count)); err != nil {
			t.Errorf("%d levels of %s: %v", count, format, err)
		}
	}
}

// TestGuardBoundsBacktracking counts allocations, which grow with the work of the parser and do not depend on timing.
func TestGuardBoundsBacktracking(t *testing.T) {
	const seed, maxAllocationCount = 1, 20 * maxRepeatedTokenCount
	formats := []string{"(%s)", "(SELECT %s)", "((SELECT %s) + 1)", "((SELECT %s))", "f(%s)", "1 IN (%s)", "(%s, 1)", "1 = ANY (%s)", "EXISTS (SELECT %s)",
		"(SELECT 1 FROM ((SELECT %s) a JOIN t ON true))", "((SELECT %s) UNION SELECT 1)", "substring(%s FROM 1)", "substring(%s, 1)", "(%s)[1]",
		"overlay(%s PLACING 1 FROM 1)", "json_array(%s)", "json_object(%s: 1)", "(((SELECT %s)) + 1)"}
	random := rand.New(rand.NewPCG(seed, 0))
	for range 40 {
		sql, pair := []string{"1", "1 1 1"}[random.IntN(2)], [2]string{formats[random.IntN(len(formats))], formats[random.IntN(len(formats))]}
		for range 40 {
			if next := fmt.Sprintf(pair[random.IntN(2)], sql); CheckComplexity("SELECT "+next) == nil {
				sql = next
			}
		}
		if count := testing.AllocsPerRun(1, func() { _, _ = Parse("SELECT " + sql) }); count > maxAllocationCount {
			t.Errorf("seed %d: %.0f allocations for %s", seed, count, sql)
		}
	}
}

// FuzzScanner checks the literals against the tokens of the parser's own lexer.
func FuzzScanner(f *testing.F) {
	for _, sql := range []string{"SELECT 'a''b', E'\\'', 1.e5, 1..2, $a$x$a$, U&'a' UESCAPE '!', x'1F' --c\n, 'a'\n'b'", "a+-1/*x*/.5e-1 $1 \"q\"\"\" 0x1e+1 n'a'"} {
		f.Add(sql)
	}
	f.Fuzz(func(t *testing.T, sql string) {
		Classify(sql)
		CutStatement(sql)
		_, _ = Parse(sql)
		_, literals, err := ExtractLiterals(nil, nil, sql)
		if err != nil {
			return
		}
		reference, err := oliphant.Scan(sql)
		if err != nil {
			return
		}
		for _, literal := range literals {
			index := slices.IndexFunc(reference.Tokens, func(token *ast.ScanToken) bool { return int(token.Start) == literal.Offset })
			if index < 0 {
				t.Fatalf("%q: no token starts at literal %+v", sql, literal)
			}
			token := reference.Tokens[index]
			node, err := Parse("SELECT " + sql[token.Start:token.End])
			if err != nil {
				t.Fatalf("%q: literal %+v: %v", sql, literal, err)
			}
			constant := node.GetSelectStmt().GetTargetList()[0].GetResTarget().GetVal().GetAConst()
			if literal.Class == LiteralString && constant.GetSval().GetSval() != literal.Text ||
				literal.Class != LiteralString && sql[token.Start:token.End] != literal.Text || (literal.Class == LiteralInt4) != (constant.GetIval() != nil) {
				t.Fatalf("%q: literal %+v, but the parser reads %v", sql, literal, constant)
			}
		}
	})
}

func BenchmarkPointUpdate(b *testing.B) {
	const sql = "UPDATE pgbench_accounts SET abalance = abalance + -4113 WHERE aid = 8214765"
	b.Run("Classify", func(b *testing.B) {
		for b.Loop() {
			Classify(sql)
		}
	})
	b.Run("ExtractLiterals", func(b *testing.B) {
		var key []byte
		var literals []Literal
		for b.Loop() {
			key, literals, _ = ExtractLiterals(key[:0], literals[:0], sql)
		}
	})
}
