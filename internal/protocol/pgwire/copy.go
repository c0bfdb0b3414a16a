package pgwire

import (
	"encoding/binary"
	"errors"
	"slices"

	"quorate/internal/bulkload"
	"quorate/internal/postgres/copyformat"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

const copyChunkBytes = bulkload.ChunkBytes

// copyState belongs to one execution of COPY.
type copyState struct {
	columnCount int
	// chunk and load are the input of the next statement of a COPY FROM.
	chunk []byte
	load  query.Load
	// earlierRowCount is the number of rows before chunk.
	earlierRowCount int64
	hasEarlierChunk bool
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
	c.output.buffer = run.appendCopyResponse(c.output.buffer, 'G')
	c.flushOutput()
	input := &copyInput{connection: c, options: run.Postgres.Copy}
	if isWholeTransaction && run.settings.IsBatched && c.session.GetKey() == "" {
		return c.copyInBatches(run, input)
	}
	if err := input.fillBuffer(bulkload.MaxDirectBytes); err != nil {
		return err
	}
	if !input.isDone {
		return c.copyThroughUpload(run, input)
	}
	run.copy.chunk = input.buffer
	return c.executeSQL(run)
}

// copyInBatches commits each chunk.
func (c *connection) copyInBatches(run *execution, input *copyInput) error {
	for state := run.copy; ; state.hasEarlierChunk = true {
		chunk, isLast, err := input.readChunk()
		if state.chunk = chunk.Data; err != nil {
			return err
		} else if isLast {
			return c.executeSQL(run)
		}
		outcome, err := c.runForAdapter(run, nil)
		if err == nil {
			err = c.session.Commit(c.ctx, "")
		}
		if err != nil {
			return err
		}
		state.earlierRowCount += outcome.RowsAffected
	}
}

// copyInput divides the data of a COPY FROM into chunks of whole rows.
type copyInput struct {
	connection *connection
	options    *copyformat.Options
	buffer     []byte
	// isDone says that CopyDone follows buffer.
	isDone, hasEarlierChunk bool
}

// fillBuffer reads until the buffer has sizeBytes or the data ends.
func (i *copyInput) fillBuffer(sizeBytes int) error {
	defer i.connection.reader.ReleaseMemory()
	for len(i.buffer) < sizeBytes && !i.isDone {
		data, isDone, err := i.connection.readCopyData()
		if err != nil {
			return err
		}
		if i.hasEarlierChunk && len(i.buffer)+len(data) > cap(i.buffer) {
			i.buffer = slices.Grow(i.buffer, max(sizeBytes+sizeBytes/8-len(i.buffer), len(data)))
		}
		i.buffer, i.isDone = append(i.buffer, data...), isDone
	}
	return nil
}

// readChunk returns a chunk that the caller may retain.
func (i *copyInput) readChunk() (chunk bulkload.Chunk, isLast bool, _ error) {
	chunk.IsFirst = !i.hasEarlierChunk
	for searchedBytes := copyChunkBytes; ; searchedBytes *= 2 {
		if err := i.fillBuffer(searchedBytes); err != nil {
			return chunk, false, err
		}
		length := len(i.buffer)
		if isLast = i.isDone && length <= searchedBytes; !isLast {
			length = i.options.FindBoundary(i.buffer[:searchedBytes], chunk.IsFirst)
		}
		if length >= query.MaxValueBytes || length == 0 && searchedBytes >= query.MaxValueBytes {
			return chunk, false, query.NewSQLError(sqlstate.ProgramLimitExceeded, "a row of the COPY data exceeds the limit of %d bytes", query.MaxValueBytes)
		}
		if length > 0 || isLast {
			chunk.Data, i.buffer, i.hasEarlierChunk = i.buffer[:length:length], i.buffer[length:], true
			return chunk, isLast, nil
		}
	}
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
