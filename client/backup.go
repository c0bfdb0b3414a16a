package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"quorate/api"
)

// Backup writes a linearizable image of the database, an ordinary SQLite file, to destination and
// returns the number of bytes written. reportSize, if not nil, receives the size of the image
// before the first byte. After an error, destination holds an incomplete image and must be discarded.
func (c *Client) Backup(ctx context.Context, destination io.Writer, reportSize func(sizeBytes int64)) (int64, error) {
	report, err := c.BackupWithReport(ctx, destination, reportSize)
	return report.SizeBytes, err
}

// BackupReport describes a backup.
type BackupReport struct {
	SizeBytes int64
	// LogIndex is the log index whose state the backup holds. It is 0 from a node older than release 0.3.0.
	LogIndex uint64
}

// BackupWithReport is Backup that also returns the log index of the image.
func (c *Client) BackupWithReport(ctx context.Context, destination io.Writer, reportSize func(sizeBytes int64)) (BackupReport, error) {
	var report BackupReport
	call := &call{method: http.MethodGet, path: "/db/backup", isSpread: !c.options.DisableReadSpreading, prefersFollower: true}
	call.readResponse = func(response *http.Response) (err error) {
		call.isConsumed.Store(true)
		if reportSize != nil {
			reportSize(response.ContentLength)
		}
		report.LogIndex, _ = strconv.ParseUint(response.Header.Get(api.LogIndexHeader), 10, 64)
		// net/http reports a body that ends before its Content-Length as io.ErrUnexpectedEOF.
		report.SizeBytes, err = io.Copy(destination, response.Body)
		if errors.Is(err, io.ErrUnexpectedEOF) {
			return fmt.Errorf("the backup ended after %d of %d bytes; the node stopped, lost the connection or found corrupt data (see its log): %w",
				report.SizeBytes, response.ContentLength, err)
		}
		return err
	}
	err := c.send(ctx, call)
	return report, err
}

// Restore atomically replaces the database with source, a SQLite file or a SQL script. It refuses
// to replace a database that has a schema unless overwrite is set. It is not retried once it has
// read from source.
func (c *Client) Restore(ctx context.Context, source io.Reader, overwrite bool) error {
	_, err := c.RestoreWithWarnings(ctx, source, overwrite)
	return err
}

// RestoreWithWarnings is Restore that also returns what the node accepted but found doubtful, such as
// text that is not UTF-8.
func (c *Client) RestoreWithWarnings(ctx context.Context, source io.Reader, overwrite bool) ([]string, error) {
	// The upload cannot be repeated, so first find a node that reaches a leader.
	if _, err := c.GetMembers(ctx); err != nil {
		return nil, err
	}
	path := "/db/load?overwrite=" + strconv.FormatBool(overwrite)
	call := &call{method: http.MethodPost, path: path, changesState: true}
	call.stream = &uploadReader{source: source, call: call}
	var document struct {
		Warnings []string `json:"warnings"`
	}
	call.readResponse = func(response *http.Response) error {
		var body bytes.Buffer
		if _, err := decodeResponse(io.TeeReader(response.Body, &body), &Request{Statements: make([]Statement, 1)}, call); err != nil {
			return err
		}
		return json.Unmarshal(body.Bytes(), &document)
	}
	err := c.send(ctx, call)
	c.lastCommit.Store(&observedCommit{}) // A write with a mark from before the restore would be refused.
	return document.Warnings, err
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
