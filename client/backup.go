package client

import (
	"context"
	"io"
	"net/http"
	"strconv"
)

// Backup writes a linearizable image of the database, an ordinary SQLite file, to destination and
// returns the number of bytes written. reportSize, if not nil, receives the size of the image
// before the first byte. After an error, destination holds an incomplete image and must be discarded.
func (c *Client) Backup(ctx context.Context, destination io.Writer, reportSize func(sizeBytes int64)) (int64, error) {
	var writtenBytes int64
	call := &call{method: http.MethodGet, path: "/db/backup"}
	call.readResponse = func(response *http.Response) (err error) {
		call.isConsumed.Store(true)
		if reportSize != nil {
			reportSize(response.ContentLength)
		}
		// net/http reports a body that ends before its Content-Length as io.ErrUnexpectedEOF.
		writtenBytes, err = io.Copy(destination, response.Body)
		return err
	}
	err := c.send(ctx, call)
	return writtenBytes, err
}

// Restore atomically replaces the database with source, a SQLite file or a SQL script. It refuses
// to replace a database that has a schema unless overwrite is set. It is not retried once it has
// read from source.
func (c *Client) Restore(ctx context.Context, source io.Reader, overwrite bool) error {
	// The upload cannot be repeated, so first find a node that reaches a leader.
	if _, err := c.GetMembers(ctx); err != nil {
		return err
	}
	path := "/db/load?overwrite=" + strconv.FormatBool(overwrite)
	call := &call{method: http.MethodPost, path: path, changesState: true}
	call.stream = &uploadReader{source: source, call: call}
	call.readResponse = func(response *http.Response) error {
		_, err := decodeResponse(response.Body, &Request{Statements: make([]Statement, 1)}, call)
		return err
	}
	return c.send(ctx, call)
}

// uploadReader marks call as consumed at the first read. It also hides the Close method of source
// from net/http.
type uploadReader struct {
	source io.Reader
	call   *call
}

func (r *uploadReader) Read(buffer []byte) (int, error) {
	r.call.isConsumed.Store(true)
	return r.source.Read(buffer)
}
