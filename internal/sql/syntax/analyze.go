package syntax

import (
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"quorate/internal/query"
)

const maxCachedAnalysisBytes = 1 << 10

type cachedAnalysis struct {
	sql      string
	analysis query.Analysis
}

// analysisCache is direct-mapped. A text enters it when its hash is in missedAnalysisHashes, so statements
// with literal values neither allocate nor displace the recurring ones.
var (
	analysisCache        [2048]atomic.Pointer[cachedAnalysis]
	missedAnalysisHashes [len(analysisCache)]atomic.Uint64
)

// GetAnalysis returns statement.Analysis, or the analysis of statement.SQL if it carries none.
func GetAnalysis(statement *query.Statement) query.Analysis {
	if statement.Analysis.IsKnown {
		return statement.Analysis
	}
	return Analyze(statement.SQL)
}

// Analyze classifies the statements of sql. It caches the results for recurring texts, and does not retain sql.
func Analyze(sql string) query.Analysis {
	if len(sql) > maxCachedAnalysisBytes {
		return analyzeScript(sql)
	}
	hash := xxh3.HashString(sql)
	slot := hash % uint64(len(analysisCache))
	if cached := analysisCache[slot].Load(); cached != nil && cached.sql == sql {
		return cached.analysis
	}
	analysis := analyzeScript(sql)
	if missedAnalysisHashes[slot].Swap(hash) == hash {
		analysisCache[slot].Store(&cachedAnalysis{strings.Clone(sql), analysis})
	}
	return analysis
}

func analyzeScript(sql string) query.Analysis {
	analysis := query.Analysis{IsKnown: true}
	if requoted := RequoteNames(sql); requoted != sql {
		analysis.RequotedSQL = requoted
	}
	if !strings.Contains(sql, ";") {
		analyzeStatement(&analysis, sql)
		return analysis
	}
	statementCount := 0
	for statement, rest := CutStatement(sql); statement != ""; statement, rest = CutStatement(rest) {
		analyzeStatement(&analysis, statement)
		statementCount++
	}
	if statementCount > 1 {
		analysis.HasManyStatements, analysis.IsVacuum, analysis.OpensTransaction = true, false, false
	}
	return analysis
}

// analyzeStatement adds one statement, without its semicolon, to the analysis of those before it.
func analyzeStatement(a *query.Analysis, statement string) {
	scanner := NewScanner(statement)
	verb := scanner.NextVerb()
	isInsert, isDefinition := verb.IsAny("INSERT", "REPLACE"), verb.IsAny("CREATE", "ALTER", "DROP")
	if verb.Is("VACUUM") {
		schema := scanner.Next()
		a.IsVacuum = schema.Kind == KindEnd || strings.EqualFold(schema.Unquote(), "main") && scanner.Next().Kind == KindEnd
	}
	evaluatesCalls := !isDefinition && !verb.Is("EXPLAIN")
	scanner = NewScanner(statement)
	for token := scanner.Next(); token.Kind != KindEnd; token = scanner.Next() {
		if token.Kind == KindQuotedIdentifier || token.Kind == KindString && verb.Is("PRAGMA") {
			token.Text = token.Text[1 : len(token.Text)-1]
		} else if token.Kind != KindWord {
			continue
		}
		switch lookahead := scanner; {
		case isInsert && token.Is("RETURNING"):
			a.InsertsRows = true
		case token.Is("last_insert_rowid") && evaluatesCalls && !a.InsertsRows && lookahead.Next().Is("("):
			a.NeedsLastInsertID = true
		case token.Is("changes") && evaluatesCalls && !a.ChangesRows && lookahead.Next().Is("(") && lookahead.Next().Is(")"):
			a.NeedsChangeCount = true
		case token.IsAny("pragma_integrity_check", "pragma_quick_check"), verb.Is("PRAGMA") && token.IsAny("integrity_check", "quick_check"):
			a.ChecksIntegrity = true
		}
	}
	a.MayWrite = a.MayWrite || !SQLite.IsReadOnlyStatement(statement)
	a.InsertsRows = a.InsertsRows || isInsert
	a.ChangesRows = a.ChangesRows || isInsert || verb.IsAny("UPDATE", "DELETE")
	a.ChangesSchema = a.ChangesSchema || isDefinition
	a.OpensTransaction = verb.IsAny("BEGIN", "SAVEPOINT")
	a.MayControlSession = a.MayControlSession || a.OpensTransaction || verb.IsAny("COMMIT", "END", "ROLLBACK", "RELEASE", "PRAGMA")
}
