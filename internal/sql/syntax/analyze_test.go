package syntax

import (
	"reflect"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/platform/codec"
	"quorate/internal/query"
)

var analysesBySQL = map[string]query.Analysis{
	" ; ": {},
	"; SELECT changes, 'last_insert_rowid()' FROM quick_check;":      {Verb: query.VerbSelect},
	"WITH a(b) AS (SELECT 1) DELETE FROM t WHERE changes ( ) = 0":    {Verb: query.VerbDelete, MayWrite: true, ChangesRows: true, NeedsChangeCount: true},
	"REPLACE INTO t VALUES (`last_insert_rowid`())":                  {Verb: query.VerbInsert, MayWrite: true, ChangesRows: true, InsertsRows: true, NeedsLastInsertID: true},
	"INSERT INTO changes (a) VALUES (1); SELECT last_insert_rowid()": {Verb: query.VerbInsert, MayWrite: true, ChangesRows: true, InsertsRows: true, HasManyStatements: true},
	"CREATE TRIGGER r AFTER INSERT ON t BEGIN SELECT changes(); END": {Verb: query.VerbCreate, MayWrite: true, ChangesSchema: true},
	"SELECT 1; /* ; */ drop table t; END":                            {Verb: query.VerbSelect, MayWrite: true, ChangesSchema: true, HasManyStatements: true, EndsTransaction: true},
	"VACUUM [main];;":                                                {Verb: query.VerbVacuum, MayWrite: true, IsVacuum: true},
	"VACUUM INTO 'copy'":                                             {Verb: query.VerbVacuum, MayWrite: true},
	"SAVEPOINT [a b]":                                                {Verb: query.VerbSavepoint, MayWrite: true, OpensTransaction: true, Control: &query.Control{Name: "a b"}},
	"rollback transaction to savepoint a;":                           {Verb: query.VerbRollbackTo, MayWrite: true, Control: &query.Control{Name: "a"}},
	"ROLLBACK TRANSACTION t TO a":                                    {Verb: query.VerbRollbackTo, MayWrite: true, Control: &query.Control{Name: "t", IsMalformed: true, UnexpectedToken: "TO"}},
	"BEGIN TRANSACTION READONLY":                                     {Verb: query.VerbBegin, MayWrite: true, OpensTransaction: true, Control: &query.Control{IsReadOnly: true}},
	"PRAGMA main.'Integrity_Check'":                                  {Verb: query.VerbPragma, ChecksIntegrity: true, Control: &query.Control{Name: "Integrity_Check"}},
	"PRAGMA user_version(-1)":                                        {Verb: query.VerbPragma, MayWrite: true, Control: &query.Control{Name: "user_version", Value: "-1"}},
	`SELECT "a" FROM "t"`:                                            {Verb: query.VerbSelect, RequotedSQL: "SELECT `a` FROM \"t\""},
	"VALUES (1)" + strings.Repeat(", (:a)", ManyPlaceholders):        {Verb: query.VerbSelect, HasManyPlaceholders: true},
}

func TestAnalysisIsTheSameWithAndWithoutTheCache(t *testing.T) {
	for sql, expected := range analysesBySQL {
		expected.IsKnown = true
		for range 3 {
			buffer := []byte(sql)
			if actual := Analyze(codec.AliasString(buffer)); !reflect.DeepEqual(actual, expected) {
				t.Errorf("Analyze(%q) = %+v, expected %+v", sql, actual, expected)
			}
			clear(buffer)
		}
		if count := require.CountAllocations(func() { Analyze(sql) }); count != 0 {
			t.Errorf("Analyze(%q) made %v allocations for a cached text", sql, count)
		}
	}
}

func FuzzAnalyze(f *testing.F) {
	for sql := range analysesBySQL {
		f.Add(sql)
	}
	f.Fuzz(func(t *testing.T, sql string) {
		if actual := Analyze(sql); actual.HasManyStatements != (len(Split(sql)) > 1) || actual.ChangesRows && !actual.MayWrite {
			t.Errorf("Analyze(%q) = %+v", sql, actual)
		}
		for _, dialect := range []Dialect{SQLite, PostgreSQL} {
			expected, rest := dialect.CutStatement(sql)
			for summary := range dialect.SummarizeAll(sql) {
				if summary.Text != expected || !strings.HasPrefix(sql[summary.Offset:], expected) {
					t.Fatalf("SummarizeAll(%q) yields %q at offset %d, expected %q", sql, summary.Text, summary.Offset, expected)
				}
				expected, rest = dialect.CutStatement(rest)
			}
			if expected != "" {
				t.Fatalf("SummarizeAll(%q) omits %q", sql, expected)
			}
		}
	})
}

func BenchmarkAnalyze(b *testing.B) {
	const sql = `SELECT "id", "status", "updated_at" FROM "shipments" WHERE "account_id" = ? ORDER BY "id" DESC LIMIT 20`
	for name, analyze := range map[string]func(string) query.Analysis{"cached": Analyze, "uncached": func(sql string) query.Analysis { return analyzeScript(NewScanner(sql)) }} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				analyze(sql)
			}
		})
	}
}
