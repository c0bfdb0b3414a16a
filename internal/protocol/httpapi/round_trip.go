package httpapi

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"

	"github.com/valyala/fasthttp"

	"quorate/internal/query"
)

// writeBufferBytes is the size up to which a response takes one system call to write.
const writeBufferBytes = 16 << 10

var (
	// errMalformedHeader omits fasthttp's message, which quotes the headers and so any credentials.
	errMalformedHeader = query.NewError(query.ClassInvalid,
		"malformed HTTP request: the request line or a header is invalid, missing or not terminated by CRLF")

	writerPool    = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferBytes) }}
	roundTripPool = sync.Pool{New: func() any { return newRoundTrip() }}
)

// roundTrip is the reusable state of one request and its response. fasthttp parses and formats them.
// Its own server allocates for each body and keeps this state per connection (journal/decisions/allocation.md).
type roundTrip struct {
	*connection
	request fasthttp.RequestCtx // Its Conn method returns this roundTrip.
	// isChunked is set once writeChunk has sent the response header.
	isChunked bool
	// writeError is the first error of sending the response.
	writeError error
	// largeHeaderBytes is this request's share of Server.headerBudget.
	largeHeaderBytes int
	exchange         exchange
}

func newRoundTrip() *roundTrip {
	r := &roundTrip{}
	r.request.Init2(r, debugLogger{}, false)
	r.exchange.roundTrip, r.exchange.encoder.sendChunk = r, r.exchange.sendChunk
	return r
}

// debugLogger implements fasthttp.Logger.
type debugLogger struct{}

func (debugLogger) Printf(format string, arguments ...any) {
	slog.Debug("serve HTTP request", "message", fmt.Sprintf(format, arguments...))
}

func getRoundTrip(request *fasthttp.RequestCtx) *roundTrip { return request.Conn().(*roundTrip) }

// serveRequest answers the request that has begun to arrive, and reports whether another may follow.
func (s *Server) serveRequest(c *connection) (isReusable bool) {
	r := roundTripPool.Get().(*roundTrip)
	r.connection = c
	if err := s.readRequest(r); err != nil {
		writeFailure(&r.request, convertError(err, false))
	} else {
		s.handleRequest(&r.request)
	}
	r.finishResponse()
	if r.largeHeaderBytes > 0 {
		s.headerBudget.Release(int64(r.largeHeaderBytes))
	}
	if c.hasUnreadInput.Load() {
		return false // r is not reused, because a canceled restore may still read the body.
	}
	isReusable = r.writeError == nil && c.context.Err() == nil && !r.request.Response.ConnectionClose()
	if r.largeHeaderBytes > 0 {
		return isReusable // r is not reused, because it retains the buffers of the header.
	}
	r.request.Request.Reset()
	r.request.Response.Reset()
	r.connection, r.isChunked, r.writeError = nil, false, nil
	roundTripPool.Put(r)
	return isReusable
}

// readRequest reads the header and a body of up to unbudgetedBytes. It leaves any other body to
// openBody, so that a client that waits for 100 Continue gets a refusal before it uploads.
func (s *Server) readRequest(r *roundTrip) error {
	r.hasUnreadInput.Store(true)
	if err := s.readHeader(r); err != nil || r.hasStreamedBody() {
		return err
	}
	return r.acceptBody()
}

func (r *roundTrip) hasStreamedBody() bool {
	length := r.request.Request.Header.ContentLength()
	return length == chunkedLength || length > unbudgetedBytes
}

// acceptBody sends any 100 Continue, and then reads the body or opens its stream.
func (r *roundTrip) acceptBody() (err error) {
	request := &r.request.Request
	if request.MayContinue() {
		if _, r.writeError = io.WriteString(r.stream, "HTTP/1.1 100 Continue\r\n\r\n"); r.writeError != nil {
			return r.writeError
		}
	}
	if r.hasStreamedBody() {
		err = request.ContinueReadBodyStream(r.input.reader, unbudgetedBytes, false)
	} else if err = request.ContinueReadBody(r.input.reader, unbudgetedBytes, false); err == nil {
		r.hasUnreadInput.Store(false)
		r.input.releaseEmptyReader()
	}
	if err != nil {
		return newIncompleteBodyError(err)
	}
	return nil
}

func (s *Server) readHeader(r *roundTrip) error {
	header := &r.request.Request.Header
	r.input.isInHeader = true
	err := header.Read(r.input.reader)
	r.input.isInHeader = false
	if _, isLarge := errors.AsType[*fasthttp.ErrSmallBuffer](err); isLarge {
		if err := s.readLargeHeader(r); err != nil {
			return err
		}
	} else if err != nil {
		if errors.Is(err, io.EOF) { // Input that ends without a request gets no response.
			r.writeError = err
		}
		return errMalformedHeader
	}
	r.request.Response.SkipBody = header.IsHead()
	location := r.request.URI()
	if target := header.RequestURI(); target[0] != '/' || len(location.PathOriginal()) == 0 {
		// The target is absolute and overrides Host, or URI has hidden an error.
		if location.Parse(header.Host(), target) != nil {
			return errMalformedHeader
		}
		header.SetHostBytes(location.Host())
	}
	return nil
}

// setConnectionHeader decides whether the connection outlives the response.
func (r *roundTrip) setConnectionHeader() {
	header := &r.request.Response.Header
	isEnding := r.set.isClosing.Load() || r.context.Err() != nil // Canceling a query ends the context of its connection.
	if header.ConnectionClose() || r.request.Request.ConnectionClose() || r.hasUnreadInput.Load() || isEnding {
		header.SetConnectionClose()
	} else if !r.request.Request.Header.IsHTTP11() {
		header.Set("Connection", "keep-alive")
	}
}

// sendOutput sends what format writes, unless sending has already failed.
func (r *roundTrip) sendOutput(format func(*bufio.Writer) error) {
	if r.writeError != nil {
		return
	}
	writer := writerPool.Get().(*bufio.Writer)
	writer.Reset(r.stream)
	if r.writeError = format(writer); r.writeError == nil {
		r.writeError = writer.Flush()
	}
	writer.Reset(nil)
	writerPool.Put(writer)
}

// writeChunk sends part of a body of unknown length while the handler runs. An empty chunk ends the
// body. It reports whether the client takes more. HTTP/1.0 has no chunked encoding, so its body ends
// with the connection.
func (r *roundTrip) writeChunk(chunk []byte) bool {
	response, isHTTP11 := &r.request.Response, r.request.Request.Header.IsHTTP11()
	if !r.isChunked {
		r.isChunked = true
		response.Header.SetContentLength(chunkedLength)
		if !isHTTP11 {
			response.Header.Del(fasthttp.HeaderTransferEncoding)
			response.SetConnectionClose()
		}
		r.setConnectionHeader()
		r.sendOutput(response.Header.Write)
	}
	if response.SkipBody {
		return false
	}
	r.sendOutput(func(writer *bufio.Writer) error {
		if !isHTTP11 {
			_, err := writer.Write(chunk)
			return err
		}
		_, _ = fmt.Fprintf(writer, "%x\r\n", len(chunk)) // A bufio.Writer repeats its first error.
		_, _ = writer.Write(chunk)
		_, err := writer.WriteString("\r\n")
		return err
	})
	return r.writeError == nil
}

// sendChunk is writeChunk for a caller that stops at an error.
func (r *roundTrip) sendChunk(chunk []byte) error {
	if !r.writeChunk(chunk) {
		return errResponseAborted
	}
	return nil
}

// finishResponse sends the body that the handler has set, which follows any chunks.
func (r *roundTrip) finishResponse() {
	if !r.isChunked {
		r.setConnectionHeader()
		r.sendOutput(r.request.Response.Write)
		return
	}
	if body := r.request.Response.Body(); len(body) > 0 {
		r.writeChunk(body)
	}
	r.writeChunk(nil)
}
