package procedural

import (
	"cmp"
	"slices"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/lower"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// RunWriteAction runs the action of the step with the given index, unless that is a single call.
func (r *Runner) RunWriteAction(action any, index int, inputs *lower.Inputs) (changedRowCount int64, err error) {
	if loop, isLoop := action.(*lower.RowLoop); isLoop {
		inputs.Buffers[index], err = r.runLoop(loop, inputs)
		return 0, err
	}
	r.writeDepth++
	defer func() { r.writeDepth-- }()
	state := &writeState{inputs: inputs, writtenRowids: map[int64]bool{}}
	switch action := action.(type) {
	case *lower.RowCount:
		var row []query.Value
		for rest := inputs.Buffers[action.Step]; len(rest) > 0; state.rowCount++ {
			row, rest = types.CutRow(row[:0], rest)
		}
	case *lower.StatementTriggers:
		err = r.handleStatementTriggers(action)
	case *lower.RowWrite:
		err = (&rowWriter{r, action, state}).writeRows()
	case *lower.RowMerge:
		err = r.mergeRows(action, state)
	}
	inputs.Buffers[index] = state.output
	return state.rowCount, err
}

func (w *rowWriter) writeRows() error {
	originalRows, err := w.readOriginalRows()
	for index, rest := 0, w.inputs.Buffers[w.RowStep]; len(rest) > 0 && err == nil; index++ {
		var input, former, current, carried []query.Value
		if input, rest = types.CutRow(nil, rest); w.Prepare != nil {
			input, err = w.computeRow(w.Prepare, *w.inputs, input)
		}
		if w.Compute != nil && err == nil {
			input, err = w.computeRow(w.Compute[min(index, len(w.Compute)-1)], *w.inputs, input)
		}
		if err != nil {
			return err
		}
		if former, current, err = w.writeRow(input); err == nil && len(originalRows) > 0 {
			var remaining []query.Value
			former, originalRows = types.CutRow(nil, originalRows)
			if remaining, err = w.queryRow(w.SelectSQL, nil, input[0]); remaining != nil { // A trigger has skipped it.
				former = nil
			}
		}
		if w.Event != catalog.EventInsert {
			carried = input[1+len(w.Columns):]
		}
		if err == nil {
			err = w.addOutput(former, current, carried)
		}
	}
	return err
}

func (r *Runner) runLoop(loop *lower.RowLoop, inputs *lower.Inputs) (output []byte, err error) {
	for rest := inputs.Buffers[loop.RowStep]; len(rest) > 0 && err == nil; {
		var row []query.Value
		row, rest = types.CutRow(nil, rest)
		if row, err = r.computeRow(loop.Compute, *inputs, row); err == nil {
			output, err = appendRow(output, row...)
		}
	}
	return output, err
}

// computeRow runs a row plan.
func (r *Runner) computeRow(plan *lower.Plan, inputs lower.Inputs, row []query.Value) (_ []query.Value, err error) {
	inputs.Row, inputs.Buffers = row, make([][]byte, len(plan.Steps))
	for index := range plan.Steps {
		if plan.Steps[index].Action != nil {
			_, err = r.RunAction(plan, index, &inputs)
		} else {
			inputs.Buffers[index], _, err = r.runStep(&plan.Steps[index], &inputs)
		}
		if err != nil {
			return nil, err
		}
	}
	values, _ := types.CutRow(nil, inputs.Buffers[len(plan.Steps)-1])
	return values[:len(values)-1], nil
}

// addOutput counts a row unless both former and current are nil.
func (w *rowWriter) addOutput(former, current, carried []query.Value) (err error) {
	if former == nil && current == nil {
		return nil
	}
	if w.rowCount++; w.HasOutput {
		w.output, err = appendRow(w.output, slices.Concat(w.fillRow(current), w.fillRow(former), carried)...)
	}
	return err
}

func (r *Runner) mergeRows(merge *lower.RowMerge, state *writeState) error {
	for rest := state.inputs.Buffers[merge.RowStep]; len(rest) > 0; {
		var row []query.Value
		row, rest = types.CutRow(nil, rest)
		input, _ := types.CutRow(nil, row[1].Bytes())
		w, rowid := &rowWriter{r, merge.Branches[input[0].Integer()], state}, row[0]
		switch {
		case w.Event == catalog.EventInsert:
			input = input[1:]
		case state.writtenRowids[rowid.Integer()]:
			return query.NewSQLError(sqlstate.CardinalityViolation, "MERGE command cannot affect row a second time").
				WithHint("Ensure that not more than one source row matches any one target row.")
		default:
			input[0] = rowid
		}
		former, current, err := w.writeRow(input)
		if former != nil {
			state.writtenRowids[rowid.Integer()] = true
		}
		if err = cmp.Or(err, w.addOutput(former, current, row[2:])); err != nil {
			return err
		}
	}
	return nil
}

// statementFiring identifies a statement trigger in one statement, which includes the actions of its foreign keys.
type statementFiring struct {
	trigger   *catalog.Trigger
	event     catalog.TriggerEvent
	callDepth int
}

// handleStatementTriggers fires a BEFORE trigger the first time, and moves an AFTER trigger to the end of the queue.
func (r *Runner) handleStatementTriggers(action *lower.StatementTriggers) error {
	for _, trigger := range action.Triggers {
		call, key := firing{trigger: trigger, table: action.Table, event: action.Event}, statementFiring{trigger, action.Event, r.callDepth}
		if index, isQueued := r.statementFirings[key]; isQueued && trigger.IsBefore {
			continue
		} else if isQueued {
			r.queue[index].isSkipped = true
		}
		isMet, err := r.meetsCondition(call)
		if isMet && trigger.IsBefore {
			_, err = r.fireTrigger(call, nil)
		}
		if err = cmp.Or(err, r.queueFiring(call)); err != nil {
			return err
		}
		if r.statementFirings == nil {
			r.statementFirings = map[statementFiring]int{}
		}
		last := len(r.queue) - 1
		r.statementFirings[key], r.queue[last].key, r.queue[last].isSkipped = last, key, trigger.IsBefore || !isMet
	}
	return nil
}
