package shell

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sort"

	"quorate/client"
)

// streamBufferBytes is the size of one write to the import.
const streamBufferBytes = 256 << 10

// rowStream passes rows to a running import.
type rowStream struct {
	writer       *io.PipeWriter
	buffer       []byte
	positionUnit string
	rowCount     int64
	// offsets has an element for each row whose position does not follow that of the row before.
	offsets []positionOffset
	// The next two fields are valid once done is closed.
	done             chan struct{}
	insertedRowCount int64
	err              error
}

// positionOffset is the difference between the positions and the numbers of the rows from firstRowNumber on.
type positionOffset struct{ firstRowNumber, offset int64 }

func startRowStream(ctx context.Context, database Database, request client.Import, positionUnit string) *rowStream {
	reader, writer := io.Pipe()
	s := &rowStream{writer: writer, positionUnit: positionUnit, done: make(chan struct{})}
	request.Rows = reader
	go func() {
		defer close(s.done)
		defer reader.Close()
		s.insertedRowCount, s.err = database.Import(ctx, request)
	}()
	return s
}

func (s *rowStream) addRow(row []any, position int) (err error) {
	s.rowCount++
	if offset := int64(position) - s.rowCount; len(s.offsets) == 0 || s.offsets[len(s.offsets)-1].offset != offset {
		s.offsets = append(s.offsets, positionOffset{s.rowCount, offset})
	}
	if s.buffer, err = client.AppendImportRow(s.buffer, row); err != nil {
		return fmt.Errorf("%s %d: %w", s.positionUnit, position, err)
	}
	if len(s.buffer) < streamBufferBytes {
		return nil
	}
	return s.flush()
}

func (s *rowStream) flush() error {
	_, err := s.writer.Write(s.buffer)
	if s.buffer = s.buffer[:0]; err != nil {
		return s.waitForResult()
	}
	return nil
}

func (s *rowStream) waitForResult() error {
	<-s.done
	failure, found := errors.AsType[*client.Error](s.err)
	if !found || failure.RowNumber == 0 {
		return explainOutcome(s.err)
	}
	index := sort.Search(len(s.offsets), func(index int) bool { return s.offsets[index].firstRowNumber > failure.RowNumber })
	return fmt.Errorf("%s %d: %w", s.positionUnit, failure.RowNumber+s.offsets[index-1].offset, s.err)
}

// commit ends the rows, and returns how many the table has accepted.
func (s *rowStream) commit() (int64, error) {
	if err := s.flush(); err != nil {
		return 0, err
	}
	s.writer.Close()
	err := s.waitForResult()
	return s.insertedRowCount, err
}

// abort makes the import fail, unless it has been committed.
func (s *rowStream) abort() {
	s.writer.CloseWithError(errors.New("the import was abandoned"))
	<-s.done
}
