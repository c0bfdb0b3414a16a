package syntax

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"quorate/internal/query"
)

// A text above maxShortTextBytes can take only one of the first longTextSlotCount slots, which bounds the memory.
const maxShortTextBytes, maxCachedAnalysisBytes, longTextSlotCount = 1 << 10, 16 << 10, 128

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
		return analyzeScript(NewScanner(sql))
	}
	hash := xxh3.HashString(sql)
	slot := hash % uint64(len(analysisCache))
	if len(sql) > maxShortTextBytes {
		slot %= longTextSlotCount
	}
	if cached := analysisCache[slot].Load(); cached != nil && cached.sql == sql {
		return cached.analysis
	}
	analysis := analyzeScript(NewScanner(sql))
	if missedAnalysisHashes[slot].Swap(hash) == hash {
		analysisCache[slot].Store(&cachedAnalysis{strings.Clone(sql), analysis})
	}
	return analysis
}

// MinTimedTextBytes is the size from which the analysis of a text is worth a timer.
const MinTimedTextBytes = 1 << 20

// AnalyzeContext is Analyze, except that it fails with query.ClassCanceled once ctx is done, or after timeout unless that is 0.
func AnalyzeContext(ctx context.Context, sql string, timeout time.Duration) (analysis query.Analysis, _ *query.Error) {
	if len(sql) < MinTimedTextBytes {
		analysis = Analyze(sql)
	} else {
		if timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, timeout)
			defer cancel()
		}
		analysis = analyzeScript(Scanner{text: sql, dialect: SQLite, done: ctx.Done()})
	}
	if err := ctx.Err(); err != nil {
		return query.Analysis{}, query.NewError(query.ClassCanceled, "the statement was canceled during the analysis of its text: %v", err)
	}
	return analysis, nil
}

// IsReadOnly reports whether sql lacks query.Analysis.MayWrite.
func IsReadOnly(sql string) bool { return !Analyze(sql).MayWrite }

func analyzeScript(scanner Scanner) query.Analysis {
	var a query.Analysis
	var nesting transactionNesting
	for statement := range summarizeAll(scanner) {
		nesting.addStatement(statement.Verb, statement.Operands.Name)
		if a.IsKnown {
			mergeAnalysis(&a, &statement.Analysis)
		} else if a = statement.Analysis; a.Verb >= query.VerbPragma {
			a.Control = cloneControl(statement.Operands)
		}
	}
	a.IsKnown, a.OpensTransaction = true, nesting.isOpen()
	if requoted := requoteScript(scanner, nameContext{}); requoted != scanner.text {
		a.RequotedSQL = requoted
	}
	return a
}

// mergeAnalysis adds next, one statement, to a, the analysis of those before it.
func mergeAnalysis(a, next *query.Analysis) {
	a.HasManyStatements, a.IsVacuum = true, false
	a.NeedsLastInsertID = a.NeedsLastInsertID || next.NeedsLastInsertID && !a.InsertsRows
	a.NeedsChangeCount = a.NeedsChangeCount || next.NeedsChangeCount && !a.ChangesRows
	a.MayWrite = a.MayWrite || next.MayWrite
	a.InsertsRows = a.InsertsRows || next.InsertsRows
	a.ChangesRows = a.ChangesRows || next.ChangesRows
	a.ChangesSchema = a.ChangesSchema || next.ChangesSchema
	a.EndsTransaction = a.EndsTransaction || next.EndsTransaction
	a.ChecksIntegrity = a.ChecksIntegrity || next.ChecksIntegrity
	a.HasManyPlaceholders = a.HasManyPlaceholders || next.HasManyPlaceholders
}

// cloneControl returns a copy of control that aliases no script.
func cloneControl(control query.Control) *query.Control {
	control.Name, control.Value, control.UnexpectedToken = strings.Clone(control.Name), strings.Clone(control.Value), strings.Clone(control.UnexpectedToken)
	return &control
}
