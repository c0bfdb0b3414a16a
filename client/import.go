package client

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"unicode/utf8"

	"github.com/go-faster/jx"
)

// Import describes the rows of Client.Import.
type Import struct {
	// Database replaces Options.Database if it is set.
	Database string
	Table    string
	Columns  []string
	// Pragmas holds statements such as PRAGMA foreign_keys=OFF, which run first in the transaction.
	Pragmas []string
	// Rows holds one result of AppendImportRow for each row.
	Rows io.Reader
}

// Import inserts any number of rows as one transaction, and returns how many the table has accepted. The failure of a row
// sets Error.RowNumber. The import continues through leader changes, but is not retried once it has read from Rows.
func (c *Client) Import(ctx context.Context, request Import) (rowCount int64, _ error) {
	// The upload cannot be repeated, so first find a node that reaches a leader.
	if _, err := c.Query(ctx, "SELECT 1"); err != nil {
		return 0, err
	}
	parameters := url.Values{"table": {request.Table}, "column": request.Columns, "pragma": request.Pragmas, "database": {cmp.Or(request.Database, c.options.Database)}}
	call := &call{method: http.MethodPost, path: "/db/import?" + parameters.Encode(), changesState: true}
	call.stream = &uploadReader{source: request.Rows, call: call}
	call.readResponse = func(response *http.Response) error {
		decoded, err := decodeResponse(response.Body, &Request{Statements: make([]Statement, 1)}, call)
		if err == nil {
			rowCount = decoded.Results[0].RowsAffected
		}
		return err
	}
	err := c.send(ctx, call)
	return rowCount, err
}

// AppendImportRow appends a line of Import.Rows. The values have the types of Statement.Parameters.
func AppendImportRow(buffer []byte, values []any) ([]byte, error) {
	buffer = append(buffer, '[')
	for index, value := range values {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		var err error
		if buffer, err = appendImportValue(buffer, value); err != nil {
			return nil, fmt.Errorf("value %d: %w", index+1, err)
		}
	}
	return append(buffer, ']', '\n'), nil
}

func appendImportValue(buffer []byte, value any) ([]byte, error) {
	switch value := value.(type) {
	case nil:
		return append(buffer, "null"...), nil
	case int64:
		return strconv.AppendInt(buffer, value, 10), nil
	case float64:
		number, err := encodeReal(value)
		return append(buffer, number...), err
	case string:
		if utf8.ValidString(value) {
			writer := jx.Writer{Buf: buffer}
			writer.Str(value)
			return writer.Buf, nil
		}
	}
	normalized, err := normalizeValue(value)
	if err == nil {
		normalized, err = encodeValue(normalized)
	}
	if err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(normalized)
	return append(buffer, encoded...), err
}
