package catalog

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sync"
)

// Database is one PostgreSQL database at one version.
type Database struct {
	Header
	// Version is drawn at random with each change of the database or its objects. A counter could give a
	// discarded change and its replacement the same value.
	Version uint64 `json:"-"`
	// NextOID is greater than the OID of every object that the database has had.
	NextOID OID `json:"next_oid"`
	// LinguisticCollations, DefaultPrivileges and Publications are shared between versions.
	LinguisticCollations []string            `json:"linguistic_collations,omitempty"`
	DefaultPrivileges    []DefaultPrivileges `json:"default_privileges,omitempty"`
	Publications         []Publication       `json:"publications,omitempty"`

	// SessionDefaults holds, as name=value, the settings of ALTER DATABASE under PublicRoleOID, and those of ALTER ROLE
	// ... IN DATABASE under the role. It is shared too.
	SessionDefaults map[OID][]string `json:"session_defaults,omitempty"`

	objects map[OID]Object
	names   map[objectName]Object
	// dependents holds, sorted, the objects that reference each OID. The slices are shared between versions.
	dependents map[OID][]OID
	// owners holds the object of each secondary OID: a row type, an array type or a constraint.
	owners map[OID]OID
	// routines holds the overloads of each name.
	routines map[string][]*Routine
	// storages holds the relation of each storage.
	storages map[OID]OID
	// tablesByConstraint holds, sorted, the tables that have a constraint of each name. The slices are shared too.
	tablesByConstraint map[string][]OID
	schemaOIDs         []OID
	// checkedTables holds, sorted, the tables for which Relation.HasCheckedConstraints is true, and the partitions with foreign keys.
	checkedTables []OID
	// temporarySchemas is keyed by Schema.SessionID.
	temporarySchemas map[uint64]OID
	// temporaryRoutines is set only by WithTemporaryRoutines.
	temporaryRoutines []*Routine
	// dataTypes caches GetType once isSealed is set, which ends all changes.
	dataTypes *sync.Map
	isSealed  bool
}

type namespace uint8

const (
	schemaNamespace namespace = iota
	relationNamespace
	typeNamespace
	extensionNamespace
	// unnamedNamespace holds the routines and triggers, whose names are not unique.
	unnamedNamespace
)

type objectName struct {
	namespace namespace
	schema    OID
	name      string
}

func getObjectName(object Object) objectName {
	header := object.GetHeader()
	name := objectName{schema: header.Schema, name: header.Name}
	switch object.(type) {
	case *Relation:
		name.namespace = relationNamespace
	case *UserType:
		name.namespace = typeNamespace
	case *Extension:
		name = objectName{namespace: extensionNamespace, name: header.Name}
	case *Routine, *Trigger:
		name = objectName{namespace: unnamedNamespace}
	}
	return name
}

func listSecondaryOIDs(object Object) []OID {
	if extension, isExtension := object.(*Extension); isExtension {
		return extension.ListTypeOIDs()
	}
	var oids []OID
	switch object := object.(type) {
	case *Relation:
		if object.RowType != 0 {
			oids = append(oids, object.RowType, object.RowType+1)
		}
		for _, constraint := range object.Constraints {
			oids = append(oids, constraint.OID)
		}
	case *UserType:
		if oids = append(oids, object.ArrayOID); object.Domain != nil {
			for _, constraint := range object.Domain.Constraints {
				oids = append(oids, constraint.OID)
			}
		}
	}
	return oids
}

func newDatabase(header Header) *Database {
	return &Database{
		Header: header, objects: map[OID]Object{}, names: map[objectName]Object{}, dependents: map[OID][]OID{}, owners: map[OID]OID{},
		storages: map[OID]OID{}, tablesByConstraint: map[string][]OID{}, NextOID: FirstUserOID, routines: map[string][]*Routine{},
		temporarySchemas: map[uint64]OID{}, dataTypes: &sync.Map{},
	}
}

func (d *Database) clone() *Database {
	cloned := *d
	cloned.objects, cloned.names, cloned.dependents, cloned.owners = maps.Clone(d.objects), maps.Clone(d.names), maps.Clone(d.dependents), maps.Clone(d.owners)
	cloned.storages, cloned.tablesByConstraint = maps.Clone(d.storages), maps.Clone(d.tablesByConstraint)
	cloned.routines, cloned.temporarySchemas = maps.Clone(d.routines), maps.Clone(d.temporarySchemas)
	cloned.Version, cloned.temporaryRoutines, cloned.dataTypes, cloned.isSealed = 0, nil, &sync.Map{}, false
	return &cloned
}

// listReferencedOIDs omits the object itself, and its schema, which would have very long lists of dependents.
func listReferencedOIDs(object Object) (oids []OID) {
	header := object.GetHeader()
	for _, reference := range object.ListReferences() {
		if reference.OID != header.OID && reference.OID != header.Schema {
			oids = append(oids, reference.OID)
		}
	}
	slices.Sort(oids)
	return slices.Compact(oids)
}

// insertOID leaves the elements of sorted unchanged, as does deleteOID.
func insertOID(sorted []OID, oid OID) []OID {
	index, _ := slices.BinarySearch(sorted, oid)
	return slices.Insert(slices.Clip(sorted), index, oid)
}

func deleteOID(sorted []OID, oid OID) []OID {
	if len(sorted) == 1 {
		return nil
	}
	index, _ := slices.BinarySearch(sorted, oid)
	return slices.Concat(sorted[:index], sorted[index+1:])
}

func updateList[Key comparable](lists map[Key][]OID, key Key, oid OID, update func([]OID, OID) []OID) {
	if lists[key] = update(lists[key], oid); lists[key] == nil {
		delete(lists, key)
	}
}

// updateLists applies insertOID or deleteOID to each list that holds object.
func (d *Database) updateLists(object Object, update func([]OID, OID) []OID) {
	oid := object.GetHeader().OID
	for _, referenced := range listReferencedOIDs(object) {
		updateList(d.dependents, referenced, oid, update)
	}
	if d.IsTemporary(object) {
		updateList(d.dependents, object.GetHeader().Schema, oid, update)
	}
	switch object := object.(type) {
	case *Schema:
		if d.schemaOIDs = update(d.schemaOIDs, oid); d.objects[oid] == nil {
			delete(d.temporarySchemas, object.SessionID)
			delete(d.dependents, oid)
		} else if object.SessionID != 0 {
			d.temporarySchemas[object.SessionID] = oid
		}
	case *Relation:
		if object.HasCheckedConstraints() || object.ListPartitionKeys() != nil {
			d.checkedTables = update(d.checkedTables, oid)
		}
		for _, constraint := range object.Constraints {
			updateList(d.tablesByConstraint, constraint.Name, oid, update)
		}
	}
}

func (d *Database) addObject(object Object) {
	d.indexRoutine(object)
	oid := object.GetHeader().OID
	d.objects[oid], d.names[getObjectName(object)] = object, object
	for _, secondary := range listSecondaryOIDs(object) {
		d.owners[secondary] = oid
	}
	if relation, isRelation := object.(*Relation); isRelation && relation.Storage != 0 {
		d.storages[relation.Storage] = oid
	}
	d.updateLists(object, insertOID)
}

func (d *Database) removeObject(oid OID) {
	object := d.objects[oid]
	if object == nil {
		return
	}
	d.unindexRoutine(object)
	delete(d.objects, oid)
	delete(d.names, getObjectName(object))
	for _, secondary := range listSecondaryOIDs(object) {
		delete(d.owners, secondary)
	}
	if relation, isRelation := object.(*Relation); isRelation {
		delete(d.storages, relation.Storage)
	}
	d.updateLists(object, deleteOID)
}

// system holds the objects that every database shares.
var system = newDatabase(Header{})

func init() {
	RegisterSystemObjects(
		&Schema{Header: Header{OID: SystemSchemaOID, Name: "pg_catalog", Comment: "system catalog schema"}},
		&Schema{Header: Header{OID: InformationSchemaOID, Name: "information_schema"}})
}

// RegisterSystemObjects adds objects to every database. Only the init function of a package may call it.
func RegisterSystemObjects(objects ...Object) {
	for _, object := range objects {
		system.addObject(object)
	}
}

// FindObject returns the object with the given OID, or nil.
func (d *Database) FindObject(oid OID) Object {
	if oid >= TemporaryRoutineSchemaOID {
		return d.findTemporaryObject(oid)
	}
	return cmp.Or(d.objects[oid], system.objects[oid])
}

// FindStorage returns the relation with the given storage, or nil.
func (d *Database) FindStorage(storage OID) *Relation {
	return d.FindRelationByOID(d.storages[storage])
}

// FindOwner returns the object whose row type, array type or constraint has the given OID, or nil.
func (d *Database) FindOwner(oid OID) Object {
	return d.FindObject(cmp.Or(d.owners[oid], system.owners[oid]))
}

func findByOID[T Object](d *Database, oid OID) T {
	found, _ := d.FindObject(oid).(T)
	return found
}

func findByName[T Object](d *Database, name objectName) T {
	found, _ := cmp.Or(d.names[name], system.names[name]).(T)
	return found
}

// FindSchemaByOID returns the schema with the given OID, or nil.
func (d *Database) FindSchemaByOID(oid OID) *Schema { return findByOID[*Schema](d, oid) }

// FindRelationByOID returns the relation with the given OID, or nil.
func (d *Database) FindRelationByOID(oid OID) *Relation { return findByOID[*Relation](d, oid) }

// FindTypeByOID returns the user type with the given OID, or nil. FindOwner resolves that of its array.
func (d *Database) FindTypeByOID(oid OID) *UserType { return findByOID[*UserType](d, oid) }

// FindSchema returns the schema with the given name, or nil.
func (d *Database) FindSchema(name string) *Schema {
	return findByName[*Schema](d, objectName{schemaNamespace, 0, name})
}

// FindRelation returns the relation with the given name in schema, or nil.
func (d *Database) FindRelation(schema OID, name string) *Relation {
	return findByName[*Relation](d, objectName{relationNamespace, schema, name})
}

// FindType returns the user type with the given name in schema, or nil.
func (d *Database) FindType(schema OID, name string) *UserType {
	return findByName[*UserType](d, objectName{typeNamespace, schema, name})
}

// ListObjects returns the objects of type T, including the system's, sorted by OID.
func ListObjects[T Object](d *Database) (objects []T) {
	for _, source := range [...]*Database{system, d} {
		for _, object := range source.objects {
			if typed, matches := object.(T); matches {
				objects = append(objects, typed)
			}
		}
	}
	slices.SortFunc(objects, func(left, right T) int { return cmp.Compare(left.GetHeader().OID, right.GetHeader().OID) })
	return objects
}

// ListSchemas returns the schemas, including the system's.
func (d *Database) ListSchemas() (schemas []*Schema) {
	for _, oid := range slices.Concat(system.schemaOIDs, d.schemaOIDs) {
		schemas = append(schemas, d.FindSchemaByOID(oid))
	}
	return schemas
}

// ListTablesWithConstraint returns the tables, in any schema, that have a constraint with the given name.
func (d *Database) ListTablesWithConstraint(name string) (tables []*Relation) {
	for _, oid := range d.tablesByConstraint[name] {
		tables = append(tables, d.FindRelationByOID(oid))
	}
	return tables
}

// HasCheckedConstraints reports whether package engine enforces any constraint.
func (d *Database) HasCheckedConstraints() bool { return len(d.checkedTables) > 0 }

// ListUserObjects yields the objects that are not the system's, in no order.
func (d *Database) ListUserObjects() iter.Seq[Object] { return maps.Values(d.objects) }

// ListDependents returns the other objects that reference oid, sorted by OID. It omits the members of a schema
// that is not temporary.
func (d *Database) ListDependents(oid OID) []Object {
	objects := make([]Object, len(d.dependents[oid]))
	for index, dependent := range d.dependents[oid] {
		objects[index] = d.objects[dependent]
	}
	return objects
}

// ListIndexes returns the indexes of table, sorted by OID.
func (d *Database) ListIndexes(table OID) (indexes []*Relation) {
	for _, dependent := range d.dependents[table] {
		if relation := d.FindRelationByOID(dependent); relation != nil && relation.Index != nil && relation.Index.Table == table {
			indexes = append(indexes, relation)
		}
	}
	return indexes
}

// TableConstraint is a constraint with its table.
type TableConstraint struct {
	Table *Relation
	*Constraint
}

// FindConstraintByOID returns the constraint with the given OID, or the zero value.
func (d *Database) FindConstraintByOID(oid OID) TableConstraint {
	if table, isRelation := d.FindOwner(oid).(*Relation); isRelation {
		return TableConstraint{table, table.findConstraint(func(constraint *Constraint) bool { return constraint.OID == oid })}
	}
	return TableConstraint{}
}

// ListReferencingKeys returns the foreign keys that reference table, including its own.
func (d *Database) ListReferencingKeys(table OID) (keys []TableConstraint) {
	for _, oid := range append([]OID{table}, d.dependents[table]...) {
		if child := d.FindRelationByOID(oid); child != nil {
			for index := range child.Constraints {
				if constraint := &child.Constraints[index]; constraint.ForeignKey != nil && constraint.ForeignKey.Table == table {
					keys = append(keys, TableConstraint{child, constraint})
				}
			}
		}
	}
	return keys
}
