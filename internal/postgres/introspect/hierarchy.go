package introspect

import (
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ddl"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// listParents returns the tables that relation inherits from, or the table or the index whose partition it is.
func listParents(relation *catalog.Relation) []catalog.OID {
	if relation.Index != nil && relation.Index.Parent != 0 {
		return []catalog.OID{relation.Index.Parent}
	}
	return relation.Parents
}

func listChildren(scope catalog.Scope, relation *catalog.Relation) (children []*catalog.Relation) {
	for _, dependent := range scope.ListDependents(relation.OID) {
		if child, isRelation := dependent.(*catalog.Relation); isRelation && slices.Contains(listParents(child), relation.OID) {
			children = append(children, child)
		}
	}
	return children
}

func isPartition(relation *catalog.Relation) bool {
	return relation.Bound != nil || relation.Index != nil && relation.Index.Parent != 0
}

// getKind returns pg_class.relkind.
func getKind(scope catalog.Scope, relation *catalog.Relation) catalog.RelationKind {
	switch {
	case relation.Partitioning != nil:
		return catalog.KindPartitionedTable
	case relation.Index != nil && scope.FindRelationByOID(relation.Index.Table).Partitioning != nil:
		return catalog.KindPartitionedIndex
	}
	return relation.GetVisibleKind()
}

func isPartitioned(scope catalog.Scope, relation *catalog.Relation) bool {
	kind := getKind(scope, relation)
	return kind == catalog.KindPartitionedTable || kind == catalog.KindPartitionedIndex
}

// countParents returns the number of the parents of table that match.
func (b *builder) countParents(table *catalog.Relation, matches func(parent *catalog.Relation) bool) (count int) {
	for _, oid := range table.Parents {
		count += selectValue(matches(b.scope.FindRelationByOID(oid)), 1, 0)
	}
	return count
}

// setConstraintInheritance amends a row of pg_constraint.
func (b *builder) setConstraintInheritance(c catalog.TableConstraint) {
	count := b.countParents(c.Table, func(parent *catalog.Relation) bool {
		if c.Kind == catalog.ConstraintNotNull {
			column := parent.FindColumn(c.Table.GetColumn(c.Columns[0]).Name)
			return column != nil && column.IsNotNull
		}
		return c.IsInherited || c.Check != nil && parent.FindConstraint(c.Name) != nil && !c.IsNoInherit
	})
	if b.setColumns("conislocal", !c.IsInherited, "coninhcount", count); c.IsKey() && c.IsInherited {
		index := b.scope.FindRelationByOID(c.Index).Index.Parent
		if inherited := b.scope.GetStorageTable(c.Table).FindIndexConstraint(index); inherited != nil {
			b.setColumns("conparentid", inherited.OID, "connoinherit", false)
		}
	}
}

func init() {
	define("pg_inherits", onCatalog, func(b *builder) {
		for _, relation := range b.listRelations() {
			for index, parent := range listParents(relation) {
				b.addRow("inhrelid", relation.OID, "inhparent", parent, "inhseqno", index+1)
			}
		}
	})
	define("pg_partitioned_table", onCatalog, func(b *builder) {
		for _, table := range b.listRelations() {
			if table.Partitioning == nil {
				continue
			}
			column := table.GetColumn(table.Partitioning.Columns[0])
			class, _ := b.findOperatorClass(&catalog.Index{Method: selectValue(table.Partitioning.Strategy == "h", "hash", "btree")}, &catalog.IndexKey{Type: column.Type})
			b.addRow("partrelid", table.OID, "partstrat", table.Partitioning.Strategy, "partnatts", 1, "partattrs", table.Partitioning.Columns,
				"partclass", []catalog.OID{class}, "partcollation", []catalog.OID{b.getCollation(column)})
			for _, partition := range b.scope.ListChildren(table.OID) {
				if partition.Bound.IsDefault() {
					b.setColumns("partdefid", partition.OID)
				}
			}
		}
	})
	implement("pg_get_partkeydef", func(c *call) any {
		if table := c.findRelation(0); table != nil && table.Partitioning != nil {
			return table.Partitioning.GetStrategyName() + " " + formatColumnNames(table, table.Partitioning.Columns)
		}
		return nil
	})
	implement("pg_get_partition_constraintdef", func(c *call) any {
		if table := c.findRelation(0); table != nil && table.Bound != nil {
			return c.formatText(table, &catalog.Expression{SQL: ddl.FormatPartitionCondition(c.scope.Database, table)})
		}
		return nil
	})
	implement("pg_partition_root", func(c *call) any {
		if ancestors := listAncestors(c.scope, c.findRelation(0)); ancestors != nil {
			return ancestors[len(ancestors)-1]
		}
		return nil
	})
	implementRelationRows("pg_partition_ancestors", func(scope catalog.Scope, relation *catalog.Relation) (rows [][]any) {
		for _, oid := range listAncestors(scope, relation) {
			rows = append(rows, []any{oid})
		}
		return rows
	})
	implementRelationRows("pg_partition_tree", func(scope catalog.Scope, relation *catalog.Relation) (rows [][]any) {
		switch ancestors := listAncestors(scope, relation); len(ancestors) {
		case 0:
			return nil
		case 2:
			return [][]any{{relation.OID, ancestors[1], true, 0}}
		}
		rows = [][]any{{relation.OID, nil, false, 0}}
		for _, child := range listChildren(scope, relation) {
			rows = append(rows, []any{child.OID, relation.OID, true, 1})
		}
		return rows
	})
}

// listAncestors starts with relation. It returns nil unless that is partitioned or a partition.
func listAncestors(scope catalog.Scope, relation *catalog.Relation) []catalog.OID {
	if relation == nil || !isPartition(relation) && !isPartitioned(scope, relation) {
		return nil
	}
	return append([]catalog.OID{relation.OID}, listParents(relation)...)
}

// implementRelationRows takes a function that returns values for convertValue. Its relation may be nil.
func implementRelationRows(name string, listRows func(catalog.Scope, *catalog.Relation) [][]any) {
	builtin.ImplementRows(name, func(c *builtin.Call, arguments []query.Value) (builtin.RowSource, error) {
		var rows [][]query.Value
		scope := c.Session.(Session).GetScope()
		for _, values := range listRows(scope, scope.FindRelationByOID(catalog.OID(arguments[0].Integer()))) {
			row := make([]query.Value, len(values))
			for index, value := range values {
				row[index] = convertValue(types.Bool, value)
			}
			rows = append(rows, row)
		}
		return iterateRows(rows), nil
	})
}
