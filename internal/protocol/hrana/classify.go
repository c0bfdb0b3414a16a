package hrana

import (
	"quorate/internal/clientsession"
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// statementKind says what a statement means for its stream.
type statementKind uint8

const (
	kindInvalid statementKind = iota
	kindRead
	kindWrite
	kindBegin
	kindCommit
	kindRollback
	kindSavepoint
	kindRelease
	kindRollbackTo
	// kindPragma reads or sets a clientsession.Pragma.
	kindPragma
)

func (k statementKind) usesSavepoint() bool {
	return k == kindSavepoint || k == kindRelease || k == kindRollbackTo
}

type classification struct {
	kind statementKind
	// failure explains kindInvalid.
	failure *query.Error
	// isReadOnly marks libSQL's BEGIN TRANSACTION READONLY.
	isReadOnly bool
	// operand is the name of a savepoint, or the value to which a PRAGMA is set.
	operand string
	pragma  clientsession.Pragma
}

func (e *exchange) classifyStep(current *step) classification {
	if failure := e.resolveSQL(&current.source); failure != nil {
		return classification{failure: failure}
	}
	if text := current.source.text; len(text) >= syntax.MinTimedTextBytes && !current.analysis.IsKnown {
		var failure *query.Error
		if current.analysis, failure = syntax.AnalyzeContext(e.ctx, text, 0); failure != nil {
			return classification{failure: failure}
		}
	}
	analysis := current.getAnalysis()
	if analysis.HasManyStatements {
		return classification{failure: errManyStatements}
	}
	return classifyStatement(analysis)
}

var controlKinds = [...]statementKind{
	query.VerbPragma: kindPragma, query.VerbBegin: kindBegin, query.VerbCommit: kindCommit, query.VerbRollback: kindRollback,
	query.VerbSavepoint: kindSavepoint, query.VerbRelease: kindRelease, query.VerbRollbackTo: kindRollbackTo,
}

// classifyStatement takes the analysis of one statement.
func classifyStatement(analysis query.Analysis) classification {
	control, pragma, isControl := analysis.Control, clientsession.Pragma(0), analysis.Control != nil
	if analysis.Verb == query.VerbPragma {
		pragma, isControl = clientsession.FindPragma(control.Name)
	}
	switch isOrdinary := !isControl; {
	case isOrdinary && analysis.MayWrite:
		return classification{kind: kindWrite}
	case isOrdinary:
		return classification{kind: kindRead}
	case control.IsMalformed:
		return classification{failure: newSQLError(`near "` + control.UnexpectedToken + `": syntax error`)}
	case analysis.Verb == query.VerbPragma:
		return classification{kind: kindPragma, operand: control.Value, pragma: pragma}
	default:
		return classification{kind: controlKinds[analysis.Verb], operand: control.Name, isReadOnly: control.IsReadOnly}
	}
}
