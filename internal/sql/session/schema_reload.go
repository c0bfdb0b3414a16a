package session

import (
	"bytes"
	"hash/maphash"

	"quorate/internal/postgres/catalog"
)

const (
	// A smaller schema loads about as fast as it is compared.
	minComparedTableCount = 32
	// Each reloaded table costs one scan of sqlite_schema, which takes about a fiftieth of a complete load.
	maxReloadedTableCount = 16

	// The last column marks a trigger or a virtual table.
	listSchemaSQL     = "SELECT tbl_name, rootpage, sql, rootpage = 0 AND type != 'view' FROM sqlite_schema"
	listStatisticsSQL = "SELECT tbl, 0, concat(idx, ' ', stat), 0 FROM sqlite_stat1"
)

var schemaHashSeed = maphash.MakeSeed()

// schemaHashes holds a hash of the definitions and statistics of each table of a PostgreSQL database. The empty name stands for
// all other objects. It is nil if the schema must be loaded completely.
type schemaHashes map[string]uint64

// reloadChangedTables updates the loaded schema of a reader if only a few tables of PostgreSQL databases have changed. Other
// sessions need the order of foreign keys that a complete load gives.
func (s *Session) reloadChangedTables() (isDone bool, err error) {
	loadedHashes := s.postgres.schemaHashes
	if s.postgres.schemaHashes = nil; s.mode != ModeRead || s.CountTables() < minComparedTableCount {
		return false, nil
	}
	s.host.isTrusted = true
	defer func() { s.host.isTrusted = false }()
	cookie, err := s.QueryInteger(schemaCookieSQL)
	if err == nil {
		err = s.ReloadTables(nil, int32(cookie)) // Otherwise the next query would load everything.
	}
	if err == nil {
		s.postgres.schemaHashes, err = s.computeSchemaHashes()
	}
	if err != nil || loadedHashes == nil || s.postgres.schemaHashes == nil || loadedHashes[""] != s.postgres.schemaHashes[""] {
		return false, nil //nolint:nilerr // The complete load reports a lasting error.
	}
	var changed, dropped []string
	for name, hash := range s.postgres.schemaHashes {
		if loadedHashes[name] != hash {
			changed = append(changed, name)
		}
	}
	for name := range loadedHashes {
		if _, found := s.postgres.schemaHashes[name]; !found {
			dropped = append(dropped, name)
		}
	}
	if len(changed) > maxReloadedTableCount {
		return false, nil
	}
	if err := s.UnloadTables(append(dropped, changed...)); err != nil { // An index may have passed its name to another table's.
		return false, err
	}
	return true, s.ReloadTables(changed, int32(cookie))
}

func (s *Session) computeSchemaHashes() (schemaHashes, error) {
	hashes := make(schemaHashes, s.CountTables())
	isComparable, err := s.addSchemaHashes(hashes, listSchemaSQL)
	if isComparable && err == nil {
		if hasStatistics, _ := s.IsTable("sqlite_stat1"); hasStatistics {
			_, err = s.addSchemaHashes(hashes, listStatisticsSQL)
		}
	}
	if !isComparable || err != nil {
		return nil, err
	}
	return hashes, nil
}

func (s *Session) addSchemaHashes(hashes schemaHashes, sql string) (isComparable bool, err error) {
	statement, err := s.Prepare(sql)
	if err != nil {
		return false, err
	}
	defer statement.Close()
	for {
		row, err := statement.Step()
		if row == nil || row[3].Integer() != 0 {
			return row == nil, err
		}
		name := row[0].Bytes()
		if !bytes.HasPrefix(name, []byte(catalog.StoragePrefix)) {
			name = nil
		}
		if previous, found := hashes[string(name)]; found || sql == listSchemaSQL { // Statistics may outlive their table.
			hashes[string(name)] = maphash.Comparable(schemaHashSeed, [...]uint64{previous, uint64(row[1].Integer()), maphash.Bytes(schemaHashSeed, row[2].Bytes())})
		}
	}
}
