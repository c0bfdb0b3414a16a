package plan

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"quorate/internal/platform/codec"
	"quorate/internal/protocol/pgwire/datatype"
	"quorate/internal/protocol/pgwire/wire"
)

const (
	maxCacheBytes = 16 << 20
	maxEntryBytes = 1 << 20
)

// boundedMap is a concurrent map that evicts random entries when their sizes exceed maxCacheBytes.
type boundedMap[T any] struct {
	mutex     sync.RWMutex
	entries   map[string]sizedEntry[T]
	byteCount int
}

type sizedEntry[T any] struct {
	value     *T
	byteCount int
}

func (m *boundedMap[T]) getEntry(key string) *T {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.entries[key].value
}

// putEntry does not retain key.
func (m *boundedMap[T]) putEntry(key string, value *T, valueBytes int) {
	entryBytes := len(key) + valueBytes
	if entryBytes > maxEntryBytes {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.entries == nil {
		m.entries = map[string]sizedEntry[T]{}
	}
	m.byteCount += entryBytes - m.entries[key].byteCount
	delete(m.entries, key)
	for evictedKey, evicted := range m.entries { // The order is random.
		if m.byteCount <= maxCacheBytes {
			break
		}
		delete(m.entries, evictedKey)
		m.byteCount -= evicted.byteCount
	}
	m.entries[strings.Clone(key)] = sizedEntry[T]{value, entryBytes}
}

// Cache holds templates and the latest known schema. The zero value is empty and safe for concurrent use.
type Cache struct {
	// templates, simpleTemplates and shapes are keyed by Parse message, statement text and shape.
	templates, simpleTemplates, shapes boundedMap[Template]
	// recentHashes keeps a simple query out of the cache until it recurs. Many have unique strings.
	recentHashes [4096]atomic.Uint64
	schema       atomic.Pointer[Schema]
}

// GetSchema returns the latest known schema. It calls database only if there is none.
func (c *Cache) GetSchema(database Database) (*Schema, error) {
	if latest := c.schema.Load(); latest != nil {
		return latest, nil
	}
	return c.RefreshSchema(database)
}

// RefreshSchema returns the current schema of database, and makes it the latest known one.
func (c *Cache) RefreshSchema(database Database) (*Schema, error) {
	description, err := database.Describe("SELECT 1")
	if err != nil {
		return nil, err
	}
	latest := c.schema.Load()
	if latest == nil || latest.Version != description.SchemaVersion {
		latest = NewPrivateSchema()
		latest.Version = description.SchemaVersion
		c.schema.Store(latest)
	}
	return latest, nil
}

// ForgetSchema discards the latest known schema, which spares the next request a refusal.
func (c *Cache) ForgetSchema() { c.schema.Store(nil) }

// planSizeFactor estimates the memory of a template with its plan from that of the template.
const planSizeFactor = 4

// GetSimpleTemplate returns the template for one statement of a simple query. The result may alias statement.
func (c *Cache) GetSimpleTemplate(statement string) (*Template, error) {
	if template := c.simpleTemplates.getEntry(statement); template != nil {
		return template, nil
	}
	return c.admitTemplate(&c.simpleTemplates, statement, nil)
}

// GetShapeTemplate returns the template for the shape of statement, and appends its parameters to
// values. The template is nil if the shape is the statement itself or is no SQL statement.
func (c *Cache) GetShapeTemplate(statement string, values []byte) (*Template, []byte) {
	var buffer [maxShapeBytes / 2]byte
	shape, extended, count := appendShape(buffer[:0], values, statement)
	if count == 0 {
		return nil, values
	}
	if template := c.shapes.getEntry(codec.AliasString(shape)); template != nil {
		return template, extended
	}
	template, _ := c.admitTemplate(&c.shapes, string(shape), slices.Repeat([]datatype.OID{datatype.Int4}, count))
	return template, extended
}

func (c *Cache) admitTemplate(templates *boundedMap[Template], text string, declaredTypes []datatype.OID) (*Template, error) {
	if hash := xxh3.HashString(text); c.recentHashes[hash%uint64(len(c.recentHashes))].Swap(hash) != hash {
		return newTemplate(text, declaredTypes)
	}
	template, err := newTemplate(strings.Clone(text), declaredTypes)
	if err == nil {
		templates.putEntry(text, template, planSizeFactor*template.EstimateBytes())
	}
	return template, err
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
		declaredTypes = append(declaredTypes, datatype.OID(oids.ReadInt32()))
	}
	if err := fields.Finish("Parse"); err != nil {
		return nil, err
	}
	template, err := newPreparedTemplate(sql, declaredTypes)
	if err == nil {
		c.templates.putEntry(key, template, planSizeFactor*template.EstimateBytes())
	}
	return template, err
}
