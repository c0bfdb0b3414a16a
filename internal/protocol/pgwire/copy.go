package pgwire

import (
	"encoding/binary"
	"errors"
	"slices"

	"quorate/internal/postgres/copyformat"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

const (
	// copyChunkBytes is the input of one statement of a COPY in an interactive transaction.
	copyChunkBytes = 1 << 20
	// maxAtomicCopyBytes is the input up to which a COPY outside a block is one request, which runs only once.
	maxAtomicCopyBytes = 48 << 20
)

// copyState belongs to one execution of COPY. COPY FROM runs as one statement for each chunk of whole rows.
type copyState struct {
	columnCount int
	chunk       []byte
	// load is set for a COPY whose rows are staged.
	load query.Load
	// earlierRowCount is the number of rows in the earlier chunks.
	earlierRowCount int64
	hasEarlierChunk bool
	// commitsChunks says that each chunk is a transaction, because quorate.batched applies.
	commitsChunks bool
}

// appendParameters appends the chunk, and 0 for the first chunk or else the number of its first row.
func (s *copyState) appendParameters(values []query.Value) []query.Value {
	rowNumber := int64(0)
	if s.hasEarlierChunk {
		rowNumber = s.earlierRowCount + 1
	}
	return append(values, query.NewBlob(s.chunk), query.NewInteger(rowNumber))
}

// describeCopy sets run.copy.
func (c *connection) describeCopy(run *execution) error {
	description, err := c.describeSQL(new(c.newPostgresStatement(run.SQL)))
	if err != nil {
		return run.locateError(err)
	}
	run.copy = &copyState{columnCount: len(description.Columns)}
	return nil
}

// appendCopyResponse appends CopyInResponse or CopyOutResponse.
func (run *execution) appendCopyResponse(buffer []byte, messageType byte) []byte {
	start, format := len(buffer), byte(0)
	if run.Postgres.Copy.Format == copyformat.Binary {
		format = 1
	}
	buffer = binary.BigEndian.AppendUint16(append(wire.BeginMessage(buffer, messageType), format), uint16(run.copy.columnCount))
	for range run.copy.columnCount {
		buffer = append(buffer, 0, format)
	}
	return wire.EndMessage(buffer, start)
}

// executeCopyFrom runs COPY FROM STDIN. It queues the last chunk like any statement.
func (c *connection) executeCopyFrom(run *execution) error {
	if err := c.runQueueInteractively(); err != nil {
		return err
	}
	isWholeTransaction := c.session.IsBetweenTransactions()
	if err := c.admitStatement(run); err != nil {
		return err
	}
	if err := c.describeCopy(run); err != nil {
		return err
	}
	run.copy.commitsChunks = isWholeTransaction && run.settings.IsBatched && c.session.GetKey() == ""
	c.output.buffer = run.appendCopyResponse(c.output.buffer, 'G')
	c.flushOutput()
	var input []byte
	chunkBytes := copyChunkBytes
	if isWholeTransaction && !run.copy.commitsChunks {
		chunkBytes = maxAtomicCopyBytes
	}
	for {
		data, isDone, err := c.readCopyData()
		if err != nil {
			return err
		}
		if isDone {
			run.copy.chunk = input
			return c.executeSQL(run)
		}
		if input = append(input, data...); len(input) < chunkBytes {
			continue
		}
		if input, err = c.sendCopyChunks(run, input); err != nil {
			return err
		}
		// A long row must not be searched again for each message.
		chunkBytes = max(copyChunkBytes, 2*len(input))
		c.reader.ReleaseMemory()
	}
}

// sendCopyChunks runs the whole rows of input, and returns the rest.
func (c *connection) sendCopyChunks(run *execution, input []byte) (rest []byte, _ error) {
	state, searchedBytes := run.copy, copyChunkBytes
	for rest = input; len(rest) >= copyChunkBytes; {
		length := run.Postgres.Copy.FindBoundary(rest[:min(searchedBytes, len(rest))], !state.hasEarlierChunk)
		switch {
		case length == 0 && searchedBytes < len(rest):
			searchedBytes *= 2
			continue
		case length > query.MaxValueBytes, length == 0 && len(rest) > query.MaxValueBytes:
			return nil, query.NewSQLError(sqlstate.ProgramLimitExceeded, "a row of the COPY data exceeds the limit of %d bytes", query.MaxValueBytes)
		case length == 0:
			return append(input[:0], rest...), nil
		}
		state.chunk, rest, searchedBytes = rest[:length], rest[length:], copyChunkBytes
		outcome, err := c.runForAdapter(run, nil)
		if err == nil && state.commitsChunks {
			err = c.session.Commit(c.ctx, "")
		}
		if query.GetClass(err) == query.ClassLimit && !state.commitsChunks {
			return nil, new(*query.ConvertError(err)).WithHint("With SET quorate.batched = on, a COPY outside a transaction commits in parts.")
		} else if err != nil {
			return nil, err
		}
		state.earlierRowCount, state.hasEarlierChunk = state.earlierRowCount+outcome.RowsAffected, true
	}
	return slices.Clone(rest), nil
}

// readCopyData returns the content of the next CopyData message, or isDone after CopyDone.
func (c *connection) readCopyData() (data []byte, isDone bool, _ error) {
	for {
		messageType, body, err := c.readMessage()
		switch {
		case errors.Is(err, wire.ErrMemoryExhausted):
			return nil, false, err
		case err != nil:
			if failure, found := errors.AsType[*sqlstate.Error](err); found {
				return nil, false, failure
			}
			return nil, false, sqlstate.NewFatal(sqlstate.ProtocolViolation, "the connection ended during COPY: %v", err)
		case c.ctx.Err() != nil:
			return nil, false, query.NewError(query.ClassCanceled, "canceling statement due to user request")
		case messageType == 'd':
			return body, false, nil
		case messageType == 'c':
			return nil, true, nil
		case messageType == 'f':
			fields := wire.NewFields(body)
			return nil, false, query.NewSQLError(sqlstate.QueryCanceled, "COPY from stdin failed: %s", fields.ReadString())
		case messageType != 'H' && messageType != 'S': // A driver sends these after any Execute.
			return nil, false, sqlstate.NewFatal(sqlstate.ProtocolViolation, "unexpected message type %q during COPY from stdin", messageType)
		}
	}
}
