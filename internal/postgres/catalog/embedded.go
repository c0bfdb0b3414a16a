package catalog

import (
	"encoding/json"
	"slices"

	"github.com/zeebo/xxh3"
)

// EmbeddedRoutine is a function with everything that it needs to run without a catalog. SQLite's definitions of indexes,
// checks and generated columns contain its JSON form, because index builds and restores evaluate them outside of a statement.
type EmbeddedRoutine struct {
	// Routines starts with the function. The others are those that it may call.
	Routines   []*Routine   `json:"routines"`
	Extensions []*Extension `json:"extensions,omitempty"`
	Schemas    []*Schema    `json:"schemas"`
	// IsIndexed makes the function run with the default settings, so that every session computes the same index entries.
	IsIndexed bool `json:"is_indexed,omitempty"`
}

// EncodeEmbeddedRoutine omits what does not affect a call of routines[0].
func (d *Database) EncodeEmbeddedRoutine(routines []*Routine, isIndexed bool) (string, error) {
	embedded := EmbeddedRoutine{IsIndexed: isIndexed}
	addSchema := func(oid OID) {
		if schema := d.FindSchemaByOID(oid); schema != nil && oid != SystemSchemaOID && !slices.ContainsFunc(embedded.Schemas, func(added *Schema) bool { return added.OID == oid }) {
			embedded.Schemas = append(embedded.Schemas, &Schema{Header: Header{OID: oid, Name: schema.Name}})
		}
	}
	copyHeader := func(header Header) Header {
		addSchema(header.Schema)
		return Header{OID: header.OID, Name: header.Name, Schema: header.Schema}
	}
	for _, routine := range routines {
		copied := *routine
		copied.Header, copied.IsSecurityDefiner = copyHeader(routine.Header), false
		embedded.Routines = append(embedded.Routines, &copied)
	}
	for _, extension := range ListObjects[*Extension](d) {
		embedded.Extensions = append(embedded.Extensions, &Extension{copyHeader(extension.Header)})
	}
	encoded, err := json.Marshal(embedded)
	return string(encoded), err
}

// DecodeEmbeddedRoutine also returns a scope that has only the objects in encoded, and searches all their schemas.
func DecodeEmbeddedRoutine(encoded []byte) (embedded EmbeddedRoutine, scope Scope, _ error) {
	if err := json.Unmarshal(encoded, &embedded); err != nil {
		return embedded, scope, err
	}
	scope.Database = newDatabase(Header{})
	for _, schema := range embedded.Schemas {
		scope.addObject(schema)
		scope.SearchPath = append(scope.SearchPath, schema.OID)
	}
	for _, extension := range embedded.Extensions {
		scope.addObject(extension)
	}
	for _, routine := range embedded.Routines {
		scope.addObject(routine)
	}
	scope.Version, scope.isSealed = xxh3.Hash(encoded), true
	return embedded, scope, nil
}

// ListOverloads returns the routines with name in any schema.
func (d *Database) ListOverloads(name string) []*Routine { return d.routines[name] }
