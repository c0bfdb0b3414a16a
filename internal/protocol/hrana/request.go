package hrana

import (
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// request is one element of a pipeline.
type request struct {
	kind string
	// steps holds the statement of execute, or the steps of batch.
	steps []step
	// source is the SQL of sequence, describe, store_sql and close_sql.
	source sqlSource
}

// sqlSource is SQL text, the ID of a stored text, or for store_sql both.
type sqlSource struct {
	text           string
	id             int32
	hasText, hasID bool
}

// step is one statement with its condition, and its outcome once it has run.
type step struct {
	source sqlSource
	// names is empty, or holds the name of each value.
	values []query.Value
	names  []string
	// condition is nil if the step always runs.
	condition *condition
	// index is the position in the batch.
	index     int
	omitsRows bool

	// analysis describes source.text, if it is known.
	analysis query.Analysis

	// A step that was skipped has neither hasSucceeded nor failure.
	hasSucceeded bool
	failure      *query.Error
}

func (s *step) getAnalysis() query.Analysis {
	if !s.analysis.IsKnown {
		s.analysis = syntax.Analyze(s.source.text)
	}
	return s.analysis
}

// buildStatement returns the statement that the database runs for s.
func (s *step) buildStatement() query.Statement {
	return query.Statement{SQL: s.source.text, Parameters: s.completeKnexValues(), Names: s.names, Analysis: s.getAnalysis(), EnforcesTypes: true}
}

func (s *step) replaceText(text string) { s.source.text, s.analysis = text, query.Analysis{} }

// The kinds of condition.
const (
	conditionOK         = "ok"
	conditionError      = "error"
	conditionNot        = "not"
	conditionAnd        = "and"
	conditionOr         = "or"
	conditionAutocommit = "is_autocommit"
)

// condition decides whether a step runs.
type condition struct {
	kind string
	// stepIndex is the operand of conditionOK and conditionError. Invariant: it names an earlier step.
	stepIndex int
	// operands has one element for conditionNot.
	operands []*condition
}

func (c *condition) evaluate(steps []step, isAutocommit bool) bool {
	hasOperand := func(expected bool) bool {
		return slices.ContainsFunc(c.operands, func(operand *condition) bool { return operand.evaluate(steps, isAutocommit) == expected })
	}
	switch c.kind {
	case conditionOK:
		return steps[c.stepIndex].hasSucceeded
	case conditionError:
		return steps[c.stepIndex].failure != nil
	case conditionNot:
		return hasOperand(false)
	case conditionAnd:
		return !hasOperand(false)
	case conditionOr:
		return hasOperand(true)
	default:
		return isAutocommit
	}
}

// isSuccessOf reports whether c is ok(stepIndex). c may be nil.
func (c *condition) isSuccessOf(stepIndex int) bool {
	return c != nil && c.kind == conditionOK && c.stepIndex == stepIndex
}

// getNegated returns the operand of a conditionNot, and otherwise nil. c may be nil.
func (c *condition) getNegated() *condition {
	if c == nil || c.kind != conditionNot {
		return nil
	}
	return c.operands[0]
}

// followsPreviousStep reports whether, inside a transaction, s runs exactly if its predecessor succeeded.
func (s *step) followsPreviousStep() bool {
	c := s.condition
	if c != nil && c.kind == conditionAnd && len(c.operands) == 2 {
		if negated := c.operands[1].getNegated(); negated != nil && negated.kind == conditionAutocommit {
			c = c.operands[0]
		}
	}
	return c.isSuccessOf(s.index - 1)
}
