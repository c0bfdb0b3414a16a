package session

import (
	"encoding/binary"
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"quorate/internal/postgres/catalog"
	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
)

// Loading a schema takes about 25 µs for each table and index, in every connection. A session therefore compares two
// snapshots of sqlite_schema, and parses only the tables that differ. The result must equal a complete load, including the
// order of indexes and foreign keys, because a statement must have the same effect on each connection.

var storageNamePattern = regexp.MustCompile(catalog.StoragePrefix + `\d+`)

// schemaSnapshot summarizes sqlite_schema and the statistics. It is immutable.
type schemaSnapshot struct {
	// tables is in the order in which SQLite loads them.
	tables []*tableSnapshot
	// tablesByName has lowercase keys.
	tablesByName map[string]*tableSnapshot
	// needsCompleteLoad marks a schema with state that the snapshot lacks: a virtual table, or samples of an index.
	needsCompleteLoad bool
}

// tableSnapshot covers the rows of one table or view, with its indexes and triggers.
type tableSnapshot struct {
	name   string
	hash   uint64
	rowids []int64
	// parents is set only in a PostgreSQL database.
	parents                         []string
	hasViewOrTrigger, hasStatistics bool
}

func (t *tableSnapshot) addValues(row []query.Value) {
	for _, value := range row {
		t.hash = xxh3.HashSeed(value.Bytes(), t.hash*31+uint64(value.Integer()))
	}
}

func (s *Session) takeSchemaSnapshot() (*schemaSnapshot, error) {
	snapshot := &schemaSnapshot{tablesByName: map[string]*tableSnapshot{}}
	findTable := func(name query.Value) *tableSnapshot {
		return snapshot.tablesByName[strings.ToLower(string(name.Bytes()))]
	}
	err := s.forEachSchemaRow("SELECT rowid, type, tbl_name, rootpage, sql FROM sqlite_schema ORDER BY rowid", func(row []query.Value) error {
		table, kind := findTable(row[2]), string(row[1].Bytes())
		if table == nil {
			table = &tableSnapshot{name: string(row[2].Bytes())}
			snapshot.tables, snapshot.tablesByName[strings.ToLower(table.name)] = append(snapshot.tables, table), table
		}
		table.addValues(row)
		table.rowids, table.hasViewOrTrigger = append(table.rowids, row[0].Integer()), table.hasViewOrTrigger || kind == "view" || kind == "trigger"
		if kind == "table" {
			snapshot.needsCompleteLoad = snapshot.needsCompleteLoad || row[3].Integer() == 0
			if _, constraints, found := strings.Cut(string(row[4].Bytes()), "REFERENCES"); found {
				table.parents = storageNamePattern.FindAllString(constraints, -1)
			}
		}
		return nil
	})
	if err == nil && snapshot.tablesByName["sqlite_stat1"] != nil {
		err = s.forEachSchemaRow("SELECT tbl, idx, stat FROM sqlite_stat1", func(row []query.Value) error {
			if table := findTable(row[0]); table != nil {
				table.addValues(row)
				table.hasStatistics = true
			}
			return nil
		})
	}
	if err == nil && snapshot.tablesByName["sqlite_stat4"] != nil {
		err = s.forEachSchemaRow("SELECT 1 FROM sqlite_stat4 LIMIT 1", func([]query.Value) error {
			snapshot.needsCompleteLoad = true
			return nil
		})
	}
	return snapshot, err
}

// schemaDifference holds the arguments of sqlite.Conn.UpdateSchema.
type schemaDifference struct {
	tables          []string
	rowids          []int64
	loadsStatistics bool
}

// compareSnapshots reports false if only a complete load is exact. In the database quorate, a view or a trigger may have
// derived something from any table that exists, so only a new table is covered.
func compareSnapshots(previous, next *schemaSnapshot) (difference schemaDifference, isCovered bool) {
	if previous == nil || len(previous.tables) == 0 || previous.needsCompleteLoad || next.needsCompleteLoad {
		return difference, false
	}
	// The foreign keys to one parent form a list in the order of loading, and cache what they derive from that parent.
	changedParents := map[string]bool{}
	for _, table := range previous.tables {
		if other := next.tablesByName[strings.ToLower(table.name)]; other == nil || other.hash != table.hash {
			if table.hasViewOrTrigger || !catalog.IsReservedName(table.name) {
				return difference, false
			}
			if changedParents[table.name] = true; other == nil {
				difference.tables = append(difference.tables, table.name)
			}
		}
	}
	hasAddedTable := false
	for _, table := range next.tables {
		other := previous.tablesByName[strings.ToLower(table.name)]
		if other != nil && hasAddedTable || other == nil && table.hasViewOrTrigger {
			return difference, false
		}
		hasAddedTable = other == nil
		if other == nil || other.hash != table.hash || slices.ContainsFunc(table.parents, func(parent string) bool { return changedParents[parent] }) {
			difference.tables, difference.rowids = append(difference.tables, table.name), append(difference.rowids, table.rowids...)
			difference.loadsStatistics = difference.loadsStatistics || table.hasStatistics
			for _, parent := range table.parents {
				changedParents[parent] = true
			}
		}
	}
	return difference, true
}

// getSchemaSnapshot shares its result under schemaVersion, unless that is 0.
func (s *Session) getSchemaSnapshot(schemaVersion uint64) (snapshot *schemaSnapshot, err error) {
	cache := s.definitions.cache
	if cache == nil || schemaVersion == 0 {
		return s.takeSchemaSnapshot()
	}
	if snapshot = cache.snapshots.find(schemaVersion); snapshot == nil {
		if snapshot, err = s.takeSchemaSnapshot(); err == nil {
			cache.snapshots.add(schemaVersion, snapshot)
		}
	}
	return snapshot, err
}

// RecordSchema follows a complete load of the schema, and permits TryToUpdateSchema. schemaVersion may be 0.
func (s *Session) RecordSchema(schemaVersion uint64) {
	var err error
	if s.definitions.snapshot, err = s.getSchemaSnapshot(schemaVersion); err != nil { // The next statement that needs those pages fails.
		s.definitions.snapshot = nil
	}
}

// TryToUpdateSchema reports whether it has had the effect of ReloadSchema and RecordSchema. Otherwise the caller must
// call those, or Close. No transaction may be open.
func (s *Session) TryToUpdateSchema(schemaVersion uint64) bool {
	const cookieOffset = 40
	previous, cookie := s.definitions.snapshot, make([]byte, 4)
	if s.definitions.snapshot = nil; previous == nil || previous.needsCompleteLoad || s.IsBroken() {
		return false
	}
	s.SetLimits(sqlite.NoLimits)
	s.forgetSchema()
	poll := s.host.poll
	s.host.poll = nil
	defer func() { s.host.poll = poll }()
	if _, err := s.file.ReadAt(cookie, cookieOffset); err != nil {
		return false
	}
	s.SetSchemaCookie(binary.BigEndian.Uint32(cookie))
	if s.ExecuteTrusted("BEGIN; SELECT 1 FROM sqlite_schema LIMIT 1") != nil {
		return false
	}
	next, err := s.getSchemaSnapshot(schemaVersion)
	isCovered := false
	if err == nil {
		var difference schemaDifference
		if difference, isCovered = compareSnapshots(previous, next); isCovered {
			err = s.UpdateSchema(difference.tables, difference.rowids, difference.loadsStatistics)
		}
	}
	if errors.Join(err, s.executeControl(s.commit)) != nil || !isCovered {
		return false
	}
	s.definitions.snapshot = next
	return true
}
