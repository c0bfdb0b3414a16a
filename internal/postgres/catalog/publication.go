package catalog

import "slices"

// Publication selects tables for logical replication. It is no Object: OIDs are never used again, so it need not notice a dropped
// table or schema. Its slices are shared between versions.
type Publication struct {
	Header
	HasAllTables bool  `json:"has_all_tables,omitempty"`
	Tables       []OID `json:"tables,omitempty"`
	Schemas      []OID `json:"schemas,omitempty"`
	// Actions holds some of insert, update, delete and truncate.
	Actions []string `json:"actions"`
	// UsesPartitionRoot is publish_via_partition_root. The changes of a partition are published under its root in either case.
	UsesPartitionRoot bool `json:"uses_partition_root,omitempty"`
}

// PublicationActions lists the default of Publication.Actions.
var PublicationActions = []string{"insert", "update", "delete", "truncate"}

// FindPublication returns the publication with name, or nil.
func (d *Database) FindPublication(name string) *Publication {
	if index := slices.IndexFunc(d.Publications, func(candidate Publication) bool { return candidate.Name == name }); index >= 0 {
		return &d.Publications[index]
	}
	return nil
}

// IsPublishable reports whether relation is a permanent table of the user that stores its rows.
func (d *Database) IsPublishable(relation *Relation) bool {
	return relation.Kind == KindTable && relation.Storage != 0 && !relation.IsSystem() && !relation.IsUnlogged && relation.Materialization == nil && !d.IsTemporary(relation)
}

// Publishes reports whether publication includes relation.
func (d *Database) Publishes(publication *Publication, relation *Relation) bool {
	return d.IsPublishable(relation) &&
		(publication.HasAllTables || slices.Contains(publication.Schemas, relation.Schema) || slices.Contains(publication.Tables, relation.OID))
}
