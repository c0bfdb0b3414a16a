package introspect

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/postgres/analyze"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/types"
)

func init() {
	define("information_schema_catalog_name", onCatalog, func(b *builder) { b.addRow("catalog_name", b.scope.Name) })
	define("schemata", onCatalog, func(b *builder) {
		for _, schema := range listObjects[*catalog.Schema](b) {
			b.addRow("catalog_name", b.scope.Name, "schema_name", schema.Name, "schema_owner", b.getOwnerName(schema))
		}
	})
	define("tables", onCatalog, func(b *builder) {
		for _, relation := range b.listRelations() {
			if isTable := relation.GetVisibleKind() == catalog.KindTable; isTable || relation.Kind == catalog.KindView {
				b.addRow("table_type", selectValue(b.scope.IsTemporary(relation), "LOCAL TEMPORARY", selectValue(isTable, "BASE TABLE", "VIEW")),
					"is_insertable_into", isTable || b.listWritableColumns(relation) != nil, "is_typed", false)
				b.setName("table", relation, relation.Name)
			}
		}
	})
	define("views", onSearchPath, func(b *builder) {
		for _, view := range b.listRelations() {
			if view.Kind == catalog.KindView {
				isUpdatable := b.listWritableColumns(view) != nil
				b.addRow("view_definition", b.formatView(view), "check_option", cmp.Or(view.CheckOption, "NONE"), "is_updatable", isUpdatable, "is_insertable_into", isUpdatable,
					"is_trigger_updatable", false, "is_trigger_deletable", false, "is_trigger_insertable_into", false)
				b.setName("table", view, view.Name)
			}
		}
	})
	define("view_table_usage", onCatalog, func(b *builder) {
		for _, view := range b.listUserRelations(catalog.KindView) {
			for _, reference := range view.Query.References {
				if table := b.scope.FindRelationByOID(reference.OID); table != nil && table.RowType != 0 && reference.Column == 0 {
					b.addRow()
					b.setName("view", view, view.Name)
					b.setName("table", table, table.Name)
				}
			}
		}
	})
	define("columns", onSearchPath, func(b *builder) {
		for _, relation := range b.listRelations() {
			writableColumns := b.listWritableColumns(relation)
			for _, column := range relation.ListColumns() {
				isVisible := b.scope.Actor.Owns(relation) || b.scope.Actor.HasColumnPrivilege(relation, columnPrivileges, column.Number)
				if isVisible && relation.Kind != catalog.KindSequence && relation.Kind != catalog.KindComposite && relation.Materialization == nil {
					addColumn(b, relation, column, relation.Kind == catalog.KindTable || slices.Contains(writableColumns, column.Name))
				}
			}
		}
	})
	define("user_defined_types", onCatalog, func(b *builder) {
		for _, composite := range b.listUserRelations(catalog.KindComposite) {
			b.addRow("user_defined_type_category", "STRUCTURED", "is_instantiable", true)
			b.setName("user_defined_type", composite, composite.Name)
		}
	})
	define("attributes", onCatalog, addCompositeAttributes)
	define("sequences", onCatalog, addSequences)
	define("table_constraints", onCatalog, addTableConstraints)
	define("key_column_usage", onCatalog, addKeyColumns)
	define("constraint_column_usage", onCatalog, addConstraintColumns)
	define("constraint_table_usage", onCatalog, func(b *builder) {
		for _, c := range b.listConstraints() {
			if c.Index != 0 {
				table, _ := b.getUsedColumns(c)
				b.addConstraintRow(c)
				b.setName("table", table, table.Name)
			}
		}
	})
	define("referential_constraints", onCatalog, addReferentialConstraints)
	define("check_constraints", onSearchPath, func(b *builder) {
		for _, c := range b.listConstraints() {
			if c.Check != nil {
				b.addConstraintRow(c, "check_clause", b.formatText(c.Table, c.Check))
			} else if c.Kind == catalog.ConstraintNotNull {
				b.addConstraintRow(c, "check_clause", c.Table.GetColumn(c.Columns[0]).Name+" IS NOT NULL")
			}
		}
		addDomainChecks(b)
	})
}

// listWritableColumns returns nil unless relation is an automatically updatable view of a user.
func (b *builder) listWritableColumns(relation *catalog.Relation) []string {
	if relation.Kind != catalog.KindView || relation.IsSystem() {
		return nil
	}
	return analyze.ListWritableColumns(analyze.Context{Scope: b.scope, Types: b.values}, relation)
}

// setName sets the columns prefix_catalog, prefix_schema and prefix_name. The schema is that of owner.
func (b *builder) setName(prefix string, owner catalog.Object, name string) {
	b.setColumns(prefix+"_catalog", b.scope.Name, prefix+"_schema", b.scope.FindSchemaByOID(owner.GetHeader().Schema).Name, prefix+"_name", name)
}

func formatInteger(number int64) string { return strconv.FormatInt(number, 10) }

const columnPrivileges = catalog.PrivilegeSelect | catalog.PrivilegeInsert | catalog.PrivilegeUpdate | catalog.PrivilegeReferences

func addColumn(b *builder, relation *catalog.Relation, column *catalog.Column, isUpdatable bool) {
	dataType := b.scope.GetType(column.Type)
	isNotNull := column.IsNotNull || dataType.Base != nil && b.scope.FindTypeByOID(column.Type).Domain.IsNotNull()
	b.addRow("column_name", column.Name, "ordinal_position", column.Number, "column_default", b.formatText(nil, column.Default), "is_nullable", !isNotNull,
		"dtd_identifier", strconv.Itoa(column.Number), "is_self_referencing", false, "is_identity", column.Identity != "",
		"identity_cycle", false, "is_generated", selectValue(column.Generated != nil, "ALWAYS", "NEVER"),
		"generation_expression", b.formatText(relation, column.Generated), "is_updatable", isUpdatable)
	b.setName("table", relation, relation.Name)
	b.setTypeColumns(dataType, column.Modifier)
	b.setCollation(column)
	if column.Identity != "" {
		s := b.scope.FindRelationByOID(column.IdentitySequence).Sequence
		b.setColumns("identity_generation", selectValue(column.Identity == catalog.IdentityAlways, "ALWAYS", "BY DEFAULT"), "identity_start", formatInteger(s.Start),
			"identity_increment", formatInteger(s.Increment), "identity_maximum", formatInteger(s.Max), "identity_minimum", formatInteger(s.Min), "identity_cycle", s.Cycles)
	}
}

func (b *builder) setCollation(column *catalog.Column) {
	if collation := b.getCollation(column); collation != 0 && collation != types.Text.CollationOID {
		b.setColumns("collation_catalog", b.scope.Name, "collation_schema", "pg_catalog", "collation_name", b.scope.ListCollations()[collation])
	}
}

func addCompositeAttributes(b *builder) {
	for _, composite := range b.listUserRelations(catalog.KindComposite) {
		for _, column := range composite.ListColumns() {
			b.addRow("attribute_name", column.Name, "ordinal_position", column.Number, "is_nullable", true, "dtd_identifier", strconv.Itoa(column.Number),
				"is_derived_reference_attribute", false)
			b.setName("udt", composite, composite.Name)
			b.setDataType("attribute_udt", b.scope.GetType(column.Type), column.Modifier)
			b.setCollation(column)
		}
	}
}

// setTypeColumns sets the columns that describe the type of a column or a domain.
func (b *builder) setTypeColumns(dataType *types.Type, modifier int32) {
	if dataType.Base != nil {
		b.setName("domain", b.scope.FindTypeByOID(dataType.OID), dataType.Name)
		dataType, modifier = dataType.Base, dataType.BaseModifier
	}
	b.setDataType("udt", dataType, modifier)
}

// setDataType sets data_type, its parameters, and the columns for its name, which start with prefix.
func (b *builder) setDataType(prefix string, dataType *types.Type, modifier int32) {
	schema := b.scope.GetTypeSchema(dataType.OID)
	typeName := selectValue(schema == catalog.SystemSchemaOID, dataType.SQLName, "USER-DEFINED")
	b.setColumns("data_type", selectValue(dataType.Element != nil, "ARRAY", typeName), prefix+"_catalog", b.scope.Name,
		prefix+"_schema", b.scope.FindSchemaByOID(schema).Name, prefix+"_name", dataType.Name)
	b.setTypeParameters(dataType, modifier)
}

// setTypeParameters sets the columns for the length, the precision and the scale.
func (b *builder) setTypeParameters(dataType *types.Type, modifier int32) {
	const lengthOffset, maxCharacterBytes, maxValueBytes, maxSecondDigits, fullPrecision = 4, 4, 1 << 30, 6, 0xffff
	switch dataType {
	case types.Text, types.Varchar, types.Bpchar:
		if b.setColumns("character_octet_length", maxValueBytes); modifier >= 0 {
			b.setColumns("character_maximum_length", modifier-lengthOffset, "character_octet_length", (modifier-lengthOffset)*maxCharacterBytes)
		}
	case types.Bit, types.Varbit:
		if modifier >= 0 {
			b.setColumns("character_maximum_length", modifier)
		}
	case types.Int2, types.Int4, types.Int8:
		b.setColumns("numeric_precision", 8*int(dataType.Length), "numeric_precision_radix", 2, "numeric_scale", 0)
	case types.Float4, types.Float8:
		b.setColumns("numeric_precision", selectValue(dataType == types.Float4, 24, 53), "numeric_precision_radix", 2)
	case types.Numeric:
		if b.setColumns("numeric_precision_radix", 10); modifier >= 0 {
			precision, scale := types.DecodeNumericModifier(modifier)
			b.setColumns("numeric_precision", precision, "numeric_scale", scale)
		}
	case types.Date:
		b.setColumns("datetime_precision", 0)
	case types.Time, types.Timetz, types.Timestamp, types.Timestamptz:
		b.setColumns("datetime_precision", selectValue(modifier < 0, maxSecondDigits, modifier))
	case types.Interval:
		_, fields, _ := strings.Cut(dataType.FormatName(modifier), " ")
		b.setColumns("datetime_precision", selectValue(modifier&fullPrecision == fullPrecision, maxSecondDigits, modifier&fullPrecision), "interval_type", strings.ToUpper(fields))
	}
}

func addSequences(b *builder) {
	for _, sequence := range b.listUserRelations(catalog.KindSequence) {
		s := sequence.Sequence
		if s.Owner.OID != 0 && b.scope.FindRelationByOID(s.Owner.OID).GetColumn(s.Owner.Column).IdentitySequence == sequence.OID {
			continue
		}
		b.addRow("data_type", b.scope.GetType(s.Type).SQLName, "start_value", formatInteger(s.Start), "minimum_value", formatInteger(s.Min),
			"maximum_value", formatInteger(s.Max), "increment", formatInteger(s.Increment), "cycle_option", s.Cycles)
		b.setName("sequence", sequence, sequence.Name)
		b.setTypeParameters(b.scope.GetType(s.Type), catalog.NoModifier)
	}
}

func (b *builder) addConstraintRow(c catalog.TableConstraint, pairs ...any) {
	b.addRow(pairs...)
	b.setName("constraint", c.Table, c.Name)
}

func addTableConstraints(b *builder) {
	kinds := map[catalog.ConstraintKind]string{
		catalog.ConstraintForeignKey: "FOREIGN KEY", catalog.ConstraintPrimaryKey: "PRIMARY KEY", catalog.ConstraintUnique: "UNIQUE",
	}
	for _, c := range slices.DeleteFunc(b.listConstraints(), func(c catalog.TableConstraint) bool { return c.Kind == catalog.ConstraintExclusion }) {
		b.addConstraintRow(c, "constraint_type", cmp.Or(kinds[c.Kind], "CHECK"), "is_deferrable", c.IsDeferrable, "initially_deferred", c.IsInitiallyDeferred,
			"enforced", true)
		if c.Kind == catalog.ConstraintUnique {
			b.setColumns("nulls_distinct", !b.scope.FindRelationByOID(c.Index).Index.HasEqualNulls)
		}
		b.setName("table", c.Table, c.Table.Name)
	}
}

func addKeyColumns(b *builder) {
	for _, c := range b.listConstraints() {
		for index, number := range c.Columns {
			if c.Index == 0 || c.Kind == catalog.ConstraintExclusion {
				break
			}
			b.addConstraintRow(c, "column_name", c.Table.GetColumn(number).Name, "ordinal_position", index+1)
			if b.setName("table", c.Table, c.Table.Name); c.ForeignKey != nil {
				keys := b.scope.FindRelationByOID(c.Index).Index.Keys
				b.setColumns("position_in_unique_constraint", 1+slices.IndexFunc(keys, func(key catalog.IndexKey) bool { return key.Column == c.ForeignKey.Columns[index] }))
			}
		}
	}
}

// getUsedColumns returns the referenced side of a foreign key, and otherwise the constraint's own.
func (b *builder) getUsedColumns(c catalog.TableConstraint) (*catalog.Relation, []int) {
	if c.ForeignKey != nil {
		return b.scope.FindRelationByOID(c.ForeignKey.Table), c.ForeignKey.Columns
	}
	return c.Table, c.Columns
}

func addConstraintColumns(b *builder) {
	for _, c := range b.listConstraints() {
		table, columns := b.getUsedColumns(c)
		for _, number := range columns {
			b.addConstraintRow(c, "column_name", table.GetColumn(number).Name)
			b.setName("table", table, table.Name)
		}
	}
}

func addReferentialConstraints(b *builder) {
	for _, c := range b.listConstraints() {
		key := c.ForeignKey
		if key == nil {
			continue
		}
		b.addConstraintRow(c, "match_option", selectValue(key.IsMatchFull, "FULL", "NONE"), "update_rule", key.OnUpdate.GetKeywords(), "delete_rule", key.OnDelete.GetKeywords())
		parent := b.scope.FindRelationByOID(key.Table)
		if unique := parent.FindIndexConstraint(c.Index); unique != nil {
			b.setName("unique_constraint", parent, unique.Name)
		}
	}
}
