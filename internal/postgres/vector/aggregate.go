package vector

import (
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/types"
)

// AggregateKind says how an AggregateCall combines rows.
type AggregateKind uint8

// The kinds. All but General can combine partial results, so workers aggregate their own rows first.
const (
	// Count counts the rows, or those whose argument is not NULL.
	Count AggregateKind = iota
	// Sum adds values of type numeric, or integers whose sum is a bigint.
	Sum
	Minimum
	Maximum
	// General passes the rows of each group to an accumulator of package builtin, in the order of the input.
	General
)

// AggregateCall computes Result for each group.
type AggregateCall struct {
	Kind AggregateKind
	// Function and ArgumentTypes belong to General.
	Function      *builtin.Function
	ArgumentTypes []*types.Type
	Arguments     []Expression
	// Conditions select the rows.
	Conditions []Expression
	Result     *Column
}

// Aggregate produces a row with Keys and the results of Calls for each distinct value of Keys. Without Keys it always produces one.
type Aggregate struct {
	Input Operator
	Keys  []*Column
	Calls []AggregateCall
}

// groupOverheadBytes is about the memory of a group beyond that of its row in a spool.
const groupOverheadBytes = 48

func (a *Aggregate) hasColumn(column *Column) bool {
	return slices.Contains(a.Keys, column) || slices.ContainsFunc(a.Calls, func(c AggregateCall) bool { return c.Result == column })
}

func (a *Aggregate) run(x *Execution, r request, consume consumer) {
	calls := slices.DeleteFunc(slices.Clone(a.Calls), func(c AggregateCall) bool { return !slices.Contains(r.columns, c.Result) })
	input := request{columns: a.Keys, filters: r.restrictTo(a.Input, a.Keys).filters}
	for _, c := range calls {
		input.columns = ListColumns(ListColumns(input.columns, c.Arguments...), c.Conditions...)
	}
	var rows *spool
	overheadBytes := groupOverheadBytes
	if slices.ContainsFunc(calls, func(c AggregateCall) bool { return c.Kind == General }) {
		rows, overheadBytes = x.spoolInput(a.Input, input, a.Keys), overheadBytes+generalGroupBytes*len(calls)
	} else {
		rows, calls = a.aggregatePartially(x, input, calls), listCombiningCalls(calls)
	}
	if rows.rowCount == 0 && len(a.Keys) == 0 {
		x.runTasks(1, func(w *worker, _ int) {
			g := newGrouping(&x.memory, nil, calls)
			g.findGroups(w.newBatch(1, nil))
			g.resize()
			g.emitGroups(w, consume)
		})
	}
	groupings := make([]*grouping, len(x.workers))
	rows.forEachPartition(overheadBytes, func(w *worker, part *spool, partition int) {
		if groupings[w.index] == nil {
			groupings[w.index] = newGrouping(&x.memory, a.Keys, calls)
		}
		g := groupings[w.index]
		part.scanBatches(w, part.runs, partition, g.addRows)
		g.emitGroups(w, consume)
		g.removeGroups()
	})
	for _, g := range groupings {
		if g != nil {
			g.free()
		}
	}
}

// listCombiningCalls returns the calls that turn partial results of calls into final ones.
func listCombiningCalls(calls []AggregateCall) (combining []AggregateCall) {
	for _, c := range calls {
		combined := AggregateCall{Kind: c.Kind, Arguments: []Expression{c.Result}, Result: c.Result}
		if c.Kind == Count {
			combined.Kind = sumOfCounts
		}
		combining = append(combining, combined)
	}
	return combining
}

// aggregatePartially returns rows with partial results. A worker writes its groups when they outgrow the processor's cache.
func (a *Aggregate) aggregatePartially(x *Execution, input request, calls []AggregateCall) *spool {
	const minGroupLimit, maxGroupLimit, smallFlushesPerRetry = 4 << 10, 128 << 10, 256
	columns := slices.Clip(a.Keys)
	for _, c := range calls {
		columns = append(columns, c.Result)
	}
	type localState struct {
		*grouping
		// smallFlushCount is the number of further flushes at minGroupLimit, which follow one that has combined few rows.
		rowCount, smallFlushCount int
	}
	rows, states := x.newSpool(columns, 0), make([]*localState, len(x.workers))
	flush := func(w *worker, state *localState) {
		state.emitGroups(w, func(b *batch) { rows.writeRows(b, b.getColumns(columns), b.hashKeys(a.Keys)) })
		state.removeGroups()
	}
	a.Input.run(x, input, func(b *batch) {
		if states[b.index] == nil {
			states[b.index] = &localState{grouping: newGrouping(&x.memory, a.Keys, calls)}
		}
		state := states[b.index]
		state.addRows(b)
		state.rowCount += b.rowCount
		groupCount := state.countGroups()
		if groupCount < minGroupLimit && state.held.byteCount < x.partitionBytes ||
			groupCount < maxGroupLimit && state.smallFlushCount == 0 && state.held.byteCount < x.partitionBytes/2 {
			return
		}
		flush(b.worker, state)
		if state.smallFlushCount > 0 {
			state.smallFlushCount--
		} else if state.rowCount < 8*groupCount {
			state.free()
			state.grouping, state.smallFlushCount = newGrouping(&x.memory, a.Keys, calls), smallFlushesPerRetry
		}
		state.rowCount = 0
	})
	states = slices.DeleteFunc(states, func(state *localState) bool { return state == nil })
	x.runTasks(len(states), func(w *worker, index int) {
		flush(w, states[index])
		states[index].free()
	})
	rows.finish()
	return rows
}

// grouping holds the groups of one worker with their accumulators.
type grouping struct {
	*groupTable
	calls        []AggregateCall
	accumulators []accumulator
	held         reservation
}

func newGrouping(m *account, keys []*Column, calls []AggregateCall) *grouping {
	g := &grouping{groupTable: newGroupTable(m, keys), calls: calls}
	for index := range calls {
		g.accumulators = append(g.accumulators, newAccumulator(m, &calls[index]))
	}
	return g
}

func (g *grouping) removeGroups() {
	g.groupTable.removeGroups()
	for _, state := range g.accumulators {
		state.removeGroups()
	}
}

// free follows the last use of g.
func (g *grouping) free() {
	g.groupTable.free()
	for _, state := range g.accumulators {
		state.free()
	}
	g.held.resize(g.memory, 0)
}

// resize gives the accumulators the groups of the table.
func (g *grouping) resize() {
	byteCount := g.measureBytes()
	for _, state := range g.accumulators {
		byteCount += state.resize(g.countGroups())
	}
	g.held.resize(g.memory, byteCount)
}

func (g *grouping) addRows(b *batch) {
	groups := g.findGroups(b)
	g.resize()
	for index, state := range g.accumulators {
		c := &g.calls[index]
		if selected := b.filterRows(c.Conditions); selected != nil {
			arguments := b.vectorLists.allocate(len(c.Arguments))
			for position, argument := range c.Arguments {
				arguments[position] = argument.evaluate(selected)
			}
			state.addRows(b.worker, gatherElements(&b.rows, groups, selected.findOriginRows(b)), arguments)
		}
	}
}

func (g *grouping) emitGroups(w *worker, consume consumer) {
	for start, mark := 0, w.getMark(); start < g.countGroups(); start += targetRowCount {
		end := min(start+targetRowCount, g.countGroups())
		b := w.newBatch(end-start, nil)
		for index, key := range g.keys {
			b.columns[key.id] = g.values[index].slice(w.arena, start, end)
		}
		for index, state := range g.accumulators {
			b.columns[g.calls[index].Result.id] = state.getResults(w, start, end)
		}
		consume(b)
		w.release(mark)
		w.checkProgress()
	}
}

// slice returns the rows of v from start to end.
func (v *vector) slice(a *arena, start, end int) *vector {
	if v.values != nil {
		return a.newVector(vector{values: v.values[start:end]})
	}
	part := a.newVector(vector{words: v.words[start:end], isDecimal: v.isDecimal})
	if v.nulls != nil {
		part.nulls = v.nulls[start:end]
	}
	return part
}
