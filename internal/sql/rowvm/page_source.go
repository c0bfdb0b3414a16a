package rowvm

import (
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/sqlite"
)

// maxFreeBufferCount bounds the buffers that an idle Interpreter keeps.
const maxFreeBufferCount = 16

type pageBuffer struct {
	content fileformat.Page
	number  uint32
}

// pageSource copies the pages of one version for the cursors of an Interpreter.
type pageSource struct {
	conn    *sqlite.Conn
	version fileformat.Reader
	// file reads through the pageSource. It is nil until the first read.
	file *fileformat.File
	// freeBuffers is a stack, so that the same few stay in the processor's cache.
	freeBuffers []*pageBuffer
}

// ReadPage implements fileformat.Reader.
func (s *pageSource) ReadPage(number uint32, destination []byte) error {
	s.conn.RecordPageRead(number)
	return s.version.ReadPage(number, destination)
}

// acquirePage returns a page of a b-tree. The buffer is nil after an error, and otherwise needs releasePage.
func (s *pageSource) acquirePage(number uint32) (buffer *pageBuffer, parsed fileformat.TreePage, err error) {
	if s.file == nil {
		if s.file, err = fileformat.Open(s); err != nil {
			s.file = nil
			return nil, parsed, err
		}
	}
	if last := len(s.freeBuffers) - 1; last >= 0 {
		buffer, s.freeBuffers = s.freeBuffers[last], s.freeBuffers[:last]
	} else {
		buffer = new(pageBuffer)
	}
	if buffer.number, err = number, s.ReadPage(number, buffer.content[:]); err == nil {
		parsed, err = s.file.ParseTreePage(&buffer.content)
	}
	if err != nil {
		return nil, parsed, err
	}
	return buffer, parsed, nil
}

// releasePage accepts nil.
func (s *pageSource) releasePage(buffer *pageBuffer) {
	if buffer != nil && len(s.freeBuffers) < maxFreeBufferCount {
		s.freeBuffers = append(s.freeBuffers, buffer)
	}
}
