package httpapi

import (
	"bufio"
	"context"
	"errors"
	"io"
	"strconv"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/valyala/fasthttp"

	"quorate/api"
	"quorate/internal/query"
	"quorate/internal/security/audit"
	"quorate/internal/service"
	"quorate/internal/sql/dump"
)

// serveBackup streams the database. A failure after the first byte closes the connection before the
// end of the body, so that no client takes a partial backup for a whole one.
func (s *Server) serveBackup(request *fasthttp.RequestCtx, _ api.Role) (err error) {
	recordOutcome := s.options.Audit.BeginOperation(audit.EventBackup, service.GetClient(getRoundTrip(request).context))
	defer func() {
		if err != nil { // Otherwise the outcome is that of the transfer.
			recordOutcome(err)
		}
	}()
	var parameters urlParameters
	if err := parameters.parse(request.QueryArgs()); err != nil {
		return err
	}
	// A SQL dump runs its queries on another goroutine.
	source, sizeBytes, err := s.openBackup(getRoundTrip(request).context, request)
	if err != nil {
		return err
	}
	if parameters.compress {
		source, sizeBytes = compressStream(source), -1
		request.SetContentType("application/gzip")
	}
	// An error before the first byte still gets a status code.
	stream := &bufferedStream{Reader: bufio.NewReaderSize(source, chunkBytes), source: source, result: errBackupInterrupted, recordOutcome: recordOutcome}
	if _, err := stream.Peek(1); err != nil && sizeBytes != 0 {
		source.Close()
		return err
	}
	request.SetBodyStream(stream, int(sizeBytes))
	return nil
}

// openBackup returns a size of -1 if it is not known.
func (s *Server) openBackup(ctx context.Context, request *fasthttp.RequestCtx) (io.ReadCloser, int64, error) {
	var tableNames []string
	for name := range strings.SplitSeq(string(request.QueryArgs().Peek("tables")), ",") {
		if name = strings.TrimSpace(name); name != "" {
			tableNames = append(tableNames, name)
		}
	}
	switch format := string(request.QueryArgs().Peek("fmt")); format {
	case "sql":
		request.SetContentType("text/plain; charset=utf-8")
		return startPipe(func(writer io.Writer) error { return dump.Write(ctx, s.node, tableNames, writer) }), -1, nil
	case "", "binary", "delete":
		if len(tableNames) > 0 {
			return nil, 0, query.NewError(query.ClassInvalid, "the URL parameter tables needs fmt=sql")
		}
		request.SetContentType("application/octet-stream")
		image, err := s.node.OpenBackup(ctx)
		if err == nil {
			request.Response.Header.Set(api.LogIndexHeader, strconv.FormatUint(image.LogIndex, 10))
		}
		return image.ReadCloser, image.SizeBytes, err
	default:
		return nil, 0, query.NewError(query.ClassInvalid, "the URL parameter fmt is %.100q, expected sql, binary or delete", format)
	}
}

// compressStream takes ownership of source.
func compressStream(source io.ReadCloser) io.ReadCloser {
	return startPipe(func(writer io.Writer) error {
		defer source.Close()
		compressor := gzip.NewWriter(writer)
		if _, err := io.Copy(compressor, source); err != nil {
			return err
		}
		return compressor.Close()
	})
}

// startPipe returns what produce writes, followed by its error. Closing the result stops produce.
func startPipe(produce func(io.Writer) error) io.ReadCloser {
	reader, writer := io.Pipe()
	go func() {
		buffered := bufio.NewWriterSize(writer, chunkBytes)
		err := produce(buffered)
		if err == nil {
			err = buffered.Flush()
		}
		writer.CloseWithError(err)
	}()
	return reader
}

// bufferedStream is a response body that is sent in writes of chunkBytes instead of fasthttp's 4 KiB.
type bufferedStream struct {
	*bufio.Reader
	source io.Closer
	// result is errBackupInterrupted until source has been sent or has failed. Close passes it to recordOutcome.
	result        error
	recordOutcome func(error)
}

var errBackupInterrupted = query.NewError(query.ClassCanceled, "the connection closed before the end of the backup")

func (s *bufferedStream) Close() error {
	defer s.recordOutcome(s.result)
	return s.source.Close()
}

func (s *bufferedStream) Read(destination []byte) (int, error) {
	byteCount, err := s.Reader.Read(destination)
	if err != nil && !errors.Is(err, io.EOF) {
		s.result = err
	}
	return byteCount, err
}

// SupportsBodyWriteTo implements fasthttp.BodyWriterTo.
func (*bufferedStream) SupportsBodyWriteTo() bool { return true }

func (s *bufferedStream) WriteTo(writer io.Writer) (int64, error) {
	// The wrappers hide WriteTo and ReadFrom, which would bypass the buffer.
	byteCount, err := io.CopyBuffer(struct{ io.Writer }{writer}, struct{ io.Reader }{s}, make([]byte, chunkBytes))
	if err == nil {
		s.result = nil
	}
	return byteCount, err
}
