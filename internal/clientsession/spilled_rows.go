package clientsession

import (
	"bufio"
	"encoding/binary"
	"io"
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
)

// spillReadBytes is the size of the buffer through which spilledRows reads its file.
const spillReadBytes = 32 << 10

// spilledRows is a queue of the results of appendBufferedRow in a temporary file. The zero value is empty.
type spilledRows struct {
	file   *sqlite.TemporaryFile // It is nil while the queue is empty.
	reader *bufio.Reader
	// readOffset is the end of the bytes that reader has received, and writeOffset that of the last row.
	readOffset, writeOffset int64
	// row holds the result of takeRow.
	row []byte
}

func (s *spilledRows) isEmpty() bool { return s.file == nil }

// appendRows adds all of rows or none, and reports which. After an I/O error, takeRow may fail.
func (s *spilledRows) appendRows(rows []byte, directory string) bool {
	if directory == "" {
		return false
	}
	if s.isEmpty() {
		s.file, s.reader = sqlite.NewOptionalTemporaryFile(directory), bufio.NewReaderSize(s, spillReadBytes)
	}
	_, err := s.file.WriteAt(rows, s.writeOffset)
	if err == nil {
		s.writeOffset += int64(len(rows))
	} else if s.writeOffset == 0 {
		s.discardRows()
	}
	return err == nil
}

// Read implements io.Reader for s.reader.
func (s *spilledRows) Read(destination []byte) (int, error) {
	count, err := s.file.ReadAt(destination[:min(int64(len(destination)), s.writeOffset-s.readOffset)], s.readOffset)
	s.readOffset += int64(count)
	return count, err
}

// takeRow removes the first row, and returns it without its header.
func (s *spilledRows) takeRow() ([]byte, error) {
	var header [rowHeaderBytes]byte
	_, err := io.ReadFull(s.reader, header[:])
	if err == nil {
		length := int(binary.BigEndian.Uint32(header[:]))
		s.row = slices.Grow(s.row[:0], length)[:length]
		_, err = io.ReadFull(s.reader, s.row)
	}
	if err != nil {
		return nil, query.NewError(query.ClassOverloaded, "could not read the rows of a portal from a temporary file: %v", err)
	}
	row := s.row
	if s.readOffset == s.writeOffset && s.reader.Buffered() == 0 {
		s.discardRows()
	}
	return row, nil
}

func (s *spilledRows) discardRows() {
	if !s.isEmpty() {
		s.file.Reset()
	}
	*s = spilledRows{}
}
