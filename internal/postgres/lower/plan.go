package lower

import (
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
)

// Plan is a compiled statement. It is immutable and safe for concurrent use.
type Plan struct {
	// Steps run in order, and as one atomic statement.
	Steps []Step
	// Verb is SELECT, INSERT, UPDATE, DELETE or MERGE.
	Verb string
	// ReturnsRows is false for a write without RETURNING. A query may return rows that have no Columns.
	ReturnsRows    bool
	Columns        []ir.Column
	ParameterTypes []*types.Type
	// PinnedLiterals holds the indexes of the literals whose text shaped the plan. The plan is valid for any
	// other text of the remaining ones.
	PinnedLiterals []int
	// IsWrite says that the plan changes a table or a sequence. A function that it calls may still do so if not.
	IsWrite       bool
	ChangesTables bool
	// HasActions says that a step has an Action. The AFTER triggers that those queue fire after the last step.
	HasActions bool
	// DefersForeignKeys says that several steps change tables, and that their foreign keys must hold only after the last.
	DefersForeignKeys bool

	// guards and choices select a variant. variants is nil without both.
	guards   []binding
	choices  []choice
	variants *variantCache
}

// Output says what becomes of the rows of a step.
type Output uint8

// The outputs of steps.
const (
	// OutputNone discards the rows.
	OutputNone Output = iota
	// OutputResult delivers the first len(Plan.Columns) values of each row. At most one step has it.
	OutputResult
	// OutputBuffer appends each row, with types.AppendRow, to Inputs.Buffers at the index of the step.
	OutputBuffer
)

// Step is one statement of SQLite. A query may end with a locking clause, which package session implements.
type Step struct {
	SQL string
	// Action, a *RoutineCall, *RowLoop, *RowWrite, *RowMerge, *RowCount or *StatementTriggers, replaces SQL. Package procedural runs it.
	Action any
	Output Output
	// CountsRows says that the number of rows that the step changes is that of the command tag.
	CountsRows bool

	// bindings[index] computes the parameter ?index+1.
	bindings []binding
}
