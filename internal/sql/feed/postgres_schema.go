package feed

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/introspect"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/query/change"
	"quorate/internal/sql/btree"
	"quorate/internal/sql/fileformat"
)

// loadCatalog leaves l.catalog nil if the file has none.
func (l *schemaLoader) loadCatalog() error {
	const databaseField, oidField, versionField, kindField, definitionField = 0, 1, 2, 3, 4
	stored := l.storedByName[catalog.TableName]
	if stored == nil || l.catalog != nil {
		return nil
	}
	var rows []catalog.Row
	err := l.file.VisitRows(stored.root, func(rowid int64, record []byte) error {
		fields := btree.AppendValues(nil, record)
		if len(fields) <= definitionField {
			return fmt.Errorf("%w: row %d of %s has %d fields", fileformat.ErrMalformed, rowid, stored.name, len(fields))
		}
		rows = append(rows, catalog.Row{
			RowKey:  catalog.RowKey{Database: catalog.OID(fields[databaseField].Integer()), OID: catalog.OID(fields[oidField].Integer())},
			Version: uint64(fields[versionField].Integer()), Kind: string(fields[kindField].Bytes()), Definition: bytes.Clone(fields[definitionField].Bytes()),
		})
		return nil
	})
	slices.SortFunc(rows, func(left, right catalog.Row) int {
		return cmp.Or(cmp.Compare(left.Database, right.Database), cmp.Compare(left.OID, right.OID))
	})
	decoder := catalog.Decoder{Previous: cmp.Or(l.previous.catalog, catalog.Empty)}
	for index := 0; index < len(rows) && err == nil; index++ {
		err = decoder.AddRow(&rows[index])
	}
	l.catalog, l.catalogRoot = decoder.Result, stored.root
	return err
}

func (l *schemaLoader) addPostgresTables(databaseName string) error {
	if err := l.loadCatalog(); err != nil || l.catalog == nil {
		return err
	}
	database := l.catalog.FindDatabase(databaseName)
	if database == nil {
		return nil
	}
	context := &types.Context{Catalog: introspect.Resolver{Scope: &catalog.Scope{Database: database}}}
	for _, relation := range catalog.ListObjects[*catalog.Relation](database) {
		if relation.Kind != catalog.KindTable || relation.IsSystem() || relation.Storage == 0 || database.IsTemporary(relation) {
			continue
		}
		stored := l.storedByName[relation.GetSource()]
		if stored == nil {
			return fmt.Errorf("table %s has the storage %s, which sqlite_schema lacks", relation.Name, relation.GetSource())
		}
		added, err := l.newTable(change.Table{
			Database: databaseName, Schema: database.FindSchemaByOID(relation.Schema).Name, OID: relation.OID, Name: relation.Name,
			HasFullIdentity: relation.HasFullIdentity, Publications: listPublications(database, relation),
		}, stored)
		if err != nil {
			return err
		}
		if added.context = context; len(added.layout.columns) < len(relation.Columns) {
			return fmt.Errorf("table %s has %d columns, and its storage %d", relation.Name, len(relation.Columns), len(added.layout.columns))
		}
		if err := added.addPostgresColumns(database, relation); err != nil {
			return fmt.Errorf("table %s: %w", relation.Name, err)
		}
		l.tables = append(l.tables, added)
	}
	return nil
}

var kindsByAction = map[string]change.Kind{"insert": change.KindInsert, "update": change.KindUpdate, "delete": change.KindDelete, "truncate": change.KindTruncate}

func listPublications(database *catalog.Database, relation *catalog.Relation) (listed []change.Publication) {
	for _, publication := range database.Publications {
		if !database.Publishes(&publication, relation) {
			continue
		}
		added := change.Publication{Name: publication.Name}
		for _, action := range publication.Actions {
			added.Kinds = append(added.Kinds, kindsByAction[action])
		}
		listed = append(listed, added)
	}
	return listed
}

func (t *table) addPostgresColumns(database *catalog.Database, relation *catalog.Relation) error {
	columns, key := relation.ListColumns(), relation.FindPrimaryKey()
	for index, column := range columns {
		dataType := database.GetType(column.Type)
		added := change.Column{
			Name: column.Name, Number: column.Number, Type: dataType.FormatName(column.Modifier), TypeOID: column.Type,
			Modifier: column.Modifier, ValueTypeOID: dataType.GetBase().OID, IsKey: key != nil && slices.Contains(key.Columns, column.Number),
		}
		if dataType.OID >= catalog.FirstUserOID {
			added.TypeSchema, added.TypeName = database.FindSchemaByOID(database.GetTypeSchema(dataType.OID)).Name, dataType.Name
		}
		t.addColumn(added, t.layout.columns[column.Number-1])
		if !dataType.GetBase().NeedsCatalog() {
			continue
		}
		if t.formattedTypes == nil {
			t.formattedTypes = make([]*types.Type, len(columns))
		}
		t.formattedTypes[index], t.Columns[index].ValueTypeOID = dataType, 0
		if fill, _, err := t.formatValue(nil, index, t.getStoredFill(index)); err != nil {
			return err
		} else if fill.Kind() != query.KindNull {
			t.Columns[index].EncodedFill = query.AppendValue(nil, fill)
		}
	}
	return nil
}
