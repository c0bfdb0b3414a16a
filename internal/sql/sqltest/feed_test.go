package sqltest

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/query/change"
	"quorate/internal/sql/database"
	"quorate/internal/sql/feed"
	"quorate/internal/sql/reader"
	"quorate/internal/sql/syntax"
	"quorate/internal/storage/changeset"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

var feedSeedCount = flag.Int("feed-seeds", 2, "number of seeds for which a mirror of the change feed is compared with the tables")

// mirrorTable holds rows by their keys, and each row as the text of its values by column number.
type mirrorTable struct {
	*change.Table
	rows map[string]map[int]string
	// codes holds the values of the column named code, which is unique.
	codes map[string]bool
}

// mirror applies events one by one, and refuses what a copy with the same keys would refuse.
type mirror struct {
	tables map[string]*mirrorTable
	counts map[change.Kind]int
}

func newMirror() *mirror { return &mirror{map[string]*mirrorTable{}, map[change.Kind]int{}} }

func encodeValue(value query.Value) string { return string(query.AppendValue(nil, value)) }

func (m *mirrorTable) convertRow(values []query.Value) (key, code string, row map[int]string) {
	row = map[int]string{}
	for index, column := range m.Columns {
		if row[column.Number] = encodeValue(values[index]); column.IsKey {
			key += row[column.Number]
		}
		if column.Name == "code" && values[index].Kind() != query.KindNull {
			code = row[column.Number]
		}
	}
	return key, code, row
}

func (m *mirrorTable) redefine(definition *change.Table) {
	for key, former := range m.rows {
		m.rows[key] = map[int]string{}
		for _, column := range definition.Columns {
			value, found := former[column.Number]
			if !found {
				value = encodeValue(column.GetFill())
			}
			m.rows[key][column.Number] = value
		}
	}
	m.Table = definition
}

func (m *mirror) applyEvent(event *change.Event) error {
	if m.counts[event.Kind]++; event.Table == nil {
		return nil
	}
	name := event.Table.Name
	target := m.tables[name]
	switch {
	case event.Kind == change.KindDefine && event.Previous == nil:
		m.tables[name] = &mirrorTable{event.Table, map[string]map[int]string{}, map[string]bool{}}
	case event.Kind == change.KindDefine:
		target = m.tables[event.Previous.Name]
		delete(m.tables, event.Previous.Name)
		m.tables[name] = target
		target.redefine(event.Table)
	case target == nil:
		return fmt.Errorf("event of kind %d for the unknown table %s", event.Kind, name)
	case event.Kind == change.KindDrop:
		delete(m.tables, name)
	case event.Kind == change.KindTruncate:
		clear(target.rows)
		clear(target.codes)
	}
	if event.Old != nil {
		key, code, row := target.convertRow(event.Old)
		if !maps.Equal(target.rows[key], row) {
			return fmt.Errorf("index %d: old row of %s = %.200q, expected %.200q", event.Index, name, fmt.Sprint(row), fmt.Sprint(target.rows[key]))
		}
		delete(target.rows, key)
		delete(target.codes, code)
	}
	if event.New != nil {
		key, code, row := target.convertRow(event.New)
		if target.rows[key] != nil || code != "" && target.codes[code] {
			return fmt.Errorf("index %d: new row of %s repeats the key %q or the code %q", event.Index, name, key, code)
		}
		target.rows[key], target.codes[code] = row, true
	}
	return nil
}

// feedFollower applies the entries of a leader, and decodes each changeset.
type feedFollower struct {
	leader       *testNode
	database     *database.Database
	readers      *reader.Pool
	applier      *changeset.Applier
	decoder      *feed.Decoder
	slots        []change.Slot
	appliedCount int
}

func (n *testNode) openFeedFollower(slots ...change.Slot) *feedFollower {
	store := pagestoretest.OpenStore(n.t, pagestore.Options{CacheBytes: 64 << 20})
	f := &feedFollower{leader: n, database: database.New(store, database.Options{TemporaryDirectory: n.t.TempDir()}), applier: changeset.NewApplier(store), slots: slots}
	f.readers, f.decoder = reader.NewPool(f.database, 1), feed.NewDecoder(f.database)
	n.t.Cleanup(f.readers.Close)
	return f
}

// decodeEntries passes the events through their encoding.
func (f *feedFollower) decodeEntries(handle change.Handler) {
	t, store := f.leader.t, f.database.Store
	f.leader.waitForCleanup()
	var encoder change.Encoder
	var decoder change.Decoder
	var targets []changeset.Target
	for _, entry := range f.leader.Entries[f.appliedCount:] {
		header, body, err := changeset.SplitEntry(entry)
		require.NoError(t, err)
		require.NoError(t, f.applier.Add(body))
		require.NoError(t, changeset.VisitOperations(body, func(target changeset.Target, _ []byte) { targets = append(targets, target) }))
		if f.appliedCount++; !header.IsFinal {
			continue
		}
		step := feed.Step{Index: uint64(f.appliedCount), Before: store.Acquire(), Targets: targets, Slots: f.slots}
		require.NoError(t, f.applier.Flush())
		require.NoError(t, store.Writer().Commit(step.Index, nil))
		step.After, targets = store.Acquire(), nil
		require.NoError(t, f.decoder.Decode(&step, func(event *change.Event) error {
			if event.Table == nil {
				return handle(event)
			}
			return decoder.DecodeEvents(encoder.AppendEvent(nil, event), &change.Event{Index: event.Index}, handle)
		}))
		step.Before.Release()
		step.After.Release()
	}
	require.NoError(t, f.database.RefreshCatalog())
}

// requireEqualTables compares actual with what SQLite reads.
func (f *feedFollower) requireEqualTables(actual *mirror) {
	t := f.leader.t
	t.Helper()
	queryRows := func(sql string) [][]query.Value {
		var collector query.Collector
		require.NoError(t, f.readers.Query(t.Context(), newRequest(false, sql), &collector))
		if failure := collector.Results[0].Error; failure != nil {
			t.Fatalf("%s: %v", sql, failure)
		}
		return collector.Results[0].Rows
	}
	var names []string
	for _, row := range queryRows("SELECT name FROM pragma_table_list WHERE schema = 'main' AND type IN ('table', 'virtual') AND name NOT GLOB 'sqlite_*' ORDER BY 1") {
		if name := string(row[0].Bytes()); f.slots[0].Selects(&change.Table{Database: query.DefaultDatabase, Name: name}) {
			names = append(names, name)
		}
	}
	requireEqual(t, strings.Join(slices.Sorted(maps.Keys(actual.tables)), " "), strings.Join(names, " "))
	for name, table := range actual.tables {
		var columns []string
		for _, column := range table.Columns {
			columns = append(columns, syntax.QuoteWithBackticks(column.Name))
		}
		storedCount := queryRows("SELECT count(*) FROM pragma_table_xinfo(" + syntax.QuoteString(name) + ") WHERE hidden IN (0, 3)")[0][0].Integer()
		if table.Columns[0].Number == 0 {
			storedCount++
		}
		rows := queryRows("SELECT " + strings.Join(columns, ", ") + " FROM " + syntax.QuoteWithBackticks(name))
		if len(rows) != len(table.rows) || len(columns) != int(storedCount) {
			t.Fatalf("%s has %d rows of %d columns, expected %d of %d", name, len(table.rows), len(columns), len(rows), storedCount)
		}
		for _, values := range rows {
			if key, _, expected := table.convertRow(values); !maps.Equal(table.rows[key], expected) {
				t.Fatalf("row of %s = %.300q, expected %.300q", name, fmt.Sprint(table.rows[key]), fmt.Sprint(expected))
			}
		}
	}
}

var allTables = change.Slot{Database: query.DefaultDatabase}

func TestFeedFollowsConcurrentJobsAndShortWrites(t *testing.T) {
	for seed := range uint64(*feedSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			node := newJobNode(t, concurrentSchema...)
			runConcurrentWrites(node, seed)
			follower, actual := node.openFeedFollower(allTables), newMirror()
			follower.decodeEntries(actual.applyEvent)
			follower.requireEqualTables(actual)
		})
	}
}

var feedSchema = []string{
	`CREATE TABLE plain (id INTEGER PRIMARY KEY, code TEXT, amount REAL, body BLOB, size AS (length(body)), twice INT AS (amount * 2) STORED);
	CREATE UNIQUE INDEX by_code ON plain (lower(code));
	CREATE TABLE keyless (rowid TEXT, body);
	CREATE TABLE named (body TEXT, code TEXT PRIMARY KEY NOT NULL);
	CREATE TABLE clustered (body, b INT, v AS (b), a TEXT COLLATE NOCASE, UNIQUE (b, a), PRIMARY KEY (a DESC, b, a COLLATE BINARY, b)) WITHOUT ROWID;
	CREATE TABLE descending (id INTEGER PRIMARY KEY DESC NOT NULL, body);
	CREATE VIRTUAL TABLE documents USING fts5(title, body UNINDEXED, tokenize = 'porter');
	CREATE TABLE shifting (id INTEGER PRIMARY KEY, a, b)`,
	"INSERT INTO plain SELECT value, 'c' || value, value % 7, zeroblob(value % 90) FROM generate_series(1, 3000)",
	"INSERT INTO clustered SELECT hex(zeroblob(value % 60)), value, 'k' FROM generate_series(1, 3000)",
	"INSERT INTO shifting SELECT value, value, 'b' FROM generate_series(1, 300)",
}

// The statements with #s write large values. Those with a fixed size change only overflow pages.
var feedWrites = []string{
	"UPDATE plain SET amount = amount + #n WHERE id BETWEEN #k AND #k / 2 + #n",
	"UPDATE plain SET code = 'swap' WHERE id = 1; UPDATE plain SET code = iif(code = 'c1', 'c2', 'c1') WHERE id = 2; " +
		"UPDATE plain SET code = iif((SELECT code FROM plain WHERE id = 2) = 'c1', 'c2', 'c1') WHERE id = 1",
	"REPLACE INTO plain VALUES (#k + 2, 'r#k', #n, randomblob(#s))", "DELETE FROM plain WHERE id % 200 = #n AND id > 2",
	"REPLACE INTO plain VALUES (#n % 3 + 10, NULL, 1, CAST(zeroblob(9000) || randomblob(1) || zeroblob(9000) AS BLOB))",
	"UPDATE plain SET body = CAST(hex(zeroblob(6000)) || hex(randomblob(1)) AS BLOB) WHERE id = 3 + #n % 3",
	"UPDATE clustered SET body = hex(zeroblob(3000)) || hex(randomblob(1)) WHERE b % 500 = #n % 3",
	"REPLACE INTO clustered SELECT randomblob(#s / 8), value, 'K' FROM generate_series(#k, #k / 20 + 3000, 7)", "DELETE FROM clustered WHERE b % 9 = #n",
	"INSERT INTO keyless SELECT 'same', randomblob(#s) FROM generate_series(1, #n / 10)", "DELETE FROM keyless WHERE _rowid_ % 2 = #n % 3",
	"REPLACE INTO named VALUES (hex(randomblob(#s)), 'n#n')", "DELETE FROM named WHERE rowid = (SELECT max(rowid) FROM named); REPLACE INTO named VALUES ('', 'n#n')",
	"REPLACE INTO descending VALUES (#n, #k)", "INSERT INTO documents VALUES ('t#n', 'b#k')", "DELETE FROM documents WHERE rowid % 5 = #n % 5",
	"UPDATE shifting SET a = #n WHERE id = #n", "REPLACE INTO shifting (id, a) VALUES (#n, #k)",
}

// A schema change may fail, because an earlier one has removed what it names.
var feedSchemaChanges = []string{
	"ALTER TABLE shifting ADD t#n TEXT DEFAULT 1.50", "ALTER TABLE shifting ADD n#n NUMERIC DEFAULT '007.0'", "ALTER TABLE shifting ADD r#n REAL DEFAULT (-3)",
	"ALTER TABLE clustered ADD x#n DEFAULT x'00ff'", "ALTER TABLE shifting ADD v#n AS (a)", "ALTER TABLE shifting DROP b", "ALTER TABLE shifting ADD b",
	"ALTER TABLE shifting DROP b; ALTER TABLE shifting ADD b", "ALTER TABLE shifting RENAME b TO renamed", "ALTER TABLE shifting RENAME renamed TO b",
	"ALTER TABLE named RENAME TO moved", "ALTER TABLE moved RENAME TO named",
	"ALTER TABLE keyless RENAME TO x; ALTER TABLE descending RENAME TO keyless; ALTER TABLE x RENAME TO descending",
	"CREATE TABLE x (id INTEGER PRIMARY KEY, a, b); INSERT INTO x SELECT id, a + 1, 2 FROM shifting; DROP TABLE shifting; ALTER TABLE x RENAME TO shifting",
	"DROP TABLE IF EXISTS copy; CREATE TABLE copy AS SELECT id, body FROM plain WHERE id > #k", "DROP TABLE copy", "DELETE FROM copy", "VACUUM", "ANALYZE",
}

func TestFeedMirrorEqualsEveryKindOfTable(t *testing.T) {
	totals := map[change.Kind]int{}
	for seed := range uint64(*feedSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			node, random := newJobNode(t, feedSchema...), rand.New(rand.NewPCG(seed, 0))
			backup := node.readBackup()
			slots := []change.Slot{allTables, {Database: query.DefaultDatabase, Tables: []string{"NAMED", "shifting", "keyless"}}}
			followers := []*feedFollower{node.openFeedFollower(slots...), node.openFeedFollower(slots[1])}
			mirrors := []*mirror{newMirror(), newMirror()}
			for count := 1; count <= 300; count++ {
				switch draw := random.IntN(100); {
				case draw == 0:
					require.NoError(t, node.restoreFrom(bytes.Clone(backup), true))
				case draw < 20:
					node.executeAtomic(drawStatement(random, feedSchemaChanges))
				default:
					node.executeAtomic(drawStatement(random, feedWrites))
				}
				for index := 0; index < len(followers) && count%20 == 0; index++ {
					follower := followers[index]
					follower.decodeEntries(func(event *change.Event) error {
						if event.Table != nil && !follower.slots[0].Selects(event.Table) {
							return nil
						}
						return mirrors[index].applyEvent(event)
					})
					if follower.requireEqualTables(mirrors[index]); random.IntN(2) == 0 { // It forgets the overflow pages, like a new process.
						follower.decoder.Reset()
					}
				}
			}
			snapshot, version := newMirror(), followers[0].database.Store.Acquire()
			defer version.Release()
			require.NoError(t, feed.ReadSnapshot(followers[0].database, version, version.Index(), &allTables, snapshot.applyEvent))
			followers[0].requireEqualTables(snapshot)
			for kind, count := range mirrors[0].counts {
				totals[kind] += count
			}
		})
	}
	for kind := change.KindDefine; kind <= change.KindDelete; kind++ {
		if totals[kind] == 0 {
			t.Errorf("no event had the kind %d", kind)
		}
	}
}

func TestFeedReportsOnlyTheRowsThatChanged(t *testing.T) {
	node := newJobNode(t, feedSchema...)
	follower := node.openFeedFollower(allTables)
	follower.decodeEntries(func(*change.Event) error { return nil })
	for _, test := range []struct {
		sql      string
		expected map[change.Kind]int
	}{
		{"UPDATE plain SET amount = amount", nil},
		{"DELETE FROM plain WHERE id > 100", map[change.Kind]int{change.KindDelete: 2900}},
		{"VACUUM", nil},
		{"UPDATE plain SET code = 'other' WHERE id = 5", map[change.Kind]int{change.KindUpdate: 1}},
		{"UPDATE plain SET code = code || 'x' WHERE id < 4", map[change.Kind]int{change.KindDelete: 3, change.KindInsert: 3}},
		{"UPDATE plain SET body = zeroblob(12000) WHERE id = 7", map[change.Kind]int{change.KindUpdate: 1}},
		{"UPDATE plain SET body = CAST(zeroblob(11999) || 'x' AS BLOB) WHERE id = 7", map[change.Kind]int{change.KindUpdate: 1}},
		{"ALTER TABLE plain ADD note DEFAULT 5; ALTER TABLE plain RENAME TO simple; ALTER TABLE simple RENAME amount TO total", map[change.Kind]int{change.KindDefine: 1}},
		{"CREATE INDEX by_body ON clustered (body)", nil},
		{"INSERT INTO keyless VALUES (1, 2); DELETE FROM keyless", nil},
		{"DROP TABLE clustered", map[change.Kind]int{change.KindDrop: 1}},
	} {
		node.mustExecute(test.sql)
		actual := map[change.Kind]int{}
		follower.decodeEntries(func(event *change.Event) error {
			if event.Table != nil {
				actual[event.Kind]++
			}
			return nil
		})
		if !maps.Equal(actual, test.expected) {
			t.Errorf("%s: events by kind = %v, expected %v", test.sql, actual, test.expected)
		}
	}
}
