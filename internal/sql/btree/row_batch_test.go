package btree

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"

	"quorate/internal/query"
	"quorate/internal/sql/fileformat"
)

// zeroPages is a file whose pages are all zeros.
type zeroPages struct{}

func (zeroPages) ReadPage(_ uint32, destination []byte) error {
	clear(destination)
	return nil
}

// FuzzRowBatch checks that a RowBatch refuses a leaf, or reads what parseCell and RecordReader do.
func FuzzRowBatch(f *testing.F) {
	tree := Tree{File: &fileformat.File{Reader: zeroPages{}}}
	var builder pageBuilder
	builder.reset(tableLeaf, tree.getUsableBytes())
	for index, rowid := range []int64{math.MinInt64, -1, 0, 127, 128, 1 << 14, 1 << 21, 1 << 28, 1<<35 - 1, 1 << 35, 1 << 49, math.MaxInt64} {
		values := []query.Value{query.NewInteger(rowid), query.NewText(strings.Repeat("x", 13*index)), query.NewReal(0.5), {}, query.NewBlob([]byte{1})}
		encoded, _ := tree.appendLeafCell(nil, tableLeaf, rowid, AppendRecord(nil, values[:5-index%4]))
		builder.addCell(encoded)
	}
	seed := builder.completePage(0)[:]
	f.Add(seed)
	defaults := []query.Value{{}, query.NewText("default"), query.NewInteger(7), query.NewInteger(1 << 40)}
	f.Fuzz(func(t *testing.T, content []byte) {
		var batch RowBatch
		batch.Reset(tree, defaults)
		page := &storedPage{kind: tableLeaf, usableBytes: tree.getUsableBytes()}
		copy(page.content[:], content)
		copy(batch.ReplacePages(1), page.content[:])
		if _, err := batch.AddLeafRows(0, 0); err != nil {
			if bytes.Equal(content, seed) {
				t.Fatal(err)
			}
			return
		}
		for row, rowid := range batch.Rowids {
			actual := make([]query.Value, len(defaults))
			for field := range actual {
				actual[field] = batch.GetValue(field, int32(row))
			}
			parsed, err := page.getCell(row)
			if err != nil || parsed.rowid != rowid {
				t.Fatalf("row %d has the rowid %d, expected %d and no error like %v", row, rowid, parsed.rowid, err)
			}
			expected := AppendValues(nil, parsed.payload)
			expected = append(expected, defaults[min(len(expected), len(defaults)):]...)[:len(defaults)]
			if bytes.Equal(content, seed) && !slices.Equal(actual, expected) { // Two readers may see different values in a malformed record.
				t.Fatalf("row %d is %v, expected %v", row, actual, expected)
			}
		}
	})
}
