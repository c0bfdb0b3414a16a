package catalog

// GetPartitionKeyIndex returns the index for Partitioning.IndexStorage, or nil. It is no object of the catalog.
func (r *Relation) GetPartitionKeyIndex() *Relation {
	if r.Partitioning == nil || r.Partitioning.IndexStorage == 0 {
		return nil
	}
	column := r.GetColumn(r.Partitioning.Columns[0])
	index := &Index{Table: r.OID, Method: "btree", Keys: []IndexKey{{Column: column.Number, Name: column.Name, Type: column.Type}}}
	return &Relation{Kind: KindIndex, Storage: r.Partitioning.IndexStorage, Index: index}
}
