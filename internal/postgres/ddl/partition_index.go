package ddl

import (
	"cmp"
	"slices"

	"quorate/internal/postgres/catalog"
)

// refreshKeyIndex gives parent an index on its partition key, unless one of its own starts with that. It does the job of
// PostgreSQL's pruning, since one table of SQLite has the rows of all partitions.
func refreshKeyIndex(c *change, parent *catalog.Relation) {
	partitioning, former := *parent.Partitioning, c.before.FindRelationByOID(parent.OID)
	isRewritten := former != nil && former.Storage != parent.Storage && former.Partitioning.IndexStorage == partitioning.IndexStorage
	switch {
	case slices.ContainsFunc(c.Scope.ListIndexes(parent.OID), func(index *catalog.Relation) bool {
		definition := index.Index
		return (index.Storage != 0 || definition.IsPrimary) && definition.Predicate == nil && !definition.HasEqualNulls && definition.Keys[0].Column == partitioning.Columns[0]
	}):
		partitioning.IndexStorage = 0
	case partitioning.IndexStorage == 0 || isRewritten:
		partitioning.IndexStorage = c.editor.AllocateStorage()
	}
	if partitioning.IndexStorage != parent.Partitioning.IndexStorage {
		c.editRelation(parent.OID, func(table *catalog.Relation) { table.Partitioning = &partitioning })
	}
}

// getKeyIndexChange takes the change of a table.
func (r relationChange) getKeyIndexChange() relationChange {
	return relationChange{cmp.Or(r.before.GetPartitionKeyIndex(), &catalog.Relation{}), cmp.Or(r.after.GetPartitionKeyIndex(), &catalog.Relation{})}
}
