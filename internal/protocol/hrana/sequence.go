package hrana

import (
	"quorate/internal/clientsession"
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// runSequence runs the statements of source until one fails.
func (e *exchange) runSequence(source *sqlSource) *query.Error {
	failure := e.resolveSQL(source)
	e.output.format = formatNone
	steps, initialCommitCount := make([]step, 1), e.commitCount
	for script := source.text; failure == nil; failure = steps[0].failure {
		text, rest := syntax.CutStatement(script)
		if text == "" {
			break
		}
		steps[0] = step{source: sqlSource{text: text, hasText: true}}
		// A table rebuild violates foreign keys until its last statement, so it must be one transaction.
		if e.stream.isAutocommit() && e.stream.hasForeignKeysOff() && e.classifyStep(&steps[0]).kind == kindWrite && !steps[0].getAnalysis().IsVacuum {
			rest = e.runScriptTransaction(script, steps)
		} else {
			e.runStep(steps)
		}
		script = rest
	}
	if failure != nil && e.commitCount > initialCommitCount && isRetryable(failure) {
		return query.NewError(query.ClassOutcomeUnknown,
			"the script stopped after %d of its transactions had committed: %v", e.commitCount-initialCommitCount, failure)
	}
	return failure
}

// runScriptTransaction runs the leading statements of script as the only element of steps, and returns the others.
func (e *exchange) runScriptTransaction(script string, steps []step) (rest string) {
	rest, pragmas := skipScriptTransaction(script)
	steps[0] = step{source: sqlSource{text: script[:len(script)-len(rest)], hasText: true}}
	if e.runAutocommit(steps, true); steps[0].hasSucceeded {
		for _, parsed := range pragmas {
			e.stream.pragmas.Apply(parsed.pragma, parsed.operand)
		}
	}
	return rest
}

// skipScriptTransaction returns script after its last read or write that precedes transaction control, VACUUM
// or a PRAGMA that turns foreign keys on. pragmas holds the skipped settings that last for the stream.
func skipScriptTransaction(script string) (rest string, pragmas []classification) {
	rest, skippedPragmaCount := script, 0
	for {
		var text string
		text, script = syntax.CutStatement(script)
		analysis := syntax.Analyze(text)
		switch parsed := classifyStatement(analysis); {
		case text != "" && !analysis.IsVacuum && (parsed.kind == kindRead || parsed.kind == kindWrite):
			rest, skippedPragmaCount = script, len(pragmas)
		case parsed.kind != kindPragma || parsed.pragma == clientsession.PragmaForeignKeys && parsed.operand != "" && syntax.IsPragmaEnabled(parsed.operand):
			return rest, pragmas[:skippedPragmaCount]
		case parsed.operand != "" && parsed.pragma != clientsession.PragmaDeferForeignKeys:
			pragmas = append(pragmas, parsed)
		}
	}
}
