package catalog

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
)

// The SQLite tables of the catalog. Their layout is persisted.
const (
	// TableName has one row for the catalog, one for all roles, one for each database and one for each object. See Row.
	TableName = StoragePrefix + "catalog"
	// SequenceTableName has the state of each sequence. The values up to reserved_value may also have been
	// returned to clients.
	SequenceTableName = StoragePrefix + "sequences"

	// NotificationTableName has the recent notifications in the order of their commits, and
	// PendingNotificationTableName those whose place in that order is not known yet.
	NotificationTableName        = StoragePrefix + "notifications"
	PendingNotificationTableName = StoragePrefix + "pending_notifications"
	notificationColumns          = ` (id INTEGER PRIMARY KEY, time INTEGER NOT NULL, transaction_id INTEGER NOT NULL, database TEXT NOT NULL,
	channel TEXT NOT NULL, payload TEXT NOT NULL, process_id INTEGER NOT NULL)`
	// CreateTablesSQL creates all these tables.
	CreateTablesSQL = "CREATE TABLE " + TableName + ` (database INTEGER NOT NULL, oid INTEGER NOT NULL, version INTEGER NOT NULL,
kind TEXT NOT NULL, definition TEXT NOT NULL, UNIQUE (database, oid));
CREATE TABLE ` + SequenceTableName + ` (storage INTEGER PRIMARY KEY, last_value INTEGER NOT NULL, is_called INTEGER NOT NULL,
reserved_value INTEGER NOT NULL);
CREATE TABLE ` + NotificationTableName + notificationColumns + ";\nCREATE TABLE " + PendingNotificationTableName + notificationColumns
)

// formatVersion covers the definitions, the tables and the stored forms of values.
const formatVersion = 1

// The values of Row.Kind.
const (
	rowCatalog   = "catalog"
	rowRoles     = "roles"
	rowDatabase  = "database"
	rowSchema    = "schema"
	rowRelation  = "relation"
	rowType      = "type"
	rowRoutine   = "routine"
	rowTrigger   = "trigger"
	rowExtension = "extension"
)

// RowKey identifies a row of TableName. OID is 0 for a database, and both fields are 0 for the catalog.
type RowKey struct{ Database, OID OID }

// Row is a row of TableName.
type Row struct {
	RowKey
	// Version is the Catalog.Version that last wrote the row. That of a database changes with any of its objects.
	Version uint64
	// Kind is empty for a row that an Editor has deleted.
	Kind string
	// Definition is a JSON document.
	Definition []byte
}

type catalogDefinition struct {
	FormatVersion int `json:"format_version"`
	NextStorage   OID `json:"next_storage"`
}

// Finish ends the changes, and returns the rows to replace or delete, sorted by key.
func (e *Editor) Finish() ([]Row, error) {
	for _, database := range e.databases {
		if database.Version == e.Version {
			database.isSealed = true
		}
	}
	e.changedKeys[RowKey{}] = true
	keys := slices.SortedFunc(maps.Keys(e.changedKeys), func(left, right RowKey) int {
		return cmp.Or(cmp.Compare(left.Database, right.Database), cmp.Compare(left.OID, right.OID))
	})
	rows := make([]Row, len(keys))
	for index, key := range keys {
		kind, definition := e.getDefinition(key)
		encoded, err := json.Marshal(definition)
		if err != nil {
			return nil, fmt.Errorf("encode object %d of database %d: %w", key.OID, key.Database, err)
		}
		rows[index] = Row{RowKey: key, Version: e.Version, Kind: kind, Definition: encoded}
	}
	return rows, nil
}

func (e *Editor) getDefinition(key RowKey) (kind string, definition any) {
	database := e.databases[key.Database]
	switch {
	case key == rolesKey:
		return rowRoles, e.Roles.defined
	case key.Database == 0:
		return rowCatalog, catalogDefinition{formatVersion, e.NextStorage}
	case database == nil:
		return "", nil
	case key.OID == 0:
		return rowDatabase, database
	}
	switch object := database.objects[key.OID].(type) {
	case *Schema:
		return rowSchema, object
	case *Relation:
		return rowRelation, object
	case *UserType:
		return rowType, object
	case *Routine:
		return rowRoutine, object
	case *Trigger:
		return rowTrigger, object
	case *Extension:
		return rowExtension, object
	}
	return "", nil
}

// Decoder builds a Catalog from the rows of TableName, in the order of their keys.
type Decoder struct {
	// Previous is any other catalog. The definitions that have not changed since are not decoded again.
	Previous *Catalog
	Result   *Catalog
}

// AddRow decodes row, which it does not retain.
func (d *Decoder) AddRow(row *Row) error {
	if err := d.decodeRow(row); err != nil {
		return fmt.Errorf("decode the %s with OID %d in database %d of table %s: %w", row.Kind, row.OID, row.Database, TableName, err)
	}
	return nil
}

func (d *Decoder) decodeRow(row *Row) error {
	if (row.Kind == rowCatalog) != (d.Result == nil) {
		return fmt.Errorf("the first row, and no other, must have the kind %s", rowCatalog)
	}
	switch row.Kind {
	case rowCatalog:
		return d.decodeCatalog(row)
	case rowRoles:
		if d.Result.Roles.version = row.Version; d.Previous.Roles.version == row.Version {
			d.Result.Roles = d.Previous.Roles
			return nil
		}
		return json.Unmarshal(row.Definition, &d.Result.Roles.defined)
	case rowDatabase:
		if previous := d.Previous.databases[row.Database]; previous != nil && previous.Version == row.Version {
			d.Result.databases[row.Database] = previous
			return nil
		}
		database := newDatabase(Header{})
		database.Version, database.isSealed, d.Result.databases[row.Database] = row.Version, true, database
		return json.Unmarshal(row.Definition, database)
	}
	database, previous := d.Result.databases[row.Database], d.Previous.databases[row.Database]
	if database == nil {
		return fmt.Errorf("the row of its database is missing")
	}
	if database == previous {
		return nil
	}
	if previous != nil && previous.objects[row.OID] != nil && previous.objects[row.OID].GetHeader().version == row.Version {
		database.addObject(previous.objects[row.OID])
		return nil
	}
	object, err := decodeObject(row)
	if err == nil {
		database.addObject(object)
	}
	return err
}

func (d *Decoder) decodeCatalog(row *Row) error {
	var definition catalogDefinition
	if err := json.Unmarshal(row.Definition, &definition); err != nil {
		return err
	}
	if definition.FormatVersion != formatVersion {
		return fmt.Errorf("it has format version %d, this program supports %d", definition.FormatVersion, formatVersion)
	}
	d.Result = &Catalog{Version: row.Version, NextStorage: definition.NextStorage, databases: map[OID]*Database{}}
	return nil
}

func decodeObject(row *Row) (object Object, err error) {
	switch row.Kind {
	case rowSchema:
		object = &Schema{}
	case rowRelation:
		object = &Relation{}
	case rowType:
		object = &UserType{}
	case rowRoutine:
		object = &Routine{}
	case rowTrigger:
		object = &Trigger{}
	case rowExtension:
		object = &Extension{}
	default:
		return nil, fmt.Errorf("its kind is unknown")
	}
	object.GetHeader().version = row.Version
	return object, json.Unmarshal(row.Definition, object)
}
