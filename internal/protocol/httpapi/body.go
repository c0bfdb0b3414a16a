package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/valyala/fasthttp"

	"quorate/internal/platform/memory"
	"quorate/internal/query"
)

// chunkedLength is fasthttp's content length of a chunked body.
const chunkedLength = -1

// minGrowthBytes is how much of a Content-Length is allocated before the bytes arrive.
const minGrowthBytes = 128 << 10

// bodyReader reads a request body. fasthttp's stream reports io.EOF for a body that ends before its
// Content-Length, which would let "DELETE FROM t" run without its WHERE clause.
type bodyReader struct {
	connection     *connection
	buffered       []byte // The rest of the body if stream is nil.
	stream         io.Reader
	remainingBytes int // Negative for a chunked body.
}

// openBody refuses a Content-Length above maxBytes. A handler may call it only once.
func openBody(request *fasthttp.RequestCtx, maxBytes int) (bodyReader, error) {
	r, length := getRoundTrip(request), request.Request.Header.ContentLength()
	if length > maxBytes {
		return bodyReader{}, newBodyLimitError(maxBytes)
	}
	if !r.hasStreamedBody() {
		return bodyReader{connection: r.connection, buffered: request.PostBody(), remainingBytes: len(request.PostBody())}, nil
	}
	err := r.acceptBody()
	return bodyReader{connection: r.connection, stream: request.RequestBodyStream(), remainingBytes: length}, err
}

func newBodyLimitError(maxBytes int) error {
	return query.NewError(query.ClassLimit, "the request body exceeds %d bytes", maxBytes)
}

func newIncompleteBodyError(cause error) error {
	return query.NewError(query.ClassInvalid, "the request body is incomplete: %v", cause)
}

func (r *bodyReader) Read(buffer []byte) (count int, err error) {
	switch {
	case r.remainingBytes == 0:
		return 0, io.EOF
	case r.stream != nil:
		count, err = r.stream.Read(buffer)
	default:
		count = copy(buffer, r.buffered)
		r.buffered = r.buffered[count:]
	}
	if r.remainingBytes -= count; r.remainingBytes == 0 {
		err = io.EOF
	}
	if err != nil {
		if r.remainingBytes > 0 || !errors.Is(err, io.EOF) {
			return count, newIncompleteBodyError(err)
		}
		r.connection.hasUnreadInput.Store(false)
	}
	if recheckRole := r.connection.recheckRole; recheckRole != nil {
		if err := recheckRole(); err != nil {
			return 0, err
		}
	}
	return count, err
}

// readBody reads the whole body into e.body.
func (e *exchange) readBody(request *fasthttp.RequestCtx) error {
	reader, err := openBody(request, maxBodyBytes)
	if err != nil {
		return err
	}
	return e.bufferBody(&reader)
}

// bufferBody appends the rest of reader to e.body. It fails once that exceeds maxBodyBytes.
func (e *exchange) bufferBody(reader *bodyReader) error {
	var deadline time.Time
	var targetLength int
	for {
		if len(e.body) > maxBodyBytes {
			return newBodyLimitError(maxBodyBytes)
		}
		if reader.remainingBytes < 0 {
			targetLength = len(e.body) + max(len(e.body)/4, unbudgetedBytes/2)
		} else if len(e.body) >= targetLength { // A Content-Length alone must not take the memory of other requests.
			targetLength = len(e.body) + min(reader.remainingBytes, max(3*len(e.body), minGrowthBytes))
		}
		if err := e.reserveBytes(bodyCopyCount * targetLength); err != nil {
			return err
		}
		e.body = slices.Grow(e.body, targetLength-len(e.body))
		count, err := reader.Read(e.body[len(e.body):targetLength])
		e.body = e.body[:len(e.body)+count]
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case deadline.IsZero():
			deadline = time.Now().Add(readTimeout)
		case time.Now().After(deadline):
			return query.NewError(query.ClassCanceled, "the request body did not arrive within %v", readTimeout)
		}
	}
}

// reserveBytes raises the memory that the request may use to totalBytes.
func (e *exchange) reserveBytes(totalBytes int) error {
	missingBytes := totalBytes - unbudgetedBytes - e.reservedBytes
	if missingBytes <= 0 {
		return nil
	}
	if !e.server.bufferBudget.TryAcquire(int64(missingBytes)) {
		return query.NewError(query.ClassOverloaded, "%v", memory.ErrExhausted)
	}
	e.reservedBytes += missingBytes
	return nil
}

// readDocument decodes the JSON body of an administration request. An empty body counts as {}.
func readDocument(request *fasthttp.RequestCtx, document any) error {
	reader, err := openBody(request, maxDocumentBytes)
	if err != nil {
		return err
	}
	body, err := io.ReadAll(io.LimitReader(&reader, maxDocumentBytes+1))
	switch {
	case err != nil || len(body) == 0:
		return err
	case len(body) > maxDocumentBytes:
		return newBodyLimitError(maxDocumentBytes)
	case !utf8.Valid(body):
		return errInvalidUTF8
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(body, []byte(byteOrderMark))))
	decoder.DisallowUnknownFields() // A misspelled "incarnation" would widen a removal.
	if err := decoder.Decode(document); err != nil {
		return query.NewError(query.ClassInvalid, "request body: %v", err)
	}
	if decoder.More() {
		return query.NewError(query.ClassInvalid, "request body: unexpected text after the JSON document")
	}
	return nil
}
