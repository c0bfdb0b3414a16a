package btree

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/fileformat"
)

// memoryFile is a SQLite file that implements Store.
type memoryFile struct {
	pages []fileformat.Page
	free  []uint32
}

func (f *memoryFile) ReadPage(number uint32, destination []byte) error {
	copy(destination, f.pages[number][:])
	return nil
}

func (f *memoryFile) WritePage(number uint32, source *fileformat.Page) error {
	f.pages[number] = *source
	return nil
}

func (f *memoryFile) AllocatePage() (number uint32, _ error) {
	if len(f.free) > 0 {
		number, f.free = f.free[0], f.free[1:]
		return number, nil
	}
	f.pages = append(f.pages, fileformat.Page{})
	return uint32(len(f.pages) - 1), nil
}

func (f *memoryFile) FreePage(number uint32) error {
	f.free = append(f.free, number)
	return nil
}

// createTree returns the only b-tree of a file that SQLite has created with sql.
func createTree(t *testing.T, reservedBytes int, sql string) (Tree, *memoryFile) {
	path := filepath.Join(t.TempDir(), "empty.db")
	connection, err := sqlite3.Open(path)
	require.NoError(t, err)
	_, err = connection.FileControl("main", sqlite3.FCNTL_RESERVE_BYTES, reservedBytes)
	require.NoError(t, cmp.Or(err, connection.Exec(sql), connection.Close()))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	store := &memoryFile{}
	for page := range slices.Chunk(content, len(fileformat.Page{})) {
		store.pages = append(store.pages, fileformat.Page(page))
	}
	file, err := fileformat.Open(store)
	require.NoError(t, err)
	return Tree{File: file, Store: store, Root: 1}, store
}

// checkWithSQLite has SQLite check a copy of the file, and count and delete the rows of its table t.
func (f *memoryFile) checkWithSQLite(t *testing.T, file *fileformat.File, expectedCount int) {
	t.Helper()
	pages, firstTrunk := slices.Clone(f.pages), uint32(0)
	for _, trunk := range file.NewTrunks(f.free) {
		trunk.Next, firstTrunk = firstTrunk, trunk.Number
		pages[trunk.Number] = *trunk.Encode()
	}
	pages[0].SetPageCount(uint32(len(pages)))
	pages[0].SetFreelist(firstTrunk, uint32(len(f.free)))
	var content []byte
	for index := range pages {
		content = append(content, pages[index][:]...)
	}
	path := filepath.Join(t.TempDir(), "built.db")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	connection, err := sqlite3.Open(path)
	require.NoError(t, err)
	defer connection.Close()
	statement, _, err := connection.Prepare("SELECT group_concat(integrity_check) || (SELECT count(*) FROM t) FROM pragma_integrity_check")
	require.NoError(t, err)
	defer statement.Close()
	if expected := fmt.Sprint("ok", expectedCount); !statement.Step() || statement.ColumnText(0) != expected {
		t.Fatalf("SQLite reports %q (%v), expected %q", statement.ColumnText(0), statement.Err(), expected)
	}
	// A deletion checks more than integrity_check does, such as that no free block begins the content of a page.
	require.NoError(t, cmp.Or(statement.Reset(), connection.Exec("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; DELETE FROM t WHERE typeof(a) <> ''")))
}

func drawValue(random *rand.Rand) query.Value {
	switch random.IntN(7) {
	case 0:
		return query.NewInteger(random.Int64N(3))
	case 1:
		return query.NewInteger(int64(random.Uint64()) >> random.IntN(64))
	case 2:
		return query.NewReal(math.Ldexp(float64(random.IntN(17)-8), random.IntN(140)-70))
	}
	content := []byte(strings.Repeat("p", []int{0, 0, 0, 13, 300, 990, 5000}[random.IntN(7)]))
	for range random.IntN(12) {
		content = append(content, "aA \x00\x01\x02\xff"[random.IntN(7)])
	}
	if random.IntN(4) == 0 {
		return query.NewBlob(content)
	}
	return query.NewTextBytes(content)
}

func TestAppendedTableIsValidAfterEachFlush(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, reservedBytes := range []int{0, 37} {
		tree, store := createTree(t, reservedBytes, "CREATE TABLE t (a)")
		var records [][]byte
		for rowid := int64(math.MinInt64); len(records) < 5000; {
			appender, err := tree.NewAppender()
			require.NoError(t, err)
			for range 1 + random.IntN(len(records)+1) {
				records = append(records, AppendRecord(nil, []query.Value{query.NewBlob(make([]byte, random.IntN(1<<random.IntN(14))))}))
				require.NoError(t, appender.Append(rowid, records[len(records)-1]))
				rowid += 1 + random.Int64N(1<<50)
			}
			require.NoError(t, appender.Flush())
			store.checkWithSQLite(t, tree.File, len(records))
		}
		var actual [][]byte
		for first := int64(math.MinInt64); first != math.MinInt64 || actual == nil; {
			last, err := tree.FindRangeEnd(first, 7)
			require.NoError(t, err)
			require.NoError(t, tree.ScanRows(first, func(rowid int64, record []byte) bool {
				if rowid <= last {
					actual = append(actual, record)
				}
				return rowid < last
			}))
			first = last + 1
		}
		if !slices.EqualFunc(actual, records, bytes.Equal) {
			t.Errorf("the ranges have %d rows, expected the %d appended ones", len(actual), len(records))
		}
	}
}

func TestEditedIndexIsValidAndOrderedAsSQLiteOrdersIt(t *testing.T) {
	for seed, collation := range []string{"BINARY", "NOCASE", "RTRIM"} {
		random, direction := rand.New(rand.NewPCG(uint64(seed), 2)), []string{"", "DESC"}[seed%2]
		tree, store := createTree(t, 20*seed, fmt.Sprintf("CREATE TABLE t (a, PRIMARY KEY (a COLLATE %s %s)) WITHOUT ROWID", collation, direction))
		index := NewIndex(tree, Order{NewField(collation, direction != "")})
		drawEntry := func() []byte { return AppendRecord(nil, []query.Value{drawValue(random)}) }
		var entries [][]byte
		for range 2000 {
			entries = append(entries, drawEntry())
		}
		slices.SortFunc(entries, index.Order.Compare)
		entries = slices.CompactFunc(entries, func(left, right []byte) bool { return index.Order.Compare(left, right) == 0 })
		for batch := range slices.Chunk(entries, 101) {
			appender, err := tree.NewAppender()
			require.NoError(t, err)
			for _, entry := range batch {
				require.NoError(t, appender.Append(0, entry))
			}
			require.NoError(t, appender.Flush())
		}
		for step := 0; len(entries) > 0 || step < 9000; step++ {
			if step%500 == 0 {
				store.checkWithSQLite(t, tree.File, len(entries))
			}
			if len(entries) > 0 && (step/3000%2 == 1 || random.IntN(4) == 0) {
				position := random.IntN(len(entries))
				require.NoError(t, index.Delete(entries[position]))
				entries = slices.Delete(entries, position, position+1)
				continue
			}
			entry := drawEntry()
			position, exists := slices.BinarySearchFunc(entries, entry, index.Order.Compare)
			if found, err := index.Find(entry, 1); err != nil || (found != nil) != exists {
				t.Fatalf("seed %d: Find returned %x and %v, expected an entry: %t", seed, found, err, exists)
			}
			if require.NoError(t, index.Insert(entry)); !exists {
				entries = slices.Insert(entries, position, entry)
			}
		}
		store.checkWithSQLite(t, tree.File, 0)
	}
}

func TestPrefixesNeverContradictTheOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for range 200 {
		order, records := Order{}, make([][]byte, 300)
		for range 3 {
			order = append(order, NewField([]string{"BINARY", "NOCASE", "RTRIM"}[random.IntN(3)], random.IntN(2) == 0))
		}
		for index := range records {
			records[index] = AppendRecord(nil, []query.Value{drawValue(random), {}, drawValue(random)}[random.IntN(2):])
		}
		slices.SortFunc(records, order.Compare)
		for index := 1; index < len(records); index++ {
			left, right := order.ComputePrefix(records[index-1]), order.ComputePrefix(records[index])
			if cmp.Or(cmp.Compare(left.High, right.High), cmp.Compare(left.Low, right.Low)) > 0 {
				t.Fatalf("record %.40x precedes %.40x, but their prefixes are %x and %x", records[index-1], records[index], left, right)
			}
		}
	}
}

func TestRecordWithALongHeaderKeepsItsValues(t *testing.T) {
	for _, count := range []int{126, 127, 128, 2000, 16381, 16382, 16383} {
		values := slices.Repeat([]query.Value{query.NewInteger(-300)}, count)
		if actual := AppendValues(nil, AppendRecord([]byte{9}, values)[1:]); !slices.Equal(actual, values) {
			t.Errorf("a record of %d values reads as %d others", count, len(actual))
		}
	}
}

func TestConcatenatedTablesOfAnyHeightsAreValid(t *testing.T) {
	record := AppendRecord(nil, []query.Value{query.NewBlob(make([]byte, 2100))}) // One fills a leaf.
	rowCounts := []int{1, 2, 272, 273, 274, 900}                                  // An interior page has 273 children.
	for _, firstCount := range rowCounts {
		for _, secondCount := range rowCounts {
			first, store := createTree(t, 0, "CREATE TABLE t (a); CREATE TABLE source (a)")
			second, rowid := Tree{File: first.File, Store: store, Root: 2}, int64(1<<60)
			for index, tree := range []Tree{first, second} {
				appender, err := tree.NewAppender()
				require.NoError(t, err)
				for range []int{firstCount, secondCount}[index] {
					rowid++
					require.NoError(t, appender.Append(rowid, record))
				}
				require.NoError(t, appender.Flush())
			}
			require.NoError(t, first.Concatenate(second))
			store.checkWithSQLite(t, first.File, firstCount+secondCount)
		}
	}
}

func TestSQLiteDeletesTheRestOfALeafAfterAnyDeletions(t *testing.T) {
	const entryCount = 5
	encodeEntry := func(key int) []byte { return AppendRecord(nil, []query.Value{query.NewText(fmt.Sprint("key ", key))}) }
	for deletedKeys := range 1 << entryCount {
		tree, store := createTree(t, 0, "CREATE TABLE t (a PRIMARY KEY) WITHOUT ROWID")
		index, remainingCount := NewIndex(tree, Order{NewField("BINARY", false)}), entryCount
		for key := range entryCount {
			require.NoError(t, index.Insert(encodeEntry(key)))
		}
		for key := entryCount - 1; key >= 0; key-- {
			if deletedKeys>>key&1 == 1 {
				require.NoError(t, index.Delete(encodeEntry(key)))
				remainingCount--
			}
		}
		store.checkWithSQLite(t, tree.File, remainingCount)
	}
}
