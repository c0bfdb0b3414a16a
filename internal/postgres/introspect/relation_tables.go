package introspect

import (
	"cmp"
	"slices"
	"strings"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ddl"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// This file has the tables of pg_catalog that describe relations.

// The OIDs of the tables of pg_catalog that identify the class of an object.
const (
	typeClass       catalog.OID = 1247
	relationClass   catalog.OID = 1259
	databaseClass   catalog.OID = 1262
	defaultClass    catalog.OID = 2604
	constraintClass catalog.OID = 2606
	schemaClass     catalog.OID = 2615
	ruleClass       catalog.OID = 2618
	extensionClass  catalog.OID = 3079
)

func init() {
	define("pg_class", onCatalog, addClasses)
	define("pg_attribute", onCatalog, addAttributes)
	define("pg_attrdef", onCatalog, addDefaults)
	define("pg_index", onCatalog, addIndexes)
	define("pg_constraint", onCatalog, addConstraints)
	define("pg_depend", onCatalog, addDependencies)
	define("pg_description", onCatalog, addDescriptions)
	define("pg_sequence", onCatalog, func(b *builder) {
		for _, sequence := range b.listUserRelations(catalog.KindSequence) {
			s := sequence.Sequence
			b.addRow("seqrelid", sequence.OID, "seqtypid", s.Type, "seqstart", s.Start, "seqincrement", s.Increment, "seqmax", s.Max, "seqmin", s.Min,
				"seqcache", s.CacheSize, "seqcycle", s.Cycles)
		}
	})
	define("pg_rewrite", onCatalog, func(b *builder) {
		for _, view := range slices.DeleteFunc(b.listRelations(), func(view *catalog.Relation) bool { return view.GetDefiningQuery() == nil }) {
			b.addRow("oid", getRuleOID(view), "rulename", "_RETURN", "ev_class", view.OID, "ev_type", "1", "ev_enabled", "O", "is_instead", true,
				"ev_qual", "<>", "ev_action", view.GetDefiningQuery().SQL)
		}
	})
}

// getRuleOID is unique among the rules, which is all that PostgreSQL guarantees of an OID.
func getRuleOID(view *catalog.Relation) catalog.OID { return view.RowType + 1 }

func hasForeignKey(table *catalog.Relation) bool {
	return slices.ContainsFunc(table.Constraints, func(constraint catalog.Constraint) bool { return constraint.ForeignKey != nil })
}

// hasTriggers is true where PostgreSQL enforces a foreign key with triggers. psql shows the keys only then.
func (b *builder) hasTriggers(table *catalog.Relation) bool {
	return hasForeignKey(table) || len(b.scope.ListReferencingKeys(table.OID)) > 0 || len(b.scope.ListTriggers(table.OID)) > 0
}

func (b *builder) getPersistence(relation *catalog.Relation) string {
	return selectValue(b.scope.IsTemporary(relation), "t", selectValue(relation.IsUnlogged, "u", "p"))
}

func addClasses(b *builder) {
	for _, relation := range b.listRelations() {
		checkCount := 0
		for _, constraint := range relation.Constraints {
			checkCount += selectValue(constraint.Check != nil, 1, 0)
		}
		b.addRow("oid", relation.OID, "relname", relation.Name, "relnamespace", relation.Schema, "reltype", relation.RowType, "relowner", relation.GetOwner(), "relacl", b.formatACL(relation, relation.ACL),
			"relfilenode", relation.Storage, "reltuples", -1.0, "relhasindex", len(b.scope.ListIndexes(relation.OID)) > 0, "relpersistence", b.getPersistence(relation),
			"relkind", string(getKind(b.scope, relation)), "relnatts", len(b.listAttributes(relation)), "relchecks", checkCount, "relhasrules", relation.GetDefiningQuery() != nil,
			"relhastriggers", b.hasTriggers(relation), "relispopulated", !relation.IsUnpopulated, "relispartition", isPartition(relation), "relhassubclass", len(listChildren(b.scope, relation)) > 0, "relreplident", "n",
			"relrowsecurity", relation.HasRowSecurity, "reloptions", relation.Options)
		if relation.Kind == catalog.KindView && relation.CheckOption != "" {
			b.setColumns("reloptions", append(slices.Clip(relation.Options), "check_option="+strings.ToLower(relation.CheckOption)))
		}
		if relation.Bound != nil {
			b.setColumns("relpartbound", relation.Bound.String())
		}
		if relation.Kind == catalog.KindTable {
			b.setColumns("relam", selectValue(relation.Partitioning != nil, 0, catalog.AccessMethodOIDs["heap"]), "relreplident", selectValue(relation.IsSystem(), "n", selectValue(relation.HasFullIdentity, "f", "d")))
		} else if relation.Index != nil {
			b.setColumns("relam", catalog.AccessMethodOIDs[relation.Index.Method])
		}
	}
}

// listAttributes returns the columns of relation, which may be an index.
func (b *builder) listAttributes(relation *catalog.Relation) []catalog.Column {
	if relation.Index == nil {
		return relation.Columns
	}
	var columns []catalog.Column
	table := b.scope.FindRelationByOID(relation.Index.Table)
	for _, key := range relation.Index.Keys {
		column := catalog.Column{Number: len(columns) + 1, Name: key.Name, Type: key.Type, Modifier: catalog.NoModifier, Collation: key.Collation}
		if key.Column != 0 {
			column.Modifier, column.Collation = table.GetColumn(key.Column).Modifier, cmp.Or(key.Collation, table.GetColumn(key.Column).Collation)
		}
		columns = append(columns, column)
	}
	for _, number := range relation.Index.IncludedColumns {
		included := table.GetColumn(number)
		columns = append(columns, catalog.Column{Number: len(columns) + 1, Name: included.Name, Type: included.Type, Modifier: included.Modifier})
	}
	return columns
}

func (b *builder) getCollation(column *catalog.Column) catalog.OID {
	return cmp.Or(column.Collation, b.scope.GetType(column.Type).CollationOID)
}

var systemColumns = func() (columns []catalog.Column) {
	dataTypes := []*types.Type{types.ObjectID, types.CID, types.XID, types.CID, types.XID, types.TID}
	for index, name := range ddl.SystemColumnNames {
		columns = append(columns, catalog.Column{Number: index - len(dataTypes), Name: name, Type: dataTypes[index].OID, Modifier: catalog.NoModifier, IsNotNull: true})
	}
	return columns
}()

func addAttributes(b *builder) {
	typeTable := systemTables[typeClass]
	for _, relation := range b.listRelations() {
		columns := b.listAttributes(relation)
		if relation.Kind == catalog.KindTable || relation.Kind == catalog.KindSequence {
			columns = slices.Concat(systemColumns, columns)
		}
		for _, column := range columns {
			b.addRow("attrelid", relation.OID, "attname", column.Name, "attnum", column.Number, "atttypmod", column.Modifier, "attislocal", !column.IsInherited,
				"attinhcount", b.countParents(relation, func(parent *catalog.Relation) bool { return parent.FindColumn(column.Name) != nil }))
			if column.IsDropped {
				b.setColumns("attisdropped", true, "attalign", "i", "attstorage", "p")
				continue
			}
			dataType := b.scope.GetType(column.Type)
			similarType := selectValue(!catalog.IsDroppable(column.Type), dataType, selectValue(dataType.Length < 0, types.Text, types.Int4))
			layout := typeTable.getBuiltIns().findRows(0, query.NewInteger(int64(similarType.OID)))[0]
			b.setColumns("atttypid", column.Type, "attlen", int(dataType.Length), "attndims", column.DimensionCount, "attnotnull", column.IsNotNull,
				"attbyval", layout[typeTable.indexByName["typbyval"]], "attalign", layout[typeTable.indexByName["typalign"]],
				"attstorage", layout[typeTable.indexByName["typstorage"]], "atthasdef", column.DefaultOID != 0, "attidentity", string(column.Identity),
				"attcollation", b.getCollation(&column))
			if len(column.ACL) > 0 {
				b.setColumns("attacl", b.formatACL(relation, column.ACL))
			}
			if column.Generated != nil {
				b.setColumns("attgenerated", selectValue(column.IsVirtual, "v", "s"))
			}
		}
	}
}

func addDefaults(b *builder) {
	for _, table := range b.listUserRelations(catalog.KindTable) {
		for _, column := range table.ListColumns() {
			if column.DefaultOID != 0 {
				b.addRow("oid", column.DefaultOID, "adrelid", table.OID, "adnum", column.Number, "adbin", cmp.Or(column.Default, column.Generated).SQL)
			}
		}
	}
}

func addIndexes(b *builder) {
	for _, index := range b.listUserRelations(catalog.KindIndex) {
		definition, attributes := index.Index, b.listAttributes(index)
		var columns, options []int
		var collations, classes []catalog.OID
		var expressions []string
		for position, key := range definition.Keys {
			class, _ := b.findOperatorClass(definition, &key)
			columns, classes, collations = append(columns, key.Column), append(classes, class), append(collations, b.getCollation(&attributes[position]))
			if options = append(options, selectValue(key.IsDescending, 1, 0)|selectValue(key.HasNullsFirst, 2, 0)); key.Expression != nil {
				expressions = append(expressions, key.Expression.SQL)
			}
		}
		table := b.scope.FindRelationByOID(definition.Table)
		constraint := table.FindIndexConstraint(index.OID)
		b.addRow("indexrelid", index.OID, "indrelid", definition.Table, "indnatts", len(attributes), "indnkeyatts", len(definition.Keys),
			"indisunique", definition.IsUnique, "indisprimary", definition.IsPrimary, "indisexclusion", definition.Operators != nil, "indimmediate", constraint == nil || !constraint.IsDeferrable,
			"indnullsnotdistinct", definition.HasEqualNulls, "indisvalid", true, "indisready", true, "indisclustered", table.ClusterIndex == index.OID,
			"indislive", true, "indkey", append(columns, definition.IncludedColumns...), "indcollation", collations, "indclass", classes,
			"indoption", options, "indexprs", strings.Join(expressions, expressionSeparator))
		if definition.Predicate != nil {
			b.setColumns("indpred", definition.Predicate.SQL)
		}
	}
}

// listConstraints returns those of all tables.
func (b *builder) listConstraints() (constraints []catalog.TableConstraint) {
	for _, table := range b.listUserRelations(catalog.KindTable) {
		for index := range table.Constraints {
			constraints = append(constraints, catalog.TableConstraint{Table: table, Constraint: &table.Constraints[index]})
		}
	}
	return constraints
}

func (b *builder) listEqualityOperators(table *catalog.Relation, columns []int) (oids []catalog.OID) {
	for _, number := range columns {
		dataType, oid := b.scope.GetType(table.GetColumn(number).Type), catalog.OID(0)
		for _, operator := range builtin.FindOperators("=") {
			if operator.Left == operator.Right && operator.Left == selectValue(dataType == types.Varchar, types.Text, dataType) {
				oid = operator.OID
			}
		}
		oids = append(oids, oid)
	}
	return oids
}

func addConstraints(b *builder) {
	addDomainConstraints(b)
	for _, c := range b.listConstraints() {
		b.addRow("oid", c.OID, "conname", c.Name, "connamespace", c.Table.Schema, "contype", string(c.Kind), "condeferrable", c.IsDeferrable,
			"condeferred", c.IsInitiallyDeferred, "conenforced", true, "convalidated", !c.IsNotValid, "conrelid", c.Table.OID, "conindid", c.Index,
			"confupdtype", " ", "confdeltype", " ", "confmatchtype", " ", "connoinherit", c.Index != 0 && c.Table.Partitioning == nil || c.IsNoInherit, "conkey", c.Columns)
		b.setConstraintInheritance(c)
		if c.Check != nil {
			b.setColumns("conbin", c.Check.SQL)
		}
		if key := c.ForeignKey; key != nil {
			operators := b.listEqualityOperators(b.scope.FindRelationByOID(key.Table), key.Columns)
			b.setColumns("confrelid", key.Table, "confupdtype", string(key.OnUpdate), "confdeltype", string(key.OnDelete),
				"confmatchtype", selectValue(key.IsMatchFull, "f", "s"), "confkey", key.Columns,
				"conpfeqop", operators, "conppeqop", operators, "conffeqop", b.listEqualityOperators(c.Table, c.Columns))
		}
	}
}

// address is an object in pg_depend.
type address struct {
	class, oid catalog.OID
	column     int
}

func (b *builder) addDependency(dependent, referenced address, kind string) {
	b.addRow("classid", dependent.class, "objid", dependent.oid, "objsubid", dependent.column,
		"refclassid", referenced.class, "refobjid", referenced.oid, "refobjsubid", referenced.column, "deptype", kind)
}

// addReferences gives the references to table the dependency kind, and the others a normal one. Like PostgreSQL, it omits
// a relation if it lists one of its columns.
func (b *builder) addReferences(dependent address, references []catalog.Reference, table catalog.OID, kind string) {
	for index, reference := range references {
		isCovered := reference.Column == 0 && slices.ContainsFunc(references, func(other catalog.Reference) bool { return other.OID == reference.OID && other.Column != 0 })
		if !isCovered && !slices.Contains(references[:index], reference) {
			class := typeClass
			if object := b.scope.FindObject(reference.OID); object != nil {
				class = getClass(object)
			}
			b.addDependency(dependent, address{class, reference.OID, reference.Column}, selectValue(reference.OID == table, kind, "n"))
		}
	}
}

func addDependencies(b *builder) {
	addRoutineDependencies(b)
	for _, extension := range listObjects[*catalog.Extension](b) {
		b.addDependency(address{extensionClass, extension.OID, 0}, address{schemaClass, extension.Schema, 0}, "n")
		for _, oid := range extension.ListTypeOIDs() {
			b.addDependency(address{typeClass, oid, 0}, address{extensionClass, extension.OID, 0}, "e")
		}
	}
	for _, enum := range listObjects[*catalog.UserType](b) {
		b.addDependency(address{typeClass, enum.OID, 0}, address{schemaClass, enum.Schema, 0}, "n")
		b.addDependency(address{typeClass, enum.ArrayOID, 0}, address{typeClass, enum.OID, 0}, "i")
	}
	for _, relation := range b.listRelations() {
		if !relation.IsSystem() {
			addRelationDependencies(b, relation)
		}
	}
	for _, c := range b.listConstraints() {
		self := address{constraintClass, c.OID, 0}
		for _, number := range c.Columns {
			b.addDependency(self, address{relationClass, c.Table.OID, number}, "a")
		}
		b.addReferences(self, c.ListReferences(), 0, "")
		if c.IsKey() && c.Table.Bound != nil {
			parentIndex := b.scope.FindRelationByOID(c.Index).Index.Parent
			if inherited := b.scope.GetStorageTable(c.Table).FindIndexConstraint(parentIndex); parentIndex != 0 && inherited != nil {
				b.addDependency(self, address{constraintClass, inherited.OID, 0}, "P")
				b.addDependency(self, address{relationClass, c.Table.OID, 0}, "S")
			}
		}
	}
}

func addRelationDependencies(b *builder, relation *catalog.Relation) {
	self := address{relationClass, relation.OID, 0}
	if definition := relation.Index; definition != nil {
		if constraint := b.scope.FindRelationByOID(definition.Table).FindIndexConstraint(relation.OID); constraint != nil {
			b.addDependency(self, address{constraintClass, constraint.OID, 0}, "i")
		} else {
			b.addReferences(self, slices.DeleteFunc(definition.ListReferences(), func(used catalog.Reference) bool { return used.OID == definition.Parent }), definition.Table, "a")
		}
		if definition.Parent != 0 {
			b.addDependency(self, address{relationClass, definition.Parent, 0}, "P")
			b.addDependency(self, address{relationClass, definition.Table, 0}, "S")
		}
		return
	}
	if b.addDependency(self, address{schemaClass, relation.Schema, 0}, "n"); relation.Sequence != nil {
		if owner := relation.Sequence.Owner; owner.OID != 0 {
			isIdentity := b.scope.FindRelationByOID(owner.OID).GetColumn(owner.Column).IdentitySequence == relation.OID
			b.addDependency(self, address{relationClass, owner.OID, owner.Column}, selectValue(isIdentity, "i", "a"))
		}
		return
	}
	b.addDependency(address{typeClass, relation.RowType, 0}, self, "i")
	b.addDependency(address{typeClass, relation.RowType + 1, 0}, address{typeClass, relation.RowType, 0}, "i")
	for _, parent := range relation.Parents {
		b.addDependency(self, address{relationClass, parent, 0}, selectValue(relation.Bound != nil, "a", "n"))
	}
	if relation.GetDefiningQuery() != nil {
		rule := address{ruleClass, getRuleOID(relation), 0}
		b.addDependency(rule, self, "i")
		b.addReferences(rule, relation.GetDefiningQuery().References, 0, "")
	}
	for _, column := range relation.ListColumns() {
		attribute := address{relationClass, relation.OID, column.Number}
		if catalog.IsDroppable(column.Type) {
			b.addDependency(attribute, address{typeClass, column.Type, 0}, "n")
		}
		if column.DefaultOID != 0 {
			b.addDependency(address{defaultClass, column.DefaultOID, 0}, attribute, selectValue(column.Generated != nil, "i", "a"))
			b.addReferences(address{defaultClass, column.DefaultOID, 0}, cmp.Or(column.Default, column.Generated).References, 0, "")
		}
	}
}

func getClass(object catalog.Object) catalog.OID {
	switch object.(type) {
	case *catalog.Routine:
		return routineClass
	case *catalog.Trigger:
		return triggerClass
	case *catalog.Extension:
		return extensionClass
	case *catalog.Schema:
		return schemaClass
	case *catalog.UserType:
		return typeClass
	}
	return relationClass
}

func addDescriptions(b *builder) {
	addDescription := func(described address, comment string) {
		if comment != "" {
			b.addRow("objoid", described.oid, "classoid", described.class, "objsubid", described.column, "description", comment)
		}
	}
	addDescription(address{extensionClass, proceduralExtensionOID, 0}, proceduralExtension.Comment)
	for _, object := range b.objects {
		header := object.GetHeader()
		relation, isRelation := object.(*catalog.Relation)
		if isRelation && relation.Kind == catalog.KindComposite {
			addDescription(address{typeClass, relation.RowType, 0}, header.Comment)
		} else {
			addDescription(address{getClass(object), header.OID, 0}, header.Comment)
		}
		if isRelation {
			for _, column := range relation.Columns {
				addDescription(address{relationClass, header.OID, column.Number}, column.Comment)
			}
			for _, constraint := range relation.Constraints {
				addDescription(address{constraintClass, constraint.OID, 0}, constraint.Comment)
			}
		}
	}
}
