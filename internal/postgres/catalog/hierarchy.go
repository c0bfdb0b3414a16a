package catalog

import (
	"fmt"
	"slices"
	"strings"

	"quorate/internal/postgres/types"
)

// A partitioned table stores the rows of all its partitions, so statements on it need no routing, and its keys, locks
// and foreign keys are those of an ordinary table. A partition has no storage: like a view, it has a Query over its
// parent. A table that inherits has its own storage, and a query of its parent reads both.

// Partitioning is the PARTITION BY clause of a table.
type Partitioning struct {
	// Strategy is pg_partitioned_table.partstrat: l for LIST, r for RANGE, or h for HASH.
	Strategy string `json:"strategy"`
	Columns  []int  `json:"columns"`
	// IndexStorage is that of a hidden index on the key, or 0 if an index of the table starts with the key.
	IndexStorage OID `json:"index_storage,omitempty"`
}

// GetStrategyName returns LIST, RANGE or HASH.
func (p *Partitioning) GetStrategyName() string {
	return map[string]string{"l": "LIST", "r": "RANGE", "h": "HASH"}[p.Strategy]
}

// PartitionBound is the FOR VALUES clause of a partition. It has no values for DEFAULT.
type PartitionBound struct {
	// Each value is a constant in PostgreSQL's SQL, or MINVALUE or MAXVALUE.
	Values []string `json:"values,omitempty"`
	From   []string `json:"from,omitempty"`
	To     []string `json:"to,omitempty"`
	// Modulus is 0 unless the strategy is HASH.
	Modulus   int32 `json:"modulus,omitempty"`
	Remainder int32 `json:"remainder,omitempty"`
}

// IsDefault reports whether the partition has the rows of no other.
func (b *PartitionBound) IsDefault() bool { return b.Values == nil && b.From == nil && b.Modulus == 0 }

// String returns the clause.
func (b *PartitionBound) String() string {
	switch {
	case b.IsDefault():
		return "DEFAULT"
	case b.Modulus != 0:
		return fmt.Sprintf("FOR VALUES WITH (modulus %d, remainder %d)", b.Modulus, b.Remainder)
	case b.Values != nil:
		return "FOR VALUES IN (" + strings.Join(b.Values, ", ") + ")"
	}
	return "FOR VALUES FROM (" + strings.Join(b.From, ", ") + ") TO (" + strings.Join(b.To, ", ") + ")"
}

// ListChildren returns the partitions of table, or the tables that inherit from it directly, sorted by OID.
func (d *Database) ListChildren(table OID) (children []*Relation) {
	for _, dependent := range d.dependents[table] {
		if child := d.FindRelationByOID(dependent); child != nil && slices.Contains(child.Parents, table) {
			children = append(children, child)
		}
	}
	return children
}

// ListHeirs returns the tables that inherit from table, directly or not. Partitions are none.
func (d *Database) ListHeirs(table *Relation) []*Relation {
	if table.Kind != KindTable || table.Partitioning != nil {
		return nil
	}
	heirs := d.ListChildren(table.OID)
	for index := 0; index < len(heirs); index++ {
		for _, child := range d.ListChildren(heirs[index].OID) {
			if !slices.Contains(heirs, child) {
				heirs = append(heirs, child)
			}
		}
	}
	return heirs
}

// FormatSelection returns the query of all columns of shape, with NULL for a dropped one, from the columns of source
// with the same names.
func (d *Database) FormatSelection(shape, source *Relation, from string) string {
	targets := make([]string, len(shape.Columns))
	for index, column := range shape.Columns {
		if targets[index] = types.QuoteIdentifier(column.Name); column.IsDropped {
			targets[index] = "NULL::integer"
		}
	}
	return "SELECT " + strings.Join(targets, ", ") + " " + from + " " + d.QualifyName(source.Schema, source.Name)
}

// FindInheritanceQuery returns the query that stands for table without ONLY, or nil if no table inherits from it.
func (d *Database) FindInheritanceQuery(table *Relation) *Expression {
	heirs := d.ListHeirs(table)
	if len(heirs) == 0 {
		return nil
	}
	sql := d.FormatSelection(table, table, "FROM ONLY")
	for _, heir := range heirs {
		sql += " UNION ALL " + d.FormatSelection(table, heir, "FROM ONLY")
	}
	return &Expression{SQL: sql}
}

// GetStorageTable returns the table that has the rows of relation: the table of an index, and the parent of a partition.
func (d *Database) GetStorageTable(relation *Relation) *Relation {
	if relation.Index != nil {
		relation = d.FindRelationByOID(relation.Index.Table)
	}
	if relation.Bound != nil {
		return d.FindRelationByOID(relation.Parents[0])
	}
	return relation
}

// ListStoredIndexes is ListIndexes, but first lists the indexes of the partitions of table.
func (d *Database) ListStoredIndexes(table *Relation) (indexes []*Relation) {
	if table.Partitioning != nil {
		for _, partition := range d.ListChildren(table.OID) {
			indexes = append(indexes, d.ListIndexes(partition.OID)...)
		}
	}
	return append(indexes, d.ListIndexes(table.OID)...)
}

// HasSameText reports whether e and other are both nil, or have the same SQL.
func (e *Expression) HasSameText(other *Expression) bool {
	return e == other || e != nil && other != nil && e.SQL == other.SQL
}

// ListPartitionKeys returns the foreign keys of r if it is a partition.
func (r *Relation) ListPartitionKeys() (keys []TableConstraint) {
	for index := 0; index < len(r.Constraints) && r.Bound != nil; index++ {
		if r.Constraints[index].ForeignKey != nil {
			keys = append(keys, TableConstraint{r, &r.Constraints[index]})
		}
	}
	return keys
}

// ListPartitionKeys returns the foreign keys that single partitions of table have.
func (d *Database) ListPartitionKeys(table OID) (keys []TableConstraint) {
	for _, oid := range d.checkedTables {
		if partition := d.FindRelationByOID(oid); partition.Bound != nil && partition.Parents[0] == table {
			keys = append(keys, partition.ListPartitionKeys()...)
		}
	}
	return keys
}

// ListReferencingPartitionKeys returns the foreign keys of single partitions that reference table.
func (d *Database) ListReferencingPartitionKeys(table OID) []TableConstraint {
	return slices.DeleteFunc(d.ListReferencingKeys(table), func(key TableConstraint) bool { return key.Table.Bound == nil })
}
