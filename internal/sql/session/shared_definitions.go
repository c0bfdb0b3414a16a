package session

import (
	"sync"

	"quorate/internal/query"
	"quorate/internal/sql/translate"
)

// DefinitionCache holds the definitions of the latest schema versions of one database, so that one scan of the
// schema serves all sessions. The zero value is empty. It is safe for concurrent use.
type DefinitionCache struct {
	mutex sync.Mutex
	// entries holds the newest first. Transactions may still use the schemas before the latest.
	entries [4]definitionEntry
}

type definitionEntry struct {
	schemaVersion uint64
	index         *translate.DefinitionIndex
}

func (c *DefinitionCache) findIndex(schemaVersion uint64) *translate.DefinitionIndex {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range c.entries {
		if entry.schemaVersion == schemaVersion {
			return entry.index
		}
	}
	return nil
}

func (c *DefinitionCache) addEntry(added definitionEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries[0].schemaVersion != added.schemaVersion {
		copy(c.entries[1:], c.entries[:])
		c.entries[0] = added
	}
}

// sharedDefinitions is a session's use of a DefinitionCache. index is nil until its first use.
type sharedDefinitions struct {
	cache *DefinitionCache
	definitionEntry
}

// SetSchemaVersion identifies the schema that the session's pages hold, until the session changes or reloads it.
// With the value 0 the session shares no definitions.
func (s *Session) SetSchemaVersion(schemaVersion uint64) {
	if s.definitions.schemaVersion != schemaVersion {
		s.definitions.definitionEntry = definitionEntry{schemaVersion: schemaVersion}
	}
}

// getDefinitionIndex implements translate.SchemaReader.GetIndex.
func (s *Session) getDefinitionIndex() (*translate.DefinitionIndex, error) {
	shared := &s.definitions
	if shared.cache == nil || shared.schemaVersion == 0 || s.transaction.traits&TraitStateful != 0 {
		return nil, nil
	}
	if shared.index == nil {
		shared.index = shared.cache.findIndex(shared.schemaVersion)
	}
	if shared.index == nil { // No mutex is held, because the writer must not wait for a reader's disk.
		index, err := s.catalog.Schema.LoadIndex()
		if err != nil {
			return nil, err
		}
		shared.index = index
		shared.cache.addEntry(shared.definitionEntry)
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
