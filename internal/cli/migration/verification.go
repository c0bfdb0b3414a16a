package migration

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
)

// tableDigest summarizes rows in any order.
type tableDigest struct {
	rowCount int64
	// rowSum covers the combination of values. columnSums only names the columns that differ.
	rowSum     uint64
	columnSums []uint64
}

// addRow takes results of targetColumn.formatValue.
func (d *tableDigest) addRow(row []any) {
	var rowHash uint64
	for index := range d.columnSums {
		text, isText := row[index].(string)
		if !isText {
			text = "\x00" // No text has this character.
		}
		d.columnSums[index] += xxh3.HashString(text)
		rowHash = xxh3.HashStringSeed(text, rowHash)
	}
	d.rowCount, d.rowSum = d.rowCount+1, d.rowSum+rowHash
}

// verifyRows reads both tables again, so it also finds most writes to the source since the copy. It returns their number of rows.
func (c *tableCopy) verifyRows(ctx context.Context) (rowCount int64, _ error) {
	expected, actual := tableDigest{columnSums: make([]uint64, len(c.columns))}, tableDigest{columnSums: make([]uint64, len(c.columns))}
	readers, ctx := errgroup.WithContext(ctx)
	readers.Go(func() error {
		return c.readSource(ctx, func(rows [][]any) error {
			for _, row := range rows {
				expected.addRow(row)
			}
			return nil
		})
	})
	readers.Go(func() error { return c.computeTargetDigest(ctx, &actual) })
	if err := readers.Wait(); err != nil {
		return 0, err
	}
	if actual.rowCount != expected.rowCount {
		return 0, fmt.Errorf("the copy has %d rows, and the source %d. Stop all writes to the database quorate first", actual.rowCount, expected.rowCount)
	}
	if actual.rowSum != expected.rowSum {
		var names []string
		for index, column := range c.columns {
			if actual.columnSums[index] != expected.columnSums[index] {
				names = append(names, column.name)
			}
		}
		return 0, fmt.Errorf("the copy has other values than the source, in the columns (%s). The source was written meanwhile, "+
			"or the new definition changes values", strings.Join(names, ", "))
	}
	return actual.rowCount, nil
}

func (c *tableCopy) computeTargetDigest(ctx context.Context, digest *tableDigest) error {
	reader := tableReader{cluster: c.cluster, database: c.database, table: c.name + " AS t", keys: c.keys}
	for _, column := range c.columns {
		reader.values = append(reader.values, "t."+column.name+"::text")
	}
	for _, key := range c.keys {
		reader.keyValues = append(reader.keyValues, key+"::text")
	}
	return reader.readPages(ctx, func(rows [][]any) (err error) {
		for _, row := range rows {
			row = slices.Clone(row)
			for index := range c.columns {
				if row[index], err = c.columns[index].formatValue(row[index]); err != nil {
					return fmt.Errorf("read the copy: %w", err)
				}
			}
			digest.addRow(row)
		}
		return nil
	})
}
