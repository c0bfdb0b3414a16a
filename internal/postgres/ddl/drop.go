package ddl

import (
	"fmt"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// part is an object, or a column, default or constraint of a relation.
type part struct {
	oid        catalog.OID
	column     int
	isDefault  bool
	constraint catalog.OID
}

// removal collects the parts that a statement drops.
type removal struct {
	*change
	parts []part
	// causes has an element for each of parts. It is the part that made it need CASCADE, or else the zero value.
	causes map[part]part
}

// dropParts drops targets and what depends on them.
func dropParts(c *change, targets []part, behavior ast.DropBehavior) {
	r := &removal{change: c, causes: map[part]part{}}
	for _, target := range targets {
		r.addPart(target, part{})
	}
	for index := 0; index < len(r.parts); index++ {
		r.addDependents(r.parts[index])
	}
	r.reportCascade(targets, behavior)
	for _, dropped := range r.parts {
		if !r.isContainerDropped(dropped) {
			r.removePart(dropped)
		}
	}
}

func (r *removal) addPart(added, cause part) {
	_, isKnown := r.causes[added]
	if !isKnown {
		r.parts = append(r.parts, added)
	}
	if !isKnown || cause == (part{}) {
		r.causes[added] = cause
	}
}

func (r *removal) isContainerDropped(dropped part) bool {
	_, isObjectDropped := r.causes[part{oid: dropped.oid}]
	_, isColumnDropped := r.causes[part{oid: dropped.oid, column: dropped.column}]
	return isObjectDropped && dropped != part{oid: dropped.oid} || isColumnDropped && dropped.isDefault
}

func findConstraintByOID(table *catalog.Relation, oid catalog.OID) *catalog.Constraint {
	return &table.Constraints[slices.IndexFunc(table.Constraints, func(constraint catalog.Constraint) bool { return constraint.OID == oid })]
}

func (r *removal) addDependents(dropped part) {
	object := r.Scope.FindObject(dropped.oid)
	switch _, isSchema := object.(*catalog.Schema); {
	case dropped.isDefault:
	case dropped.constraint != 0:
		if constraint := findConstraintByOID(object.(*catalog.Relation), dropped.constraint); constraint.OwnsIndex() {
			r.addPart(part{oid: constraint.Index}, part{})
		}
	case isSchema:
		for _, member := range catalog.ListObjects[catalog.Object](r.Scope.Database) {
			if header := member.GetHeader(); header.Schema == dropped.oid {
				r.addPart(part{oid: header.OID}, dropped)
			}
		}
	default:
		oids := listObjectOIDs(object)
		for _, user := range listUsers(r.change, object) {
			matches := func(reference catalog.Reference) bool {
				return slices.Contains(oids, reference.OID) && (dropped.column == 0 || reference.Column == dropped.column)
			}
			if relation, isRelation := user.(*catalog.Relation); isRelation {
				r.addUses(relation, dropped, matches)
			} else {
				r.addRoutineUse(user, dropped, matches)
			}
		}
	}
}

// addUses adds the parts of user that have a reference to dropped.
func (r *removal) addUses(user *catalog.Relation, dropped part, matches func(catalog.Reference) bool) {
	isUsedBy := func(stored *catalog.Expression) bool {
		return stored != nil && slices.ContainsFunc(stored.References, matches)
	}
	if user.Kind != catalog.KindTable && user.Kind != catalog.KindComposite {
		if !slices.ContainsFunc(user.ListReferences(), matches) {
			return
		}
		if user.Sequence != nil || user.Index != nil && (user.Index.Table == dropped.oid || user.Index.Parent == dropped.oid) {
			dropped = part{}
		}
		if r.addPart(part{oid: user.OID}, dropped); user.Index != nil {
			if constraint := r.getRelation(user.Index.Table).FindIndexConstraint(user.OID); constraint != nil {
				r.addPart(part{oid: user.Index.Table, constraint: constraint.OID}, part{})
			}
		}
		return
	}
	switch isChild := slices.Contains(user.Parents, dropped.oid); {
	case isChild && user.Bound != nil: // A column of the parent is also one of the partition.
		r.addPart(part{oid: user.OID, column: dropped.column}, part{})
	case isChild && dropped.column == 0, isUsedBy(user.Materialization):
		r.addPart(part{oid: user.OID}, dropped)
	}
	for _, column := range user.ListColumns() {
		if matches(catalog.Reference{OID: column.Type}) || isUsedBy(column.Generated) {
			r.addPart(part{oid: user.OID, column: column.Number}, dropped)
		} else if isUsedBy(column.Default) {
			r.addPart(part{oid: user.OID, column: column.Number, isDefault: true}, dropped)
		}
	}
	for _, constraint := range user.Constraints {
		if user.OID == dropped.oid && slices.Contains(constraint.Columns, dropped.column) {
			r.addPart(part{oid: user.OID, constraint: constraint.OID}, part{})
		} else if slices.ContainsFunc(constraint.ListReferences(), matches) {
			r.addPart(part{oid: user.OID, constraint: constraint.OID}, dropped)
		}
	}
}

func (c *change) describePart(described part) string {
	switch object := c.Scope.FindObject(described.oid).(type) {
	case *catalog.Schema:
		return "schema " + object.Name
	case *catalog.Extension:
		return "extension " + object.Name
	case *catalog.Routine:
		return describeRoutine(c, object)
	case *catalog.Trigger:
		return "trigger " + object.Name + " on " + c.describePart(part{oid: object.Table})
	case *catalog.UserType:
		return "type " + c.Scope.FormatType(object.OID, catalog.NoModifier)
	}
	relation := c.getRelation(described.oid)
	description := catalog.KindNames[relation.GetVisibleKind()] + " " + c.Scope.FormatRelation(relation)
	switch {
	case described.constraint != 0:
		return "constraint " + findConstraintByOID(relation, described.constraint).Name + " on " + description
	case described.isDefault:
		return "default value for column " + relation.GetColumn(described.column).Name + " of " + description
	case described.column != 0:
		return "column " + relation.GetColumn(described.column).Name + " of " + description
	}
	return description
}

// reportCascade fails if the statement needs CASCADE and lacks it.
func (r *removal) reportCascade(targets []part, behavior ast.DropBehavior) {
	const maxLineCount = 100
	var lines []string
	isCascade := behavior == ast.DropBehavior_DROP_CASCADE
	for _, dropped := range r.parts {
		if cause := r.causes[dropped]; cause == (part{}) || r.isContainerDropped(dropped) {
			continue
		} else if isCascade {
			lines = append(lines, "drop cascades to "+r.describePart(dropped))
		} else {
			lines = append(lines, r.describePart(dropped)+" depends on "+r.describePart(cause))
		}
	}
	detail := strings.Join(lines[:min(len(lines), maxLineCount)], "\n")
	switch {
	case len(lines) == 0:
	case !isCascade:
		message := "cannot drop desired object(s) because other objects depend on them"
		if len(targets) == 1 {
			message = "cannot drop " + r.describePart(targets[0]) + " because other objects depend on it"
		}
		checkError(query.NewSQLError(sqlstate.DependentObjectsStillExist, "%s", message).WithDetail("%s", detail).
			WithHint("Use DROP ... CASCADE to drop the dependent objects too."))
	case len(lines) == 1:
		r.addNotice(sqlstate.SuccessfulCompletion, "%s", detail)
	default:
		r.addNotice(sqlstate.SuccessfulCompletion, "drop cascades to %d other objects", len(lines)).Detail = detail
	}
}

func (r *removal) removePart(dropped part) {
	switch {
	case dropped.constraint != 0:
		removeConstraint(r.change, dropped.oid, dropped.constraint)
	case dropped.isDefault:
		setDefault(r.change, dropped.oid, dropped.column, nil)
	case dropped.column != 0:
		r.editColumn(dropped.oid, dropped.column, func(column *catalog.Column) {
			name := fmt.Sprintf("........pg.dropped.%d........", column.Number)
			*column = catalog.Column{Number: column.Number, Name: name, Modifier: catalog.NoModifier, IsDropped: true}
		})
	default:
		r.deleteObject(dropped.oid)
	}
}

func removeConstraint(c *change, oid, constraintOID catalog.OID) {
	removed := *findConstraintByOID(c.getRelation(oid), constraintOID)
	isRowid := removed.Kind == catalog.ConstraintPrimaryKey && c.getRelation(oid).RowidColumn != 0
	c.editRelation(oid, func(table *catalog.Relation) {
		table.Constraints = slices.DeleteFunc(table.Constraints, func(constraint catalog.Constraint) bool { return constraint.OID == constraintOID })
		if removed.Kind == catalog.ConstraintNotNull {
			table.GetColumn(removed.Columns[0]).IsNotNull = false
		} else if isRowid {
			table.RowidColumn = 0
		}
	})
	if isRowid {
		rewriteTable(c, oid)
	}
}

func dropObjects(c *change, statement *ast.DropStmt) string {
	var targets []part
	for _, node := range statement.Objects {
		if oid := findDroppedObject(c, statement, node); oid != 0 {
			requireDropPermission(c, c.Scope.FindObject(oid))
			targets = append(targets, part{oid: oid})
		}
	}
	dropParts(c, targets, statement.Behavior)
	return formatTag("DROP", statement.RemoveType)
}

// requireDropPermission accepts the owner of the schema too. findRoutineObject has checked the table of a trigger.
func requireDropPermission(c *change, object catalog.Object) {
	schema := c.Scope.FindSchemaByOID(object.GetHeader().Schema)
	if _, isTrigger := object.(*catalog.Trigger); !isTrigger && (schema == nil || !c.Scope.Actor.Owns(schema)) {
		c.requireOwner(object)
	}
}

// findDroppedObject returns 0 if the statement skips a missing object.
func findDroppedObject(c *change, statement *ast.DropStmt, node *ast.Node) catalog.OID {
	kind, isRelation := kindsByObjectType[statement.RemoveType]
	switch {
	case isRelation:
		return findDroppedRelation(c, newRangeVar(listStrings(node.GetList().GetItems())), kind, statement.MissingOk)
	case statement.RemoveType == ast.ObjectType_OBJECT_TYPE || statement.RemoveType == ast.ObjectType_OBJECT_DOMAIN:
		if composite := findComposite(c, statement.RemoveType, node.GetTypeName().GetNames()); composite != nil {
			return composite.OID
		} else if userType := c.findUserType(statement.RemoveType, listStrings(node.GetTypeName().GetNames()), statement.MissingOk); userType != nil {
			return userType.OID
		}
	case statement.RemoveType == ast.ObjectType_OBJECT_EXTENSION:
		if extension := findExtension(c, node.GetString_().GetSval(), statement.MissingOk); extension != nil {
			return extension.OID
		}
	case isRoutineType(statement.RemoveType) || statement.RemoveType == ast.ObjectType_OBJECT_TRIGGER:
		if object := findRoutineObject(c, statement.RemoveType, node, statement.MissingOk); object != nil {
			return object.GetHeader().OID
		}
	case statement.RemoveType == ast.ObjectType_OBJECT_SCHEMA:
		name := node.GetString_().GetSval()
		if schema := c.Scope.FindSchema(name); schema == nil {
			c.failOrSkip(statement.MissingOk, sqlstate.InvalidSchemaName, `schema "%s" does not exist`, name)
		} else if isSystemSchema(schema.OID) {
			fail(sqlstate.DependentObjectsStillExist, "cannot drop schema %s because it is required by the database system", name)
		} else {
			return schema.OID
		}
	default: // No object of another kind can exist.
		refuseIf(!statement.MissingOk, formatTag("DROP", statement.RemoveType))
		c.addNotice(sqlstate.SuccessfulCompletion, "the%s does not exist, skipping", strings.ToLower(formatTag("", statement.RemoveType)))
	}
	return 0
}

func findDroppedRelation(c *change, name *ast.RangeVar, kind catalog.RelationKind, isOptional bool) catalog.OID {
	if name.Schemaname != "" && c.Scope.FindSchema(name.Schemaname) == nil {
		c.failOrSkip(isOptional, sqlstate.InvalidSchemaName, `schema "%s" does not exist`, name.Schemaname)
		return 0
	}
	if c.Scope.ResolveRelation(name.Schemaname, name.Relname) == nil {
		code := map[bool]sqlstate.Code{false: sqlstate.UndefinedTable, true: sqlstate.UndefinedObject}[kind == catalog.KindIndex]
		c.failOrSkip(isOptional, code, `%s "%s" does not exist`, catalog.KindNames[kind], name.Relname)
		return 0
	}
	relation := checkKind(c.lookUpRelation(name, false), kind)
	var owner part
	if relation.Index != nil && relation.Index.Parent != 0 {
		owner = part{oid: relation.Index.Parent}
	} else if relation.Index != nil {
		if constraint := c.getRelation(relation.Index.Table).FindIndexConstraint(relation.OID); constraint != nil {
			owner = part{oid: relation.Index.Table, constraint: constraint.OID}
		}
	} else if relation.Sequence != nil && isIdentitySequence(c, relation) {
		owner = part{oid: relation.Sequence.Owner.OID, column: relation.Sequence.Owner.Column}
	}
	if owner != (part{}) {
		checkError(query.NewSQLError(sqlstate.DependentObjectsStillExist, "cannot drop %s because %s requires it",
			c.describePart(part{oid: relation.OID}), c.describePart(owner)).WithHint("You can drop " + c.describePart(owner) + " instead."))
	}
	return relation.OID
}
