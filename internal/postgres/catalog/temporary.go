package catalog

import (
	"encoding/json"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"
)

// The temporary relations and types of a session are ordinary objects in a schema of its own, so they survive a leader
// change. Its temporary functions travel with each statement instead: an ORM may define one for a single INSERT, and a
// schema change makes every connection of the cluster load the schema again.

// TemporarySchemaName stands for the temporary schema of the session.
const TemporarySchemaName = "pg_temp"

// TemporaryRoutineSchemaOID is the schema of the temporary functions, which have greater OIDs. pg_namespace lacks it.
const TemporaryRoutineSchemaOID OID = 0xf000_0000

var temporaryRoutineSchema = &Schema{Header: Header{
	OID: TemporaryRoutineSchemaOID, Name: TemporarySchemaName, ACL: ACL{{Grantee: PublicRoleOID, Privileges: ClassSchema.All}},
}}

// NewTemporarySchema returns the schema of the session with the given query.Statement.SessionID.
func NewTemporarySchema(oid OID, sessionID uint64) *Schema {
	return &Schema{Header{OID: oid, Name: TemporarySchemaName + "_" + strconv.FormatUint(sessionID, 10), ACL: temporaryRoutineSchema.ACL}, sessionID}
}

// FindTemporarySchema returns the OID of the schema of a session, or 0.
func (d *Database) FindTemporarySchema(sessionID uint64) OID { return d.temporarySchemas[sessionID] }

// IsTemporary reports whether object is in the temporary schema of any session.
func (d *Database) IsTemporary(object Object) bool {
	schema := d.FindSchemaByOID(object.GetHeader().Schema)
	return schema != nil && schema.SessionID != 0
}

// EncodeRoutines returns "" for no routines.
func EncodeRoutines(routines []*Routine) (string, error) {
	if len(routines) == 0 {
		return "", nil
	}
	encoded, err := json.Marshal(routines)
	return string(encoded), err
}

// WithTemporaryRoutines returns d, which no Editor may be changing, with the routines that EncodeRoutines has encoded.
// It omits those that use an object which has been dropped since.
func (d *Database) WithTemporaryRoutines(encoded string) (*Database, error) {
	extended := new(*d)
	extended.Version ^= xxh3.HashString(encoded)
	if err := json.Unmarshal([]byte(encoded), &extended.temporaryRoutines); err != nil {
		return nil, err
	}
	extended.temporaryRoutines = slices.DeleteFunc(extended.temporaryRoutines, func(routine *Routine) bool {
		return slices.ContainsFunc(routine.ListReferences(), func(used Reference) bool { return d.FindObject(used.OID) == nil && d.FindOwner(used.OID) == nil })
	})
	return extended, nil
}

// ListTemporaryRoutines returns a copy of the list that WithTemporaryRoutines has added, sorted by OID.
func (d *Database) ListTemporaryRoutines() []*Routine { return slices.Clone(d.temporaryRoutines) }

func (d *Database) findTemporaryObject(oid OID) Object {
	if oid == TemporaryRoutineSchemaOID {
		return temporaryRoutineSchema
	}
	if index := slices.IndexFunc(d.temporaryRoutines, func(routine *Routine) bool { return routine.OID == oid }); index >= 0 {
		return d.temporaryRoutines[index]
	}
	return nil
}

// FindSchema is Database.FindSchema, but also resolves TemporarySchemaName.
func (s Scope) FindSchema(name string) *Schema {
	switch {
	case name != TemporarySchemaName:
		return s.Database.FindSchema(name)
	case s.TemporarySchema != 0:
		return s.FindSchemaByOID(s.TemporarySchema)
	case len(s.temporaryRoutines) > 0:
		return temporaryRoutineSchema
	}
	return nil
}

// isForeignSchema reports whether schema holds the temporary objects of another session than that of s.
func (s Scope) isForeignSchema(schema *Schema) bool {
	return schema.SessionID != 0 && s.Actor != nil && schema.OID != s.TemporarySchema
}
