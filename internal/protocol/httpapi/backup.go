package httpapi

import (
	"bufio"
	"context"
	"io"
	"strconv"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/valyala/fasthttp"

	"quorate/api"
	"quorate/internal/query"
	"quorate/internal/sql/dump"
)

// serveBackup streams the database. A failure after the first byte closes the connection before the
// end of the body, so that no client takes a partial backup for a whole one.
func (s *Server) serveBackup(request *fasthttp.RequestCtx, _ api.Role) error {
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
	stream := &bufferedStream{Reader: bufio.NewReaderSize(source, chunkBytes), Closer: source}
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
	io.Closer
}

// SupportsBodyWriteTo implements fasthttp.BodyWriterTo.
func (*bufferedStream) SupportsBodyWriteTo() bool { return true }

func (s *bufferedStream) WriteTo(writer io.Writer) (int64, error) {
	// The wrappers hide WriteTo and ReadFrom, which would bypass the buffer.
	return io.CopyBuffer(struct{ io.Writer }{writer}, struct{ io.Reader }{s}, make([]byte, chunkBytes))
}
