package hrana

import (
	"strconv"

	"quorate/internal/platform/memory"
	"quorate/internal/protocol/jsontext"
	"quorate/internal/query"
)

var errResponseTooLarge = query.NewError(query.ClassLimit,
	"a response that another node relays is limited to %d bytes", maxBufferedResponseBytes)

// resultFormat is the encoding of the result of a step.
type resultFormat uint8

const (
	formatNone    resultFormat = iota // A sequence has no results.
	formatExecute                     // A whole StreamResult.
	formatBatch                       // An element of step_results.
	formatCursor                      // Lines of CursorEntry.
)

// output encodes the response. For each step that runs the calls are beginStep, writeColumns and
// writeRow if it has rows, and endStep.
type output struct {
	buffer []byte
	// sendChunk, if set, receives buffer whenever that is full.
	sendChunk func([]byte) error
	// sendError is the first error of sendChunk. No statement starts after it.
	sendError error
	format    resultFormat
	// reservedBytes is the share of memory.Requests of a response that cannot be streamed.
	reservedBytes int64

	// stepOffset is the index in buffer of the current step's result, or -1 once that was sent.
	stepOffset int
	hasColumns bool
	rowCount   int
}

func (o *output) writeText(text string) { o.buffer = append(o.buffer, text...) }

func (o *output) writeInteger(prefix string, integer int64) {
	o.buffer = strconv.AppendInt(append(o.buffer, prefix...), integer, 10)
}

// flushIfFull sends buffer if it holds chunkBytes after offset.
func (o *output) flushIfFull(offset int) error {
	if o.sendChunk == nil || len(o.buffer)-offset < chunkBytes {
		return o.sendError
	}
	if o.sendError == nil {
		o.sendError = o.sendChunk(o.buffer)
	}
	o.buffer, o.stepOffset = o.buffer[:0], -1
	return o.sendError
}

// flushBetweenResults leaves any error in sendError.
func (o *output) flushBetweenResults() { _ = o.flushIfFull(0) }

func (o *output) skipStep(skipped *step) {
	if o.format == formatBatch {
		o.buffer = append(jsontext.AppendSeparator(o.buffer, skipped.index), "null"...)
	}
}

func (o *output) beginStep(current *step) {
	o.flushBetweenResults()
	if o.format == formatBatch {
		o.buffer = jsontext.AppendSeparator(o.buffer, current.index)
	}
	o.stepOffset, o.hasColumns, o.rowCount = len(o.buffer), false, 0
}

// writeColumns starts the result of current.
func (o *output) writeColumns(current *step, columns []query.Column) {
	o.hasColumns = true
	switch o.format {
	case formatNone:
	case formatCursor:
		o.writeInteger(`{"type":"step_begin","step":`, int64(current.index))
		o.buffer = append(appendColumns(append(o.buffer, ','), columns), "}\n"...)
	case formatExecute: // The type of the StreamResult comes last, because a streamed result can still fail.
		o.writeText(`{"response":{"type":"execute","result":`)
		fallthrough
	case formatBatch:
		o.buffer = append(appendColumns(append(o.buffer, '{'), columns), `,"rows":[`...)
	}
}

func (o *output) writeRow(current *step, row []query.Value) error {
	if o.format == formatNone || current.omitsRows {
		return nil
	}
	// A small result is never split, so that an error can still replace it.
	if err := o.flushIfFull(o.stepOffset); err != nil {
		return err
	}
	if o.format == formatCursor {
		o.buffer = append(appendRow(append(o.buffer, `{"type":"row","row":`...), row), "}\n"...)
	} else {
		o.buffer = appendRow(jsontext.AppendSeparator(o.buffer, o.rowCount), row)
	}
	o.rowCount++
	return o.checkBufferLimit()
}

// checkBufferLimit fails once a response that cannot be streamed exceeds its limit or the node's memory.
func (o *output) checkBufferLimit() error {
	const copyCount = 4 // The buffer, its base64 encoding and the frame for the peer.
	missingBytes := int64(copyCount*len(o.buffer)) - o.reservedBytes
	switch {
	case o.sendChunk != nil:
	case len(o.buffer) > maxBufferedResponseBytes:
		return errResponseTooLarge
	case missingBytes < chunkBytes:
	case !memory.Requests.TryAcquire(missingBytes):
		return query.NewError(query.ClassOverloaded, "%v", memory.ErrExhausted)
	default:
		o.reservedBytes += missingBytes
	}
	return nil
}

// endStep completes the result of current. A failure replaces the result unless part of it was sent.
func (o *output) endStep(current *step, outcome query.Outcome) {
	if current.failure != nil && o.stepOffset >= 0 {
		o.buffer, o.hasColumns = o.buffer[:o.stepOffset], false
	} else if !o.hasColumns {
		o.writeColumns(current, nil)
	}
	switch {
	case o.format == formatNone:
	case o.format == formatCursor && current.failure != nil:
		o.writeInteger(`{"type":"step_error","step":`, int64(current.index))
		o.buffer = append(appendError(append(o.buffer, `,"error":`...), current.failure), "}\n"...)
	case o.format == formatCursor:
		o.writeCounts(`{"type":"step_end"`, outcome, "\n")
	case o.format == formatBatch && o.hasColumns:
		o.writeCounts("]", outcome, "")
	case o.format == formatBatch:
		o.writeText("null")
	case current.failure == nil:
		o.writeCounts("]", outcome, `},"type":"ok"}`)
	case o.hasColumns:
		o.writeCounts("]", outcome, `},"type":"error","error":`)
		o.buffer = append(appendError(o.buffer, current.failure), '}')
	default:
		o.writeStreamResult("", current.failure)
	}
}

// writeCounts ends an object with the counts of outcome.
func (o *output) writeCounts(prefix string, outcome query.Outcome, suffix string) {
	o.writeText(prefix)
	o.writeInteger(`,"affected_row_count":`, outcome.RowsAffected)
	if outcome.LastInsertID == 0 && outcome.RowsAffected == 0 {
		o.writeText(`,"last_insert_rowid":null}`)
	} else {
		o.writeInteger(`,"last_insert_rowid":"`, outcome.LastInsertID)
		o.writeText(`"}`)
	}
	o.writeText(suffix)
}

// beginStreamResult starts the successful result of a request. The caller closes two objects.
func (o *output) beginStreamResult(kind string) {
	o.buffer = jsontext.AppendValidString(append(o.buffer, `{"type":"ok","response":{"type":`...), kind)
}

// writeStreamResult writes the result of a request that has failed or that returns nothing.
func (o *output) writeStreamResult(kind string, failure *query.Error) {
	if failure != nil {
		o.buffer = append(appendError(append(o.buffer, `{"type":"error","error":`...), truncateMessage(failure)), '}')
		return
	}
	o.beginStreamResult(kind)
	o.writeText("}}")
}

func appendRow(buffer []byte, row []query.Value) []byte {
	buffer = append(buffer, '[')
	for index, value := range row {
		buffer = appendValue(jsontext.AppendSeparator(buffer, index), value)
	}
	return append(buffer, ']')
}

// appendColumns appends the field cols.
func appendColumns(buffer []byte, columns []query.Column) []byte {
	buffer = append(buffer, `"cols":[`...)
	for index, column := range columns {
		buffer = jsontext.AppendString(append(jsontext.AppendSeparator(buffer, index), `{"name":`...), column.Name)
		buffer = append(appendDeclaredType(append(buffer, `,"decltype":`...), column.DeclaredType), '}')
	}
	return append(buffer, ']')
}

// appendDeclaredType uses upper case, in which SQLite reports its standard types.
func appendDeclaredType(buffer []byte, declaredType string) []byte {
	if declaredType == "" {
		return append(buffer, "null"...)
	}
	upperCase := append(make([]byte, 0, 32), declaredType...)
	for index, character := range upperCase {
		if 'a' <= character && character <= 'z' {
			upperCase[index] -= 'a' - 'A'
		}
	}
	return jsontext.AppendString(buffer, string(upperCase))
}
