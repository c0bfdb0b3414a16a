package vector

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/platform/memory"
	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/numeric"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
)

// emptyStorage has no table.
type emptyStorage struct {
	budget    *memory.Budget
	directory string
}

func (emptyStorage) ReadPages([]uint32, []byte, int) error { return nil }

func (emptyStorage) PrefetchPages([]uint32) {}

func (emptyStorage) CheckCanceled() *query.Error { return nil }

func (s emptyStorage) NewTemporaryFile() File { return sqlite.NewTemporaryFile(s.directory) }

func (s emptyStorage) GetBudget() *memory.Budget { return s.budget }

func openExecution(t *testing.T) *Execution {
	budget := memory.NewBudget(256 << 20)
	x, err := NewExecution(emptyStorage{budget, t.TempDir()}, &builtin.Environment{})
	require.NoError(t, err)
	t.Cleanup(func() {
		if x.Close(); budget.UsedBytes() != 0 {
			t.Errorf("the budget has %d used bytes after Close, expected 0", budget.UsedBytes())
		}
	})
	return x
}

// generateRows returns an integer key, a text key and a decimal. The keys are skewed and can be NULL.
func generateRows(x *Execution, seed uint64, rowCount int) *Values {
	random := rand.New(rand.NewPCG(seed, seed))
	values := &Values{Columns: []*Column{x.NewColumn(types.Int8), x.NewColumn(types.Text), x.NewColumn(types.Numeric)}}
	for range rowCount {
		key := int64(random.IntN(1 + random.IntN(rowCount)))
		amount := numeric.New(random.Int64N(1000)<<(50*(random.IntN(500)/499)), 2)
		row := []query.Value{query.NewInteger(key), query.NewText(fmt.Sprint("key ", key/2)), query.NewTextBytes(amount.AppendEncoded(nil))}
		if random.IntN(50) == 0 {
			row[random.IntN(len(row))] = query.Value{}
		}
		values.Rows = append(values.Rows, row)
	}
	return values
}

type operatorBuilder func(x *Execution, left, right *Values) (Operator, []*Column)

func buildJoin(keyIndex int, passesPairs bool, buildRows, probeRows SideRows) operatorBuilder {
	return func(x *Execution, left, right *Values) (Operator, []*Column) {
		join := &Join{
			Build: left, Probe: right, BuildKeys: left.Columns[keyIndex:][:1], ProbeKeys: right.Columns[keyIndex:][:1], Mark: x.NewColumn(types.Bool),
			Conditions:  []Expression{NewComparison(left.Columns[2], Less, right.Columns[2], types.CollationTrimmed)},
			PassesPairs: passesPairs, BuildRows: buildRows, ProbeRows: probeRows,
		}
		return join, slices.DeleteFunc(slices.Concat(left.Columns, right.Columns, []*Column{join.Mark}), func(c *Column) bool { return !join.hasColumn(c) })
	}
}

var operatorBuilders = map[string]operatorBuilder{
	"inner join":         buildJoin(0, true, NoRows, NoRows),
	"full join":          buildJoin(1, true, UnmatchedRows, UnmatchedRows),
	"anti join of build": buildJoin(0, false, UnmatchedRows, NoRows),
	"mark join of probe": buildJoin(1, false, NoRows, MarkedRows),
	"aggregate": func(x *Execution, input, _ *Values) (Operator, []*Column) {
		count, total, highest := x.NewColumn(types.Int8), x.NewColumn(types.Numeric), x.NewColumn(types.Text)
		return &Aggregate{input, input.Columns[:1], []AggregateCall{
			{Kind: Count, Result: count}, {Kind: Sum, Arguments: []Expression{input.Columns[2]}, Result: total}, {Kind: Maximum, Arguments: []Expression{input.Columns[1]}, Result: highest},
		}}, []*Column{input.Columns[0], count, total, highest}
	},
	"mark first": func(x *Execution, input, _ *Values) (Operator, []*Column) {
		mark := x.NewColumn(types.Bool)
		return &MarkFirst{input, input.Columns[1:2], mark}, append(input.Columns, mark)
	},
	"sort": func(_ *Execution, input, _ *Values) (Operator, []*Column) {
		return &Sort{Input: input, Keys: []SortKey{{Column: input.Columns[2], IsDescending: true}}}, input.Columns
	},
	"window without partitions": func(x *Execution, input, _ *Values) (Operator, []*Column) {
		offset := WindowCall{Function: builtin.FindFunctions("lead")[0], Arguments: input.Columns[1:2], Count: 1000, Result: x.NewColumn(types.Text)}
		count := WindowCall{Function: builtin.FindFunctions("count")[0], Arguments: input.Columns[:1], Start: FrameBound{RowBound, -300}, End: FrameBound{Kind: PeerBound}, Result: x.NewColumn(types.Int8)}
		return &Window{input, nil, []SortKey{{Column: input.Columns[2]}}, []WindowCall{offset, count}}, append(input.Columns, offset.Result, count.Result)
	},
	"window": func(x *Execution, input, _ *Values) (Operator, []*Column) {
		call := WindowCall{Function: builtin.FindFunctions("row_number")[0], Result: x.NewColumn(types.Int8)}
		return &Window{input, input.Columns[1:2], []SortKey{{Column: input.Columns[2]}}, []WindowCall{call}}, append(input.Columns, call.Result)
	},
}

func TestOperatorsReturnTheSameRowsFromFiles(t *testing.T) {
	for name, build := range operatorBuilders {
		t.Run(name, func(t *testing.T) {
			var results [2][]string
			for index, isScarce := range []bool{false, true} {
				x := openExecution(t)
				if isScarce { // Every run goes to a file, and most partitions are divided again.
					x.partitionBytes, x.memory.guaranteedBytes, x.memory.optionalCeilingBytes = 4<<10, 0, 0
				}
				result, err := x.Run(build(x, generateRows(x, 1, 5000), generateRows(x, 2, 3000)))
				require.NoError(t, err)
				require.NoError(t, result.ForEachRow(func(row []query.Value) error {
					results[index] = append(results[index], string(types.AppendRow(nil, row)))
					return nil
				}))
				if hasSpilled := x.SpilledBytes.Load() > 0; hasSpilled != isScarce {
					t.Fatalf("%d bytes were written to files, expected some: %t", x.SpilledBytes.Load(), isScarce)
				}
				if name != "sort" {
					slices.Sort(results[index])
				}
			}
			if len(results[0]) < 1000 || !slices.Equal(results[0], results[1]) {
				t.Errorf("%d rows from files differ from %d rows from memory", len(results[1]), len(results[0]))
			}
		})
	}
}

func TestAPartitionBeyondTheBudgetFails(t *testing.T) {
	x := openExecution(t)
	input := &Values{Columns: []*Column{x.NewColumn(types.Text)}, Rows: slices.Repeat([][]query.Value{{query.NewText(strings.Repeat("x", 1000))}}, 20000)}
	x.memory.ceilingBytes, x.memory.guaranteedBytes, x.memory.optionalCeilingBytes = 16<<20, 0, 0
	_, err := x.Run(&Join{Build: input, Probe: &Values{Rows: [][]query.Value{nil}}, PassesPairs: true}, input.Columns)
	require.ErrorIs(t, err, ErrMemoryExhausted)
}

func TestGroupsWithEqualHashesStayDistinct(t *testing.T) {
	x := openExecution(t)
	key := x.NewColumn(types.Text)
	table := newGroupTable(&x.memory, []*Column{key})
	for _, texts := range []string{"abacb", "cdab"} {
		b := x.workers[0].newBatch(len(texts), nil)
		b.columns[key.id] = b.newValues(len(texts))
		for row := range texts {
			b.columns[key.id].values[row] = query.NewText(texts[row : row+1])
		}
		for row, group := range table.findGroupsByHash(b, make([]uint64, len(texts))) {
			if expected := int32(texts[row] - 'a'); group != expected {
				t.Errorf("row %d of %q has group %d, expected %d", row, texts, group, expected)
			}
		}
	}
}
