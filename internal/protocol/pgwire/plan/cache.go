package plan

import (
	"strings"
	"sync"

	"quorate/internal/platform/codec"
	"quorate/internal/protocol/pgwire/datatype"
	"quorate/internal/protocol/pgwire/wire"
)

const (
	maxCacheBytes = 16 << 20
	maxEntryBytes = 256 << 10
)

// boundedMap is a concurrent map that drops all entries when their sizes exceed maxCacheBytes.
type boundedMap[T any] struct {
	mutex     sync.RWMutex
	entries   map[string]*T
	byteCount int
}

func (m *boundedMap[T]) getEntry(key string) *T {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.entries[key]
}

// putEntry does not retain key.
func (m *boundedMap[T]) putEntry(key string, value *T, valueBytes int) {
	entryBytes := len(key) + valueBytes
	if entryBytes > maxEntryBytes {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.entries == nil || m.byteCount+entryBytes > maxCacheBytes {
		m.entries, m.byteCount = map[string]*T{}, 0
	}
	m.entries[strings.Clone(key)] = value
	m.byteCount += entryBytes
}

// Cache holds templates and table definitions. The zero value is empty and safe for concurrent use.
type Cache struct {
	templates boundedMap[Template]
	tables    boundedMap[Table]
}

// GetTemplate returns the template for the fields that follow the statement name in a Parse
// message. It does not retain definition.
func (c *Cache) GetTemplate(definition []byte) (*Template, error) {
	key := codec.AliasString(definition)
	if template := c.templates.getEntry(key); template != nil {
		return template, nil
	}
	fields := wire.NewFields(definition)
	sql := fields.ReadString()
	var declaredTypes []datatype.OID
	for oids := wire.NewFields(fields.ReadBytes(4 * fields.ReadCount())); len(oids.Rest()) > 0; {
		oid := datatype.OID(oids.ReadInt32())
		if oid == datatype.Unknown {
			oid = datatype.Unspecified
		}
		declaredTypes = append(declaredTypes, oid)
	}
	if err := fields.Finish("Parse"); err != nil {
		return nil, err
	}
	template, err := newPreparedTemplate(sql, declaredTypes)
	if err == nil {
		c.templates.putEntry(key, template, template.EstimateBytes())
	}
	return template, err
}
