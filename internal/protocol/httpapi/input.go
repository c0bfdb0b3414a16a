package httpapi

import (
	"bufio"
	"bytes"
	"io"
	"sync"
)

// idleBufferBytes is the size up to which a request takes one system call to read.
const idleBufferBytes = 1536

var readerPool = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, unbudgetedBytes) }}

// input buffers the bytes from a client. The parser needs a buffer of unbudgetedBytes, which a
// connection borrows only while it has unparsed input.
type input struct {
	source     io.Reader
	reader     *bufio.Reader // nil unless borrowed.
	pending    []byte        // The part of idleBuffer that reader has not consumed.
	isInHeader bool          // Set while reader holds nothing but the header that is being parsed.
	idleBuffer [idleBufferBytes]byte
}

// waitForRequest reports whether a request has begun to arrive. If so, i.reader is set.
func (i *input) waitForRequest() bool {
	if i.releaseEmptyReader(); i.reader != nil {
		return true
	}
	count, _ := i.source.Read(i.idleBuffer[:]) // An error that accompanies data recurs in the next call.
	if count == 0 {
		return false
	}
	i.pending, i.reader = i.idleBuffer[:count], readerPool.Get().(*bufio.Reader)
	i.reader.Reset(i)
	return true
}

// Read implements io.Reader for i.reader.
func (i *input) Read(buffer []byte) (int, error) {
	if len(i.pending) == 0 {
		if i.isInHeader && i.hasEmptyLine() { // The parser waits for CRLF CRLF, which will not arrive.
			return 0, errMalformedHeader
		}
		return i.source.Read(buffer)
	}
	count := copy(buffer, i.pending)
	i.pending = i.pending[count:]
	return count, nil
}

// hasEmptyLine reports whether an empty line follows the request line in i.reader.
func (i *input) hasEmptyLine() bool {
	header, _ := i.reader.Peek(i.reader.Buffered()) // Buffered bytes need no read.
	header = bytes.TrimLeft(header, "\r\n")
	return bytes.Contains(header, []byte("\n\n")) || bytes.Contains(header, []byte("\n\r\n"))
}

func (i *input) releaseEmptyReader() {
	if i.reader != nil && i.reader.Buffered() == 0 && len(i.pending) == 0 {
		i.reader.Reset(nil)
		readerPool.Put(i.reader)
		i.reader = nil
	}
}
