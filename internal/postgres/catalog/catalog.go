package catalog

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
)

// Catalog is the state of all PostgreSQL databases at one version.
type Catalog struct {
	// Version is drawn at random with each change. It is 0 for a SQLite file without TableName.
	Version uint64
	// NextStorage is greater than every storage and every OID of a database that was ever assigned.
	NextStorage OID
	Roles       Roles

	databases map[OID]*Database
}

// Empty is the catalog of an upgraded cluster whose SQLite file has no TableName.
var Empty = &Catalog{NextStorage: FirstUserOID, databases: map[OID]*Database{}}

// Initial is the same for a new cluster. Its database is stored with the first change, so that a cluster that uses only
// SQLite's dialect has no additional tables.
var Initial = func() *Catalog {
	const postgresOID, initialVersion = 5, 1
	editor := Empty.Edit()
	editor.Version = initialVersion
	editor.addDatabase(Header{OID: postgresOID, Name: "postgres", Comment: "default administrative connection database"}).isSealed = true
	editor.Version = 0
	return editor.Catalog
}()

// FindDatabase returns the database with the given name, or nil.
func (c *Catalog) FindDatabase(name string) *Database {
	for _, database := range c.databases {
		if database.Name == name {
			return database
		}
	}
	return nil
}

// ListDatabases returns the databases, sorted by OID.
func (c *Catalog) ListDatabases() []*Database {
	return slices.SortedFunc(maps.Values(c.databases), func(left, right *Database) int { return cmp.Compare(left.OID, right.OID) })
}

// Editor derives a catalog from another, which it leaves unchanged. Its lookups see its own changes.
type Editor struct {
	*Catalog
	changedKeys map[RowKey]bool
}

// Edit returns an Editor that starts from c.
func (c *Catalog) Edit() *Editor {
	// The version is positive as a SQLite integer, and differs from that of the database in Initial.
	next := &Catalog{Version: 2 + rand.Uint64N(1<<62), NextStorage: c.NextStorage, Roles: c.Roles, databases: maps.Clone(c.databases)}
	e := &Editor{Catalog: next, changedKeys: map[RowKey]bool{}}
	for oid := range c.databases {
		if c.Version == 0 { // Nothing is stored yet.
			e.PutObject(oid, new(*c.databases[oid].FindSchemaByOID(PublicSchemaOID)))
		}
	}
	return e
}

// AllocateStorage returns a value for Relation.Storage that no database has used.
func (e *Editor) AllocateStorage() OID {
	e.NextStorage++
	return e.NextStorage - 1
}

// AllocateOID returns an OID that d, a result of Editor.EditDatabase, has never used. Results show OIDs, so a counter
// for all databases would make a transaction that defines an object conflict with the definitions in any other.
func (d *Database) AllocateOID() OID {
	d.NextOID++
	return d.NextOID - 1
}

// EditDatabase returns the editor's own copy of the database with the given OID. The caller may assign its Header.
func (e *Editor) EditDatabase(oid OID) *Database {
	if e.databases[oid].Version != e.Version {
		e.databases[oid] = e.databases[oid].clone()
		e.databases[oid].Version, e.changedKeys[RowKey{Database: oid}] = e.Version, true
	}
	return e.databases[oid]
}

// CreateDatabase adds a database with the schema public.
func (e *Editor) CreateDatabase(name string) *Database {
	return e.addDatabase(Header{OID: e.AllocateStorage(), Name: name})
}

func (e *Editor) addDatabase(header Header) *Database {
	database := newDatabase(header)
	database.Version, e.databases[database.OID], e.changedKeys[RowKey{Database: database.OID}] = e.Version, database, true
	e.PutObject(database.OID, &Schema{Header: Header{
		OID: PublicSchemaOID, Name: "public", Comment: "standard public schema", OwnerRole: DatabaseOwnerOID,
		ACL: ClassSchema.NewDefaultACL(DatabaseOwnerOID).Add(Grant{Grantee: PublicRoleOID, Privileges: PrivilegeUsage}),
	}})
	return database
}

// DropDatabase removes a database and its objects.
func (e *Editor) DropDatabase(oid OID) {
	for objectOID := range e.databases[oid].objects {
		e.changedKeys[RowKey{oid, objectOID}] = true
	}
	e.changedKeys[RowKey{Database: oid}] = true
	delete(e.databases, oid)
}

// PutObject adds object to a database, or replaces the one with its OID. The caller must not change it afterwards.
func (e *Editor) PutObject(database OID, object Object) {
	e.DeleteObject(database, object.GetHeader().OID)
	object.GetHeader().version = e.Version
	e.databases[database].addObject(object)
}

// DeleteObject removes an object from a database, whatever references it.
func (e *Editor) DeleteObject(database, oid OID) {
	e.EditDatabase(database).removeObject(oid)
	e.changedKeys[RowKey{database, oid}] = true
}
