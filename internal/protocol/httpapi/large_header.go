package httpapi

import (
	"bufio"
	"bytes"
	"errors"

	"quorate/internal/query"
)

// readLargeHeader parses a header that exceeds the pooled input buffer, such as that of a client that
// sends a long SELECT in the URL. It collects the whole header first, because fasthttp parses again
// from the start after each read. The bytes count against Server.headerBudget until the request ends.
func (s *Server) readLargeHeader(r *roundTrip) error {
	var header []byte
	for !bytes.HasSuffix(header, []byte("\n\r\n")) && !bytes.HasSuffix(header, []byte("\n\n")) {
		line, err := r.input.reader.ReadSlice('\n')
		switch {
		case err != nil && !errors.Is(err, bufio.ErrBufferFull):
			return errMalformedHeader
		case len(header)+len(line) > maxHeaderBytes:
			return newFailure(kindHeaderTooLarge, "the URL and headers exceed %d bytes; send long SQL in a POST body", maxHeaderBytes)
		case !s.headerBudget.TryAcquire(int64(len(line))):
			return query.NewError(query.ClassOverloaded, "the long URLs and headers in flight would exceed %d bytes", maxLargeHeadersBytes)
		}
		r.largeHeaderBytes += len(line)
		header = append(header, line...)
	}
	if r.request.Request.Header.Read(bufio.NewReaderSize(bytes.NewReader(header), len(header))) != nil {
		return errMalformedHeader
	}
	return nil
}
