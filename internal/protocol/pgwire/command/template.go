package command

import (
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"quorate/internal/platform/codec"
	"quorate/internal/platform/memory"
	"quorate/internal/postgres/scan"
	"quorate/internal/protocol/pgwire/datatype"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// ErrManyStatements refuses a Parse message with a script.
var ErrManyStatements = query.NewSQLError(sqlstate.SyntaxError, "cannot insert multiple commands into a prepared statement")

// Template is what the text of a statement and its declared parameter types determine, whatever the schema. It is
// immutable after Initialize, except for Holders.
type Template struct {
	Command
	// DeclaredTypes has one element for each value that a Bind message must supply. An element of 0 is inferred.
	DeclaredTypes []uint32
	// Description is nil if only the database can describe the command.
	Description *query.Description
	// Holders counts the prepared statements that keep the template in memory.
	Holders   memory.SharedReservation
	textBytes int
}

// Initialize retains declaredTypes.
func (t *Template) Initialize(parsed Command, textBytes int, declaredTypes []uint32) {
	t.Command, t.textBytes = parsed, textBytes
	t.DeclaredTypes = append(declaredTypes, make([]uint32, max(0, parsed.ParameterCount-len(declaredTypes)))...)
	if parsed.Kind == KindSQL && (parsed.Postgres == nil || parsed.Postgres.Copy == nil) {
		return
	}
	t.Description = &query.Description{ParameterTypes: t.DeclaredTypes}
	for _, call := range parsed.Calls {
		for _, argument := range call.Arguments {
			if index := argument.ParameterNumber - 1; index >= 0 && isUnspecified(t.DeclaredTypes[index]) {
				t.DeclaredTypes[index] = uint32(argument.Type)
			}
		}
		t.Description.Columns = append(t.Description.Columns, call.Column)
	}
	for index, oid := range t.DeclaredTypes {
		if isUnspecified(oid) && !parsed.HasInnerQuery() {
			t.DeclaredTypes[index] = uint32(datatype.Text)
		}
	}
	if parsed.Kind == KindShowAll {
		t.Description.Columns = []query.Column{newColumn("name", datatype.Text), newColumn("setting", datatype.Text)}
	}
	t.Description.ReturnsRows = len(t.Description.Columns) > 0
}

func isUnspecified(oid uint32) bool {
	return oid == uint32(datatype.Unspecified) || oid == uint32(datatype.Unknown)
}

// EstimateBytes returns the approximate memory use of t.
func (t *Template) EstimateBytes() int {
	const overheadBytes, callBytes, parameterBytes = 256, 256, 8
	return overheadBytes + t.textBytes + callBytes*len(t.Calls) + parameterBytes*len(t.DeclaredTypes)
}

// NewPostgresTemplate classifies one statement for a PostgreSQL database. It retains both arguments.
func NewPostgresTemplate(statement string, declaredTypes []uint32) (*Template, error) {
	parsed, err := ParsePostgres(statement)
	if err != nil {
		return nil, err
	}
	template := &Template{}
	template.Initialize(parsed, len(statement), declaredTypes)
	return template, nil
}

const cacheSlotCount, maxCachedKeyBytes = 2048, 4 << 10

// Cache shares the templates of PostgreSQL databases among connections. The zero value is empty and safe for concurrent use.
type Cache struct{ prepared, simple templateTable }

// templateTable is direct-mapped. A key enters it when it misses twice in a row, so statements with literal values do
// not displace the recurring ones.
type templateTable struct {
	entries      [cacheSlotCount]atomic.Pointer[cacheEntry]
	missedHashes [cacheSlotCount]atomic.Uint64
}

type cacheEntry struct {
	key      string
	template *Template
}

// getTemplate passes build a copy of key if the table keeps the template.
func (t *templateTable) getTemplate(key string, build func(key string) (*Template, error)) (*Template, error) {
	slot, isAdmitted := uint64(0), false
	if len(key) <= maxCachedKeyBytes {
		hash := xxh3.HashString(key)
		slot = hash % cacheSlotCount
		if entry := t.entries[slot].Load(); entry != nil && entry.key == key {
			return entry.template, nil
		}
		isAdmitted = t.missedHashes[slot].Swap(hash) == hash
	}
	if isAdmitted {
		key = strings.Clone(key)
	}
	template, err := build(key)
	if err == nil && isAdmitted {
		t.entries[slot].Store(&cacheEntry{key, template})
	}
	return template, err
}

// GetSimpleTemplate returns the template for one statement of a simple query. The result may alias statement.
func (c *Cache) GetSimpleTemplate(statement string) (*Template, error) {
	return c.simple.getTemplate(statement, func(statement string) (*Template, error) { return NewPostgresTemplate(statement, nil) })
}

// GetTemplate returns the template for the fields that follow the statement name in a Parse message. It does not
// retain definition.
func (c *Cache) GetTemplate(definition []byte) (*Template, error) {
	return c.prepared.getTemplate(codec.AliasString(definition), parseDefinition)
}

func parseDefinition(definition string) (*Template, error) {
	fields := wire.NewFields([]byte(definition))
	sql := fields.ReadString()
	var declaredTypes []uint32
	for oids := wire.NewFields(fields.ReadBytes(4 * fields.ReadCount())); len(oids.Rest()) > 0; {
		declaredTypes = append(declaredTypes, uint32(oids.ReadInt32()))
	}
	if err := fields.Finish("Parse"); err != nil {
		return nil, err
	}
	statement, rest, offset := scan.CutStatement(sql)
	if second, _, _ := scan.CutStatement(rest); second != "" {
		return nil, ErrManyStatements
	}
	template, err := NewPostgresTemplate(statement, declaredTypes)
	if err == nil && template.Postgres != nil {
		template.Postgres.PositionOffset += utf8.RuneCountInString(sql[:offset])
	}
	return template, err
}
