package migration

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"quorate/client"
	"quorate/internal/query"
)

const (
	// pageBytes is the size of the values that one request should carry. A page ends early if its rows are larger than expected.
	pageBytes, maxPageBytes = 1 << 20, 4 << 20
	// The first page is short, because the size of the rows is still unknown.
	firstPageRowCount, maxPageRowCount = 8, 8192
)

// tableReader reads a table in the order of a unique key. Each page is one request, which the client repeats after a failure.
type tableReader struct {
	cluster  Cluster
	database string
	// table, values and keys are SQL. keyValues has the selected form of each key, which the next request passes back.
	table                   string
	values, keys, keyValues []string
}

// readPages calls handlePage with rows that hold r.values and then r.keyValues. Without keys, one request reads the whole table.
func (r tableReader) readPages(ctx context.Context, handlePage func(rows [][]any) error) error {
	selection := "SELECT " + strings.Join(slices.Concat(r.values, r.keyValues), ", ") + " FROM " + r.table
	if len(r.keys) == 0 {
		_, err := r.cluster.Run(ctx, client.Request{
			Database: r.database, Mode: client.ModeRead, Statements: []client.Statement{{SQL: selection}},
			HandleRow: func(_ int, _ []string, row []any) error { return handlePage([][]any{row}) },
		})
		return err
	}
	placeholderPrefix, keys := "$", strings.Join(r.keys, ", ")
	if r.database == query.DefaultDatabase {
		placeholderPrefix = "?"
	}
	var placeholders []string
	for index := range r.keys {
		placeholders = append(placeholders, fmt.Sprint(placeholderPrefix, index+1))
	}
	var lastKey []any
	for condition, rowLimit := "", firstPageRowCount; ; {
		sql := fmt.Sprintf("%s%s ORDER BY %s LIMIT %d", selection, condition, keys, rowLimit)
		page, err := r.readPage(ctx, client.NewStatement(sql, lastKey...))
		if len(page.rows) == 0 {
			return err
		}
		// The rows before an interruption are valid. An error that lasts recurs at the next row.
		isLast := err == nil && len(page.rows) < rowLimit
		if err := handlePage(page.rows); err != nil || isLast {
			return err
		}
		condition, lastKey = fmt.Sprintf(" WHERE (%s) > (%s)", keys, strings.Join(placeholders, ", ")), page.rows[len(page.rows)-1][len(r.values):]
		rowLimit = max(min(len(page.rows)*pageBytes/page.byteCount, 4*rowLimit, maxPageRowCount), 1)
	}
}

type page struct {
	rows      [][]any
	byteCount int
}

var errPageFull = errors.New("the page exceeds maxPageBytes")

func (r tableReader) readPage(ctx context.Context, statement client.Statement) (read page, _ error) {
	_, err := r.cluster.Run(ctx, client.Request{
		Database: r.database, Mode: client.ModeRead, Statements: []client.Statement{statement},
		HandleRow: func(_ int, _ []string, row []any) error {
			if read.rows, read.byteCount = append(read.rows, row), read.byteCount+countBytes(row); read.byteCount > maxPageBytes {
				return errPageFull
			}
			return nil
		},
	})
	return read, err
}

func countBytes(row []any) (byteCount int) {
	for _, value := range row {
		switch value := value.(type) {
		case string:
			byteCount += len(value)
		case []byte:
			byteCount += 2 * len(value)
		}
		byteCount += 8
	}
	return byteCount
}
