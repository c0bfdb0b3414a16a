package introspect

import (
	"math"
	"math/big"
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/query/change"
	"quorate/internal/sql/sqlstate"
)

// ReplicationSource is the part of a Session that describes the version that the statement reads.
type ReplicationSource interface {
	// GetReplicationState returns the log index at which the version is current, and its slots.
	GetReplicationState() (index uint64, slots []change.Slot, err error)
}

func init() {
	define("pg_publication", onCatalog, func(b *builder) {
		for _, publication := range b.scope.Publications {
			b.addRow("oid", publication.OID, "pubname", publication.Name, "pubowner", publication.GetOwner(), "puballtables", publication.HasAllTables,
				"pubviaroot", publication.UsesPartitionRoot, "pubgencols", "n")
			for _, action := range publication.Actions {
				b.setColumns("pub"+action, true)
			}
		}
	})
	defineMemberships("pg_publication_rel", "prpubid", "prrelid", func(publication *catalog.Publication) []catalog.OID { return publication.Tables })
	defineMemberships("pg_publication_namespace", "pnpubid", "pnnspid", func(publication *catalog.Publication) []catalog.OID { return publication.Schemas })
	define("pg_publication_tables", onCatalog, func(b *builder) {
		for _, publication := range b.scope.Publications {
			for _, table := range listPublishedTables(b.scope.Database, &publication) {
				var names []string
				for _, column := range listPublishedColumns(table) {
					names = append(names, column.Name)
				}
				b.addRow("pubname", publication.Name, "schemaname", b.getSchemaName(table), "tablename", table.Name, "attnames", names)
			}
		}
	})
	define("pg_replication_slots", onSession, addReplicationSlots)
	builtin.ImplementRows("pg_get_publication_tables", openPublicationTables)
	implement("pg_get_replica_identity_index", func(c *call) any {
		if table := c.findRelation(0); table != nil && table.FindPrimaryKey() != nil && !table.HasFullIdentity {
			return table.FindPrimaryKey().Index
		}
		return nil
	})
	implement("pg_relation_is_publishable", func(c *call) any {
		if relation := c.findRelation(0); relation != nil {
			return c.scope.IsPublishable(relation)
		}
		return nil
	})
	implement("pg_current_wal_lsn pg_current_wal_insert_lsn pg_current_wal_flush_lsn", func(c *call) any {
		var index uint64
		index, _, c.err = c.session.GetReplicationState()
		return types.NewLSN(change.GetEndLSN(index))
	})
	builtin.Implement("pg_wal_lsn_diff pg_lsn_mi", func(_ *builtin.Call, arguments []query.Value) (query.Value, error) {
		difference := new(big.Int).Sub(big.NewInt(arguments[0].Integer()), big.NewInt(arguments[1].Integer()))
		return types.Numeric.ParseText(&types.Context{}, difference.Append(nil, 10))
	})
}

// defineMemberships defines a table with a row for each existing object that a publication names. The rows are no objects, so they
// take OIDs from the top of the range, which no object reaches.
func defineMemberships(name, publicationColumn, objectColumn string, listOIDs func(*catalog.Publication) []catalog.OID) {
	define(name, onCatalog, func(b *builder) {
		for _, publication := range b.scope.Publications {
			for _, oid := range listOIDs(&publication) {
				if b.scope.FindObject(oid) != nil {
					b.addRow("oid", int64(math.MaxUint32-len(b.rows)), publicationColumn, publication.OID, objectColumn, oid)
				}
			}
		}
	})
}

func listPublishedTables(database *catalog.Database, publication *catalog.Publication) []*catalog.Relation {
	return slices.DeleteFunc(catalog.ListObjects[*catalog.Relation](database), func(table *catalog.Relation) bool { return !database.Publishes(publication, table) })
}

func listPublishedColumns(table *catalog.Relation) []*catalog.Column {
	return slices.DeleteFunc(table.ListColumns(), func(column *catalog.Column) bool { return column.Generated != nil })
}

func openPublicationTables(source *builtin.Call, arguments []query.Value) (builtin.RowSource, error) {
	database, names := source.Session.(Session).GetScope().Database, types.DecodeArray(arguments[0])
	var rows [][]query.Value
	for _, name := range names.IterateElements() {
		publication := database.FindPublication(string(name.Bytes()))
		if publication == nil {
			return nil, query.NewSQLError(sqlstate.UndefinedObject, `publication "%s" does not exist`, name.Bytes())
		}
		for _, table := range listPublishedTables(database, publication) {
			var numbers []int
			for _, column := range listPublishedColumns(table) {
				numbers = append(numbers, column.Number)
			}
			rows = append(rows, []query.Value{query.NewInteger(int64(publication.OID)), query.NewInteger(int64(table.OID)), convertList(types.Int2Vector, numbers), {}})
		}
	}
	return iterateRows(rows), nil
}

// addReplicationSlots leaves NULL what only the members' logs and streams know.
func addReplicationSlots(b *builder) {
	var slots []change.Slot
	_, slots, b.err = b.session.GetReplicationState()
	for _, slot := range slots {
		if database := b.session.GetCatalog().FindDatabase(slot.Database); database != nil && slot.Plugin != "" && slot.ConfirmedIndex > 0 {
			lsn := types.NewLSN(change.GetEndLSN(slot.GetFloorIndex()))
			b.addRow("slot_name", slot.Name, "plugin", slot.Plugin, "slot_type", "logical", "datoid", database.OID, "database", slot.Database, "temporary", false,
				"restart_lsn", lsn, "confirmed_flush_lsn", lsn, "two_phase", false, "conflicting", false, "failover", true, "synced", false)
		}
	}
}
