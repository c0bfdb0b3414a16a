package syntax

import (
	"testing"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
)

var analysesBySQL = map[string]query.Analysis{
	"; SELECT changes, 'last_insert_rowid()' FROM quick_check;":      {},
	"WITH a AS (SELECT 1) DELETE FROM t WHERE changes ( ) = 0":       {MayWrite: true, ChangesRows: true, NeedsChangeCount: true},
	"REPLACE INTO t VALUES (`last_insert_rowid`())":                  {MayWrite: true, ChangesRows: true, InsertsRows: true, NeedsLastInsertID: true},
	"INSERT INTO changes (a) VALUES (1); SELECT last_insert_rowid()": {MayWrite: true, ChangesRows: true, InsertsRows: true, HasManyStatements: true},
	"CREATE TRIGGER r AFTER INSERT ON t BEGIN SELECT changes(); END": {MayWrite: true, ChangesSchema: true},
	"SELECT 1; /* ; */ drop table t":                                 {MayWrite: true, ChangesSchema: true, HasManyStatements: true},
	"VACUUM [main];;":                                                {MayWrite: true, IsVacuum: true},
	"VACUUM INTO 'copy'":                                             {MayWrite: true},
	"SAVEPOINT a":                                                    {MayWrite: true, OpensTransaction: true, MayControlSession: true},
	"PRAGMA main.'Integrity_Check'":                                  {ChecksIntegrity: true, MayControlSession: true},
	`SELECT "a" FROM "t"`:                                            {RequotedSQL: "SELECT `a` FROM \"t\""},
}

func TestAnalysisIsTheSameWithAndWithoutTheCache(t *testing.T) {
	for sql, expected := range analysesBySQL {
		expected.IsKnown = true
		for range 3 {
			buffer := []byte(sql)
			if actual := Analyze(codec.AliasString(buffer)); actual != expected {
				t.Errorf("Analyze(%q) = %+v, expected %+v", sql, actual, expected)
			}
			clear(buffer)
		}
		if count := testing.AllocsPerRun(1, func() { Analyze(sql) }); count != 0 {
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
	})
}

func BenchmarkAnalyze(b *testing.B) {
	const sql = `SELECT "id", "status", "updated_at" FROM "shipments" WHERE "account_id" = ? ORDER BY "id" DESC LIMIT 20`
	for name, analyze := range map[string]func(string) query.Analysis{"cached": Analyze, "uncached": analyzeScript} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				analyze(sql)
			}
		})
	}
}
