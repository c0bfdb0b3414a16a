// Package change defines the events of the change feed, and their encoding. docs/change-feed.md has their meaning.
package change

import (
	"bytes"
	"math"
	"slices"

	"quorate/internal/query"
)

// Kind is the type of an Event. The constants are persisted and cannot change.
type Kind uint8

// The kinds of events. A batch is KindBegin, the events on whole tables, the events on rows and KindCommit.
const (
	KindBegin Kind = iota + 1
	KindCommit
	// KindDefine announces a new table, or a new definition under which the existing rows continue.
	KindDefine
	KindTruncate
	KindDrop
	KindInsert
	KindUpdate
	KindDelete
	// KindProgress says that every batch up to its index has ended.
	KindProgress
)

// Event is one element of a feed. Its values are valid only during the call that receives it.
type Event struct {
	Kind Kind
	// Index and UnixMilliseconds describe the batch. The time is the leader's, and 0 in a snapshot.
	Index            uint64
	UnixMilliseconds int64
	Table            *Table
	// Previous is the former definition for KindDefine, and nil for a new table.
	Previous *Table
	// Old and New have one value for each of Table.Columns. Old is set for updates and deletions.
	Old, New []query.Value
}

// Handler receives events in order. An error ends the stream.
type Handler func(event *Event) error

// Table is the definition of a table as a consumer sees it. It is immutable. The JSON names are persisted and cannot change.
type Table struct {
	Database string `json:"database"`
	// Schema and OID are set in a PostgreSQL database.
	Schema  string   `json:"schema,omitempty"`
	OID     uint32   `json:"oid,omitempty"`
	Name    string   `json:"name"`
	Columns []Column `json:"columns"`
	// HasFullIdentity is REPLICA IDENTITY FULL.
	HasFullIdentity bool          `json:"has_full_identity,omitempty"`
	Publications    []Publication `json:"publications,omitempty"`
}

// Column is a stored column of a Table.
type Column struct {
	Name string `json:"name"`
	// Number identifies the column across a rename.
	Number int    `json:"number"`
	Type   string `json:"type"`
	// The next fields describe the type in a PostgreSQL database. TypeSchema and TypeName are set unless it is built in.
	TypeOID    uint32 `json:"type_oid,omitempty"`
	Modifier   int32  `json:"modifier,omitempty"`
	TypeSchema string `json:"type_schema,omitempty"`
	TypeName   string `json:"type_name,omitempty"`
	// ValueTypeOID is the built-in type that formats the values. If only TypeOID is set, each is a result of query.AppendFormatted.
	ValueTypeOID uint32 `json:"value_type_oid,omitempty"`
	IsKey        bool   `json:"is_key,omitempty"`
	IsGenerated  bool   `json:"is_generated,omitempty"`
	// EncodedFill is query.AppendValue of the value of the rows that are older than the column. It is empty for NULL.
	EncodedFill []byte `json:"fill,omitempty"`
}

// Publication says which changes of a table one publication includes.
type Publication struct {
	Name  string `json:"name"`
	Kinds []Kind `json:"kinds"`
}

// GetQualifiedName returns the name under which a Slot selects t.
func (t *Table) GetQualifiedName() string {
	if t.Schema == "" {
		return t.Name
	}
	return t.Schema + "." + t.Name
}

// IsPublished reports whether one of the publications with the given names includes the events of t with kind.
func (t *Table) IsPublished(names []string, kind Kind) bool {
	return slices.ContainsFunc(t.Publications, func(publication Publication) bool {
		return slices.Contains(names, publication.Name) && slices.Contains(publication.Kinds, kind)
	})
}

// HasKey reports whether some columns identify a row.
func (t *Table) HasKey() bool {
	for _, column := range t.Columns {
		if column.IsKey {
			return true
		}
	}
	return false
}

// IsSameValue reports whether two values have the same storage class and bits.
func IsSameValue(left, right query.Value) bool {
	switch kind := left.Kind(); {
	case kind != right.Kind():
		return false
	case kind == query.KindInteger:
		return left.Integer() == right.Integer()
	case kind == query.KindReal:
		return math.Float64bits(left.Real()) == math.Float64bits(right.Real())
	}
	return bytes.Equal(left.Bytes(), right.Bytes())
}
