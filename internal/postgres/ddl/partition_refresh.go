package ddl

import (
	"reflect"
	"slices"

	"quorate/internal/postgres/catalog"
)

// refreshPartition derives the columns, the query, the inherited constraints and the indexes of partition from parent.
func refreshPartition(c *change, parent, partition *catalog.Relation) {
	refreshed := partition.Clone()
	refreshed.Columns = slices.Clone(parent.Columns)
	for index := range refreshed.Columns {
		column, former := &refreshed.Columns[index], findFormerColumn(c, partition, &parent.Columns[index])
		column.IsInherited, column.Comment, column.ACL, column.MissingValue = true, former.Comment, former.ACL, ""
		if hasOwnDefault(c, parent, former, column) {
			column.Default, column.DefaultOID = former.Default, former.DefaultOID
		} else if column.DefaultOID != 0 {
			if column.DefaultOID = former.DefaultOID; column.DefaultOID == 0 {
				column.DefaultOID = c.Scope.AllocateOID()
			}
		}
		column.Generated = removeReferences(column.Generated)
	}
	refreshInheritedConstraints(c, parent, refreshed)
	refreshed.Query = &catalog.Expression{SQL: c.Scope.FormatSelection(parent, parent, "FROM") + " WHERE " + FormatPartitionCondition(c.Scope.Database, partition)}
	if !reflect.DeepEqual(refreshed, partition) {
		c.putObject(refreshed)
	}
	refreshPartitionIndexes(c, parent, partition.OID)
}

// hasOwnDefault reports whether the former column of a partition keeps its default, rather than taking that of inherited.
func hasOwnDefault(c *change, parent *catalog.Relation, former, inherited *catalog.Column) bool {
	if former.Name == "" || inherited.IsDropped || inherited.Generated != nil || former.Generated != nil {
		return false
	} else if former.Type == inherited.Type && former.Modifier == inherited.Modifier {
		return true
	}
	before := c.before.FindRelationByOID(parent.OID)
	refuseIf(before == nil || inherited.Number > len(before.Columns) || !former.Default.HasSameText(before.GetColumn(inherited.Number).Default),
		"changing the type of a column for which a partition has its own default")
	return false
}

// findFormerColumn returns the column of partition that stands for inherited, or an empty one.
func findFormerColumn(c *change, partition *catalog.Relation, inherited *catalog.Column) *catalog.Column {
	if c.work.joinedPartitions[partition.OID] && partition.FindColumn(inherited.Name) != nil {
		return partition.FindColumn(inherited.Name)
	} else if !c.work.joinedPartitions[partition.OID] && inherited.Number <= len(partition.Columns) {
		return partition.GetColumn(inherited.Number)
	}
	return &catalog.Column{}
}

// removeReferences serves a copy that is derived again after each change of its original.
func removeReferences(stored *catalog.Expression) *catalog.Expression {
	if stored == nil {
		return nil
	}
	return &catalog.Expression{SQL: stored.SQL}
}

// refreshInheritedConstraints omits the foreign keys, which only the table with the rows has.
func refreshInheritedConstraints(c *change, parent, partition *catalog.Relation) {
	former := partition.Constraints
	partition.Constraints = nil
	for _, inherited := range parent.Constraints {
		if inherited.Kind != catalog.ConstraintCheck && inherited.Kind != catalog.ConstraintNotNull {
			continue
		}
		index := slices.IndexFunc(former, func(own catalog.Constraint) bool {
			return own.Kind == inherited.Kind && (own.Check != nil && own.Name == inherited.Name || own.Check == nil && own.Columns[0] == inherited.Columns[0])
		})
		if index >= 0 {
			inherited.OID, inherited.Name = former[index].OID, former[index].Name
			former = slices.Delete(former, index, index+1)
		} else {
			inherited.OID = c.Scope.AllocateOID()
		}
		inherited.IsInherited, inherited.Check, inherited.Comment = true, removeReferences(inherited.Check), ""
		partition.Constraints = append(partition.Constraints, inherited)
	}
	for _, own := range former {
		refuseIf(own.Kind == catalog.ConstraintNotNull && !own.IsInherited, "a NOT NULL constraint that only a partition has")
		refuseIf(own.IsCheckedAfterStatement(), "an exclusion constraint or a deferrable key on a partition")
		if own.ForeignKey != nil {
			checkPartitionForeignKey(&own)
		}
		if !own.IsInherited || own.IsKey() {
			partition.Constraints = append(partition.Constraints, own)
		}
	}
}

func haveSameDefinition(left, right *catalog.Index) bool {
	return left.Method == right.Method && left.IsUnique == right.IsUnique && left.HasEqualNulls == right.HasEqualNulls &&
		left.Predicate.HasSameText(right.Predicate) && slices.Equal(left.IncludedColumns, right.IncludedColumns) &&
		slices.EqualFunc(left.Keys, right.Keys, func(l, r catalog.IndexKey) bool {
			return l.Column == r.Column && l.Expression.HasSameText(r.Expression) && l.IsDescending == r.IsDescending && l.HasNullsFirst == r.HasNullsFirst
		})
}

// copyIndexDefinition returns the definition of the index of a partition that parentIndex stands in for.
func copyIndexDefinition(parentIndex *catalog.Relation, partition catalog.OID) *catalog.Index {
	copied := parentIndex.Clone()
	mapExpressions(copied, func(_ catalog.OID, stored *catalog.Expression) *catalog.Expression { return removeReferences(stored) })
	copied.Index.Table, copied.Index.Parent = partition, parentIndex.OID
	return copied.Index
}

// refreshPartitionIndexes gives storage only to the indexes that the parent lacks. Those are partial indexes of the parent.
func refreshPartitionIndexes(c *change, parent *catalog.Relation, oid catalog.OID) {
	for _, parentIndex := range c.Scope.ListIndexes(parent.OID) {
		indexes, definition := c.Scope.ListIndexes(oid), copyIndexDefinition(parentIndex, oid)
		position := slices.IndexFunc(indexes, func(index *catalog.Relation) bool { return index.Index.Parent == parentIndex.OID })
		if position < 0 {
			position = slices.IndexFunc(indexes, func(index *catalog.Relation) bool {
				return index.Index.Parent == 0 && index.Index.IsPrimary == definition.IsPrimary && haveSameDefinition(index.Index, definition)
			})
		}
		isNew := c.before.FindRelationByOID(parentIndex.OID) == nil && !c.work.skipsPartitions || c.work.joinedPartitions[oid]
		switch {
		case position >= 0 && reflect.DeepEqual(indexes[position].Index, definition):
		case position >= 0:
			c.editRelation(indexes[position].OID, func(index *catalog.Relation) { index.Index, index.Storage = definition, 0 })
			c.editRelation(oid, func(partition *catalog.Relation) {
				if key := partition.FindIndexConstraint(indexes[position].OID); key != nil {
					key.IsInherited = true
				}
			})
		case isNew && parent.FindIndexConstraint(parentIndex.OID) != nil:
			addKeyIndex(c, "", definition, nil)
		case isNew:
			addIndex(c, "", definition, nil, "idx", false)
		}
	}
	former := c.before.FindRelationByOID(oid)
	hasNewCondition := former == nil || former.Bound == nil || FormatPartitionCondition(c.before, former) != FormatPartitionCondition(c.Scope.Database, c.getRelation(oid))
	for _, index := range c.Scope.ListIndexes(oid) {
		if index.Index.Parent == 0 && index.Storage == 0 && hasStorage(index.Index.Method) {
			c.editRelation(index.OID, func(index *catalog.Relation) { index.Storage = c.editor.AllocateStorage() })
		} else if hasNewCondition {
			rebuildIndex(c, index)
		}
	}
}
