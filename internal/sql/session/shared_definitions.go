package session

import (
	"slices"
	"sync"

	"quorate/internal/query"
	"quorate/internal/sql/translate"
)

// DefinitionCache holds the definitions of the latest schema versions of one database, so that one scan of the
// schema serves all sessions. The zero value is empty. It is safe for concurrent use.
type DefinitionCache struct {
	indexes   versionCache[translate.DefinitionIndex]
	snapshots versionCache[schemaSnapshot]
}

// versionCache holds one value for each of the latest schema versions. Transactions may still use those before the latest.
type versionCache[Value any] struct {
	mutex sync.Mutex
	// Both arrays hold the newest first.
	schemaVersions [4]uint64
	values         [4]*Value
}

func (c *versionCache[Value]) find(schemaVersion uint64) *Value {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.Index(c.schemaVersions[:], schemaVersion); index >= 0 {
		return c.values[index]
	}
	return nil
}

func (c *versionCache[Value]) add(schemaVersion uint64, value *Value) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.schemaVersions[0] != schemaVersion {
		copy(c.schemaVersions[1:], c.schemaVersions[:])
		copy(c.values[1:], c.values[:])
		c.schemaVersions[0], c.values[0] = schemaVersion, value
	}
}

// sharedDefinitions is a session's use of a DefinitionCache.
type sharedDefinitions struct {
	cache         *DefinitionCache
	schemaVersion uint64
	// index is nil until its first use.
	index *translate.DefinitionIndex
	// snapshot, if set, describes the schema at the last call of RecordSchema or TryToUpdateSchema.
	snapshot *schemaSnapshot
}

// SetSchemaVersion identifies the schema that the session's pages hold, until the session changes or reloads it.
// With the value 0 the session shares no definitions.
func (s *Session) SetSchemaVersion(schemaVersion uint64) {
	if s.definitions.schemaVersion != schemaVersion {
		s.definitions.schemaVersion, s.definitions.index = schemaVersion, nil
	}
}

// getDefinitionIndex implements translate.SchemaReader.GetIndex.
func (s *Session) getDefinitionIndex() (*translate.DefinitionIndex, error) {
	shared := &s.definitions
	if shared.cache == nil || shared.schemaVersion == 0 || s.transaction.traits&TraitStateful != 0 {
		return nil, nil
	}
	if shared.index == nil {
		shared.index = shared.cache.indexes.find(shared.schemaVersion)
	}
	if shared.index == nil { // No mutex is held, because the writer must not wait for a reader's disk.
		index, err := s.catalog.Schema.LoadIndex()
		if err != nil {
			return nil, err
		}
		shared.index = index
		shared.cache.indexes.add(shared.schemaVersion, index)
	}
	return shared.index, nil
}

// forEachSchemaRow is ForEachRow for a query of sqlite_schema. It does not call Config.Poll: the result is
// cached, so its time is not that of the client's statement.
func (s *Session) forEachSchemaRow(sql string, visit func(row []query.Value) error) error {
	poll := s.host.poll
	s.host.poll = nil
	defer func() { s.host.poll = poll }()
	return s.ForEachRow(sql, visit)
}
