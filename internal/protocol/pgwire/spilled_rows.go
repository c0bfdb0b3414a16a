package pgwire

import (
	"bufio"
	"encoding/binary"
	"io"

	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
)

// spillReadBytes is the size of the buffer through which spilledRows reads its file.
const spillReadBytes = 32 << 10

// spilledRows is a queue of DataRow messages in a temporary file. The zero value is empty.
type spilledRows struct {
	file   *sqlite.TemporaryFile // It is nil while the queue is empty.
	reader *bufio.Reader
	// readOffset is the end of the bytes that reader has received, and writeOffset that of the last message.
	readOffset, writeOffset int64
}

func (s *spilledRows) isEmpty() bool { return s.file == nil }

// appendRows adds all of messages or none, and reports which. It refuses once the file has maxReadAheadBytes.
// After an I/O error, takeRow may fail.
func (s *spilledRows) appendRows(messages []byte, directory string) bool {
	if directory == "" || s.writeOffset >= maxReadAheadBytes {
		return false
	}
	if s.isEmpty() {
		s.file, s.reader = sqlite.NewOptionalTemporaryFile(directory), bufio.NewReaderSize(s, spillReadBytes)
	}
	_, err := s.file.WriteAt(messages, s.writeOffset)
	if err == nil {
		s.writeOffset += int64(len(messages))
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

// takeRow moves the first message to the end of buffer. After an error it returns buffer unchanged.
func (s *spilledRows) takeRow(buffer []byte) ([]byte, error) {
	const headerBytes = 5
	start := len(buffer)
	header, err := s.reader.Peek(headerBytes)
	if err == nil {
		buffer = append(buffer, make([]byte, 1+binary.BigEndian.Uint32(header[1:]))...)
		_, err = io.ReadFull(s.reader, buffer[start:])
	}
	if err != nil {
		return buffer[:start], query.NewError(query.ClassOverloaded, "could not read the rows of a portal from a temporary file: %v", err)
	}
	if s.readOffset == s.writeOffset && s.reader.Buffered() == 0 {
		s.discardRows()
	}
	return buffer, nil
}

func (s *spilledRows) discardRows() {
	if !s.isEmpty() {
		s.file.Reset()
	}
	*s = spilledRows{}
}
