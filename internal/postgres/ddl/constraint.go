package ddl

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func addConstraint(c *change, oid catalog.OID, clause clause) {
	table := c.getRelation(oid)
	switch clause.Contype {
	case ast.ConstrType_CONSTR_NOTNULL:
		refuseIf(clause.SkipValidation, "NOT NULL with NOT VALID")
		addNotNull(c, oid, listClauseColumns(table, clause, clause.Keys, `column "%s" of relation "`+table.Name+`" does not exist`)[0], clause.Conname)
	case ast.ConstrType_CONSTR_CHECK:
		addCheck(c, table, clause)
	case ast.ConstrType_CONSTR_PRIMARY, ast.ConstrType_CONSTR_UNIQUE:
		addKey(c, table, clause)
	case ast.ConstrType_CONSTR_FOREIGN:
		addForeignKey(c, table, clause)
	default:
		addExclusion(c, table, clause)
	}
}

// listClauseColumns returns the column of clause, or else those of names.
func listClauseColumns(table *catalog.Relation, clause clause, names []*ast.Node, missingFormat string) (numbers []int) {
	if clause.column != 0 {
		return []int{clause.column}
	}
	for _, name := range listStrings(names) {
		column := table.FindColumn(name)
		if column == nil {
			fail(sqlstate.UndefinedColumn, missingFormat, name)
		}
		numbers = append(numbers, column.Number)
	}
	return numbers
}

func (c *change) chooseConstraintName(table *catalog.Relation, columns []int, label string) string {
	return chooseName(table.Name, listColumnNames(table, columns), label, func(name string) bool { return c.isConstraintNameUsed(table, name) })
}

func checkConstraintNameIsFree(table *catalog.Relation, name string) {
	if table.FindConstraint(name) != nil {
		fail(sqlstate.DuplicateObject, `constraint "%s" for relation "%s" already exists`, name, table.Name)
	}
}

// storeConstraint adds constraint under a new OID, and has the existing rows validated.
func storeConstraint(c *change, oid catalog.OID, constraint catalog.Constraint) {
	constraint.OID = c.Scope.AllocateOID()
	constraint.IsNotValid = constraint.IsNotValid && c.before.FindRelationByOID(oid) != nil
	c.editRelation(oid, func(table *catalog.Relation) {
		checkConstraintNameIsFree(table, constraint.Name)
		table.Constraints = append(table.Constraints, constraint)
	})
	c.work.validatedConstraints[constraint.OID] = true
}

func addNotNull(c *change, oid catalog.OID, number int, name string) {
	table := c.getRelation(oid)
	if table.GetColumn(number).IsNotNull {
		return
	}
	if name == "" {
		name = c.chooseConstraintName(table, []int{number}, "not_null")
	}
	c.editColumn(oid, number, func(column *catalog.Column) { column.IsNotNull = true })
	storeConstraint(c, oid, catalog.Constraint{Name: name, Kind: catalog.ConstraintNotNull, Columns: []int{number}})
}

func addCheck(c *change, table *catalog.Relation, clause clause) {
	refuseIf(!clause.IsEnforced, "NOT ENFORCED")
	check := c.storeExpression(c.coerceToBoolean(c.analyzeExpression(table, clause.RawExpr, clauseCheck), "CHECK"))
	constraint := catalog.Constraint{
		Name: clause.Conname, Kind: catalog.ConstraintCheck, Check: check, Columns: listUsedColumns(check, table.OID), IsNotValid: clause.SkipValidation,
		IsNoInherit: clause.IsNoInherit,
	}
	if constraint.Name == "" && len(constraint.Columns) == 1 {
		constraint.Name = c.chooseConstraintName(table, constraint.Columns, "check")
	} else if constraint.Name == "" {
		constraint.Name = c.chooseConstraintName(table, nil, "check")
	}
	storeConstraint(c, table.OID, constraint)
}

func addKey(c *change, table *catalog.Relation, clause clause) {
	refuseIf(clause.WithoutOverlaps, "WITHOUT OVERLAPS")
	checkTablespace(clause.Indexspace)
	isPrimary := clause.Contype == ast.ConstrType_CONSTR_PRIMARY
	checkSinglePrimaryKey(table, isPrimary)
	if clause.Indexname != "" {
		adoptIndex(c, table, clause, isPrimary)
		setDeferrability(c, table.OID, clause)
		return
	}
	const missingFormat = `column "%s" named in key does not exist`
	columns := listClauseColumns(table, clause, clause.Keys, missingFormat)
	definition := &catalog.Index{Table: table.OID, Method: "btree", IsUnique: true, IsPrimary: isPrimary, HasEqualNulls: clause.NullsNotDistinct, IsDeferrable: clause.Deferrable}
	clause.column = 0
	definition.IncludedColumns = listClauseColumns(table, clause, clause.Including, missingFormat)
	for index, number := range columns {
		column := table.GetColumn(number)
		if slices.Contains(columns[:index], number) {
			fail(sqlstate.DuplicateColumn, `column "%s" appears twice in %s constraint`, column.Name, map[bool]string{false: "unique", true: "primary key"}[isPrimary])
		}
		definition.Keys = append(definition.Keys, catalog.IndexKey{Column: number, Name: column.Name, Type: column.Type})
	}
	for _, existing := range table.Constraints { // PostgreSQL merges the equal keys of one CREATE TABLE.
		if existing.IsKey() && c.before.FindRelationByOID(table.OID) == nil && clause.Conname == "" && !clause.Deferrable && !clause.NullsNotDistinct && slices.Equal(existing.Columns, columns) &&
			slices.Equal(c.getRelation(existing.Index).Index.IncludedColumns, definition.IncludedColumns) {
			return
		}
	}
	addKeyIndex(c, clause.Conname, definition, applyStorageOptions(nil, clause.Options, false))
	setDeferrability(c, table.OID, clause)
}

// setDeferrability applies to the last constraint of a table.
func setDeferrability(c *change, oid catalog.OID, clause clause) {
	if clause.Deferrable {
		c.editRelation(oid, func(table *catalog.Relation) {
			constraint := &table.Constraints[len(table.Constraints)-1]
			constraint.IsDeferrable, constraint.IsInitiallyDeferred = true, clause.Initdeferred
		})
	}
}

func isInteger(oid catalog.OID) bool {
	return oid == types.Int2.OID || oid == types.Int4.OID || oid == types.Int8.OID
}

// addKeyIndex adds a primary key or a unique constraint with its index. A primary key of one integer becomes the rowid.
func addKeyIndex(c *change, name string, definition *catalog.Index, options []string) {
	label := map[bool]string{false: "key", true: "pkey"}[definition.IsPrimary]
	index := addIndex(c, name, definition, options, label, false)
	first := c.getRelation(definition.Table).GetColumn(definition.Keys[0].Column)
	if definition.IsPrimary && len(definition.Keys) == 1 && isInteger(first.Type) && first.Generated == nil && !definition.IsDeferrable &&
		c.getRelation(definition.Table).Bound == nil {
		c.editRelation(definition.Table, func(table *catalog.Relation) { table.RowidColumn = first.Number })
		if !isRowidOfEveryRow(c, definition.Table, first.Number) {
			rewriteTable(c, definition.Table)
		}
		c.editRelation(index.OID, func(index *catalog.Relation) { index.Storage = 0 })
	}
	storeKey(c, index)
}

func checkSinglePrimaryKey(table *catalog.Relation, addsPrimaryKey bool) {
	if addsPrimaryKey && table.FindPrimaryKey() != nil {
		fail(sqlstate.InvalidTableDefinition, `multiple primary keys for table "%s" are not allowed`, table.Name)
	}
}

// isRowidOfEveryRow reports whether a column of an existing table can be declared as the rowid in place. COPY arranges that.
func isRowidOfEveryRow(c *change, oid catalog.OID, column int) bool {
	former := c.before.FindRelationByOID(oid)
	return former != nil && former.Storage != 0 && column <= len(former.Columns) && checkResult(c.Storage.QueryRow(
		emptinessQuery+former.GetSource()+" NOT INDEXED WHERE rowid IS NOT "+catalog.GetColumnStorageName(column)+" LIMIT 1")) == nil
}

func storeKey(c *change, index *catalog.Relation) {
	constraint := catalog.Constraint{Name: index.Name, Kind: catalog.ConstraintUnique, Index: index.OID, IsInherited: index.Index.Parent != 0, IsDeferrable: index.Index.IsDeferrable}
	for _, key := range index.Index.Keys {
		if constraint.Columns = append(constraint.Columns, key.Column); index.Index.IsPrimary {
			constraint.Kind = catalog.ConstraintPrimaryKey
			addNotNull(c, index.Index.Table, key.Column, "")
		}
	}
	storeConstraint(c, index.Index.Table, constraint)
}

// isPlainUniqueIndex reports whether a key constraint or a foreign key can use index.
func isPlainUniqueIndex(index *catalog.Index) bool {
	return index.IsUnique && index.Predicate == nil && !slices.ContainsFunc(index.Keys, func(key catalog.IndexKey) bool { return key.Column == 0 })
}

// adoptIndex implements USING INDEX.
func adoptIndex(c *change, table *catalog.Relation, clause clause, isPrimary bool) {
	index := checkKind(c.Scope.FindRelation(table.Schema, clause.Indexname), catalog.KindIndex)
	switch {
	case index == nil:
		fail(sqlstate.UndefinedObject, `index "%s" does not exist`, clause.Indexname)
	case index.Index.Table != table.OID:
		fail(sqlstate.ObjectNotInPrerequisiteState, `index "%s" does not belong to table "%s"`, index.Name, table.Name)
	case table.FindIndexConstraint(index.OID) != nil:
		fail(sqlstate.ObjectNotInPrerequisiteState, `index "%s" is already associated with a constraint`, index.Name)
	case slices.ContainsFunc(index.Index.Keys, func(key catalog.IndexKey) bool {
		return key.Column != 0 && slices.ContainsFunc(index.Index.Keys, func(other catalog.IndexKey) bool { return other.Column == key.Column && other.Name != key.Name })
	}):
		fail(sqlstate.DuplicateColumn, `a column appears twice in index "%s"`, index.Name)
	case !isPlainUniqueIndex(index.Index) || slices.ContainsFunc(index.Index.Keys, func(key catalog.IndexKey) bool { return key.IsDescending || key.HasNullsFirst }):
		fail(sqlstate.WrongObjectType, `"%s" is not a unique index of columns in their default order`, index.Name)
	}
	name := cmp.Or(clause.Conname, index.Name)
	if name != index.Name {
		checkRelationNameIsFree(c, index.Schema, name)
		c.addNotice(sqlstate.SuccessfulCompletion, `ALTER TABLE / ADD CONSTRAINT USING INDEX will rename index "%s" to "%s"`, index.Name, name)
	}
	storeKey(c, c.editRelation(index.OID, func(index *catalog.Relation) {
		index.Name, index.Index.IsPrimary, index.Index.IsDeferrable = name, isPrimary, clause.Deferrable
	}))
	if clause.Deferrable {
		rebuildIndex(c, c.getRelation(index.OID))
	}
}

func addForeignKey(c *change, table *catalog.Relation, clause clause) {
	refuseIf(!clause.IsEnforced, "NOT ENFORCED")
	refuseIf(clause.FkWithPeriod || clause.PkWithPeriod, "a foreign key with PERIOD")
	refuseIf(len(clause.FkDelSetCols) > 0, "a column list in ON DELETE")
	parent := c.lookUpRelation(clause.Pktable, false)
	refuseIf(parent.Bound != nil, "a foreign key that references a partition")
	if parent.GetVisibleKind() != catalog.KindTable {
		fail(sqlstate.WrongObjectType, `referenced relation "%s" is not a table`, parent.Name)
	}
	checkReferencedPersistence(c, table, parent)
	const missingFormat = `column "%s" referenced in foreign key constraint does not exist`
	key := &catalog.ForeignKey{
		Table: parent.OID, OnUpdate: catalog.Action(clause.FkUpdAction), OnDelete: catalog.Action(clause.FkDelAction), IsMatchFull: clause.FkMatchtype == "f",
	}
	constraint := catalog.Constraint{
		Name: clause.Conname, Kind: catalog.ConstraintForeignKey, ForeignKey: key, Columns: listClauseColumns(table, clause, clause.FkAttrs, missingFormat),
		IsDeferrable: clause.Deferrable, IsInitiallyDeferred: clause.Initdeferred, IsNotValid: clause.SkipValidation,
	}
	clause.column = 0
	key.Columns = listClauseColumns(parent, clause, clause.PkAttrs, missingFormat)
	constraint.Index = findReferencedIndex(c, parent, key)
	checkError(c.Scope.Actor.CheckColumnPrivilege(parent, catalog.PrivilegeReferences, key.Columns...))
	refuseIf(c.getRelation(constraint.Index).Index.HasEqualNulls, "a foreign key to a key with NULLS NOT DISTINCT")
	if referenced := parent.FindIndexConstraint(constraint.Index); referenced != nil && referenced.IsDeferrable {
		fail(sqlstate.ObjectNotInPrerequisiteState, `cannot use a deferrable unique constraint for referenced table "%s"`, parent.Name)
	}
	if len(key.Columns) != len(constraint.Columns) {
		fail(sqlstate.InvalidForeignKey, "number of referencing and referenced columns for foreign key disagree")
	}
	if constraint.Name == "" {
		constraint.Name = c.chooseConstraintName(table, constraint.Columns, "fkey")
	}
	checkForeignKeyColumns(c, table, &constraint)
	if storeConstraint(c, table.OID, constraint); setsDefault(key) {
		// The action needs SQLite's DEFAULT, which is also the value of the column in rows that are older than it.
		rewriteTable(c, table.OID)
	}
}

func setsDefault(key *catalog.ForeignKey) bool {
	return key != nil && (key.OnUpdate == catalog.ActionSetDefault || key.OnDelete == catalog.ActionSetDefault)
}

// findReferencedIndex sets the columns of key to those of the primary key if it has none.
func findReferencedIndex(c *change, parent *catalog.Relation, key *catalog.ForeignKey) catalog.OID {
	if len(key.Columns) == 0 {
		primaryKey := parent.FindPrimaryKey()
		if primaryKey == nil {
			fail(sqlstate.UndefinedObject, `there is no primary key for referenced table "%s"`, parent.Name)
		}
		key.Columns = primaryKey.Columns
		return primaryKey.Index
	}
	for _, index := range c.Scope.ListIndexes(parent.OID) {
		var columns []int
		for _, indexKey := range index.Index.Keys {
			columns = append(columns, indexKey.Column)
		}
		if slices.Sort(columns); isPlainUniqueIndex(index.Index) && slices.Equal(columns, slices.Sorted(slices.Values(key.Columns))) {
			return index.OID
		}
	}
	fail(sqlstate.InvalidForeignKey, `there is no unique constraint matching given keys for referenced table "%s"`, parent.Name)
	return 0
}

// checkForeignKeyColumns requires that SQLite can compare the stored values of both sides.
func checkForeignKeyColumns(c *change, table *catalog.Relation, constraint *catalog.Constraint) {
	key := constraint.ForeignKey
	for index, number := range constraint.Columns {
		column, referenced := table.GetColumn(number), c.getRelation(key.Table).GetColumn(key.Columns[index])
		own, other := c.Scope.GetType(column.Type), c.Scope.GetType(referenced.Type)
		// SQLite's actions do not check the constraints of a domain.
		refuseIf(own.Base != nil && (key.OnDelete == catalog.ActionSetNull || key.OnUpdate == catalog.ActionSetNull || setsDefault(key) ||
			key.OnUpdate == catalog.ActionCascade && own.OID != other.OID), "a foreign key's action that assigns a column of a domain")
		own, other = own.GetBase(), other.GetBase()
		areStrings := own.Category == types.CategoryString && other.Category == types.CategoryString
		switch {
		case own.OID == other.OID, isInteger(own.OID) && isInteger(other.OID), areStrings && (own != types.Bpchar || other == types.Bpchar) && own != types.Citext && other != types.Citext:
		case areStrings, own.Category == other.Category && (other == types.Numeric || other.Storage == query.KindReal && other.Kind != types.KindEnum ||
			own.Category == types.CategoryDateTime):
			refuse("a foreign key from type " + own.SQLName + " to type " + other.SQLName)
		default:
			checkError(query.NewSQLError(sqlstate.DatatypeMismatch, `foreign key constraint "%s" cannot be implemented`, constraint.Name).WithDetail(
				`Key columns "%s" of the referencing table and "%s" of the referenced table are of incompatible types: %s and %s.`, column.Name, referenced.Name, own, other))
		}
		for _, action := range []catalog.Action{key.OnUpdate, key.OnDelete} {
			if column.Generated != nil && (action == catalog.ActionSetNull || action == catalog.ActionSetDefault || key.OnUpdate == catalog.ActionCascade) {
				fail(sqlstate.SyntaxError, "invalid action for foreign key constraint containing generated column")
			}
		}
		refuseIf(key.OnUpdate == catalog.ActionCascade && isNarrower(c.Scope.Database, column, referenced) && column.Type != types.Varchar.OID && !isInteger(column.Type),
			"ON UPDATE CASCADE into a column of a narrower type")
	}
}

// isNarrower reports whether a value of referenced may exceed the range or the length of column.
func isNarrower(database *catalog.Database, column, referenced *catalog.Column) bool {
	own, other, modifier := database.GetType(column.Type).GetBase(), database.GetType(referenced.Type), referenced.Modifier
	if other.Base != nil {
		modifier = other.BaseModifier
	}
	return isInteger(own.OID) && own.Length < other.GetBase().Length || column.Modifier >= 0 && (modifier < 0 || column.Modifier < modifier)
}
