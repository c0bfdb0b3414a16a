package vector

import (
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// BoundKind says what a FrameBound is relative to.
type BoundKind uint8

// The kinds of bounds.
const (
	PartitionBound BoundKind = iota
	PeerBound
	RowBound
)

// FrameBound is the first or the last row of a frame.
type FrameBound struct {
	Kind BoundKind
	// Offset is the distance of a RowBound from the current row.
	Offset int
}

// WindowCall computes Result for each row.
type WindowCall struct {
	Function      *builtin.Function
	Arguments     []*Column
	ArgumentTypes []*types.Type
	// Condition is nil, or selects the rows of an aggregate.
	Condition  *Column
	Start, End FrameBound
	// Count is the constant argument of lag, lead, nth_value or ntile. That of the last two is positive.
	Count  int
	Result *Column
}

// Window adds the results of Calls. The rows with one value of PartitionKeys leave in the order of OrderKeys.
type Window struct {
	Input         Operator
	PartitionKeys []*Column
	OrderKeys     []SortKey
	Calls         []WindowCall
}

// partitionLengthField has the length of the part of the sort key that encodes PartitionKeys.
const partitionLengthField = sortKeyField + 1

func (n *Window) hasColumn(column *Column) bool {
	return slices.ContainsFunc(n.Calls, func(c WindowCall) bool { return c.Result == column }) || n.Input.hasColumn(column)
}

func (n *Window) run(x *Execution, r request, consume consumer) {
	input := r.restrictTo(n.Input, n.PartitionKeys)
	passed := input.columns
	var arguments []*Column
	for _, c := range n.Calls {
		if arguments = addColumns(arguments, c.Arguments...); c.Condition != nil {
			arguments = addColumns(arguments, c.Condition)
		}
	}
	var keys []SortKey
	for _, key := range n.PartitionKeys {
		keys = append(keys, SortKey{Column: key})
	}
	keys = append(keys, n.OrderKeys...)
	input.columns = addColumns(addColumns(passed, arguments...), listKeyColumns(keys)...)
	// The arguments are stored as values, which an accumulator may retain.
	rows := x.newSpool(slices.Concat(make([]*Column, partitionLengthField+1+len(arguments)), passed), 0)
	n.Input.run(x, input, func(b *batch) {
		a, lengths, partitionVectors := b.arena, b.newWords(b.rowCount, classInteger), b.getColumns(n.PartitionKeys)
		for row := range lengths.words {
			a.scratch = appendSortKey(a.scratch[:0], keys[:len(n.PartitionKeys)], partitionVectors, row)
			lengths.words[row] = int64(len(a.scratch))
		}
		vectors := []*vector{b.encodeSortKeys(keys), lengths}
		for _, v := range b.getColumns(arguments) {
			if v.isDecimal {
				v = v.convertToValues(a)
			}
			vectors = append(vectors, v)
		}
		rows.writeRows(b, append(vectors, b.getColumns(passed)...), b.hashKeys(n.PartitionKeys))
	})
	rows.finish()
	x.runTasks(partitionCount, func(w *worker, partition int) {
		if rows.rowCounts[partition] > 0 {
			sortWindowRows(w, rows, partition, func(sorted *windowRows) {
				sorted.arguments = arguments
				n.emitResults(sorted, consume)
			})
		}
	})
	rows.release()
}

func (n *Window) emitResults(sorted *windowRows, consume consumer) {
	w, functions := sorted.worker, make([]func(*windowPosition) query.Value, len(n.Calls))
	for index := range n.Calls {
		functions[index] = sorted.newWindowFunction(&n.Calls[index])
	}
	var position windowPosition
	for position.row < len(sorted.boundaries) {
		sorted.findSegment(position.row).emitRows(w, func(b *batch, _ int) {
			results := w.vectorLists.allocate(len(functions))
			for index := range results {
				results[index] = w.newValues(b.rowCount)
			}
			for row := range b.rowCount {
				sorted.describeRow(&position)
				for index, compute := range functions {
					results[index].values[row] = w.copyValue(compute(&position))
				}
				position.row++
			}
			for index, c := range n.Calls {
				b.columns[c.Result.id] = results[index].convertToWords(w.arena, c.Result.class)
			}
			consume(b)
		})
	}
}

// windowPosition describes the current row. The ends are exclusive.
type windowPosition struct {
	row, partitionStart, partitionEnd, peerStart, peerEnd int
	// peerGroupCount counts the groups of peers in the partition up to that of row.
	peerGroupCount int
}

func (p *windowPosition) getFrame(c *WindowCall) (start, end int) {
	start = [...]int{p.partitionStart, p.peerStart, p.row + c.Start.Offset}[c.Start.Kind]
	end = [...]int{p.partitionEnd, p.peerEnd, p.row + c.End.Offset + 1}[c.End.Kind]
	start = min(max(start, p.partitionStart), p.partitionEnd)
	return start, min(max(end, start), p.partitionEnd)
}

// describeRow follows each increment of p.row.
func (r *windowRows) describeRow(p *windowPosition) {
	if r.boundaries[p.row] == startsPartition {
		p.partitionStart, p.partitionEnd, p.peerGroupCount = p.row, r.findEnd(p.row, startsPartition), 0
	}
	if r.boundaries[p.row] >= startsPeers {
		p.peerStart, p.peerEnd, p.peerGroupCount = p.row, r.findEnd(p.row, startsPeers), p.peerGroupCount+1
	}
}

func newCount(count int) query.Value { return query.NewInteger(int64(count)) }

// newWindowFunction returns a function that must be called for all rows in order.
func (r *windowRows) newWindowFunction(c *WindowCall) func(p *windowPosition) query.Value {
	switch name := c.Function.Native; name {
	case "row_number":
		return func(p *windowPosition) query.Value { return newCount(p.row - p.partitionStart + 1) }
	case "rank":
		return func(p *windowPosition) query.Value { return newCount(p.peerStart - p.partitionStart + 1) }
	case "dense_rank":
		return func(p *windowPosition) query.Value { return newCount(p.peerGroupCount) }
	case "percent_rank":
		return func(p *windowPosition) query.Value {
			return query.NewReal(float64(p.peerStart-p.partitionStart) / float64(max(p.partitionEnd-p.partitionStart-1, 1)))
		}
	case "cume_dist":
		return func(p *windowPosition) query.Value {
			return query.NewReal(float64(p.peerEnd-p.partitionStart) / float64(p.partitionEnd-p.partitionStart))
		}
	case "ntile":
		return func(p *windowPosition) query.Value {
			index, size, largerCount := p.row-p.partitionStart, (p.partitionEnd-p.partitionStart)/c.Count, (p.partitionEnd-p.partitionStart)%c.Count
			if index < largerCount*(size+1) {
				return newCount(index/(size+1) + 1)
			}
			return newCount((index-largerCount)/size + 1)
		}
	case "lag", "lead":
		offset := c.Count
		if name == "lag" {
			offset = -offset
		}
		return func(p *windowPosition) (value query.Value) {
			if row := p.row + offset; row >= p.partitionStart && row < p.partitionEnd {
				value = r.getArgument(row, c.Arguments[0])
			} else if len(c.Arguments) > 2 {
				value = r.getArgument(p.row, c.Arguments[2])
			}
			return value
		}
	case "first_value", "nth_value", "last_value":
		return func(p *windowPosition) (value query.Value) {
			start, end := p.getFrame(c)
			row := start + max(c.Count, 1) - 1
			if name == "last_value" {
				row = end - 1
			}
			if row >= start && row < end {
				value = r.getArgument(row, c.Arguments[0])
			}
			return value
		}
	}
	return (&movingAggregate{rows: r, call: c, arguments: make([]query.Value, len(c.Arguments))}).compute
}

// movingAggregate holds the aggregate of the rows from start to end, which only advance.
type movingAggregate struct {
	rows       *windowRows
	call       *WindowCall
	start, end int
	// accumulator is nil if it has had no row.
	accumulator builtin.Accumulator
	rowCount    int
	arguments   []query.Value
	result      query.Value
	content     []byte
}

// loadArguments reports whether the aggregate counts row.
func (m *movingAggregate) loadArguments(row int) bool {
	if row%targetRowCount == 0 {
		m.rows.worker.checkProgress()
	}
	if m.call.Condition != nil && m.rows.getArgument(row, m.call.Condition).Integer() == 0 {
		return false
	}
	for index, column := range m.call.Arguments {
		m.arguments[index] = m.rows.getArgument(row, column)
	}
	return m.call.Function.CountsRow(m.arguments)
}

func (m *movingAggregate) compute(p *windowPosition) query.Value {
	start, end := p.getFrame(m.call)
	if p.row > 0 && start == m.start && end == m.end {
		return m.result
	}
	call := &m.rows.worker.call
	call.Types = append(call.Types[:0], m.call.ArgumentTypes...)
	remover, canRemove := m.accumulator.(builtin.RowRemover)
	if start >= m.end || start > m.start && !canRemove {
		m.start, m.end, m.accumulator, m.rowCount = start, start, nil, 0
	}
	for ; m.start < start; m.start++ {
		if m.loadArguments(m.start) {
			requireSuccess(remover.RemoveRow(call, m.arguments))
			m.rowCount--
		}
	}
	for ; m.end < end; m.end++ {
		if m.loadArguments(m.end) {
			if m.rowCount++; m.rowCount == 1 {
				m.accumulator = m.call.Function.NewFrameAccumulator()
			}
			requireSuccess(m.accumulator.AddRow(call, m.arguments))
		}
	}
	var err error
	if m.result = (query.Value{}); m.rowCount > 0 {
		m.result, err = m.accumulator.GetResult(call)
		m.content = append(m.content[:0], m.result.Bytes()...) // The next function reuses the buffer of call.
		m.result = replaceContent(m.result, m.content)
	} else if m.call.Function.Native == "count" {
		m.result = newCount(0)
	}
	requireSuccess(err)
	return m.result
}
