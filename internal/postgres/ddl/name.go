package ddl

import (
	"slices"
	"strconv"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// DescribeStatement returns the leading keywords of sql, for an error.
func DescribeStatement(sql string) string {
	scanner := scan.NewScanner(sql)
	words := []string{scanner.Next().Text}
	for slices.Contains([]string{"create", "alter", "drop", "or", "replace", "materialized", "foreign", "default", "constraint", "event"},
		strings.ToLower(words[len(words)-1])) {
		words = append(words, scanner.Next().Text)
	}
	return strings.ToUpper(strings.Join(words, " "))
}

var kindsByObjectType = map[ast.ObjectType]catalog.RelationKind{
	ast.ObjectType_OBJECT_TABLE: catalog.KindTable, ast.ObjectType_OBJECT_VIEW: catalog.KindView,
	ast.ObjectType_OBJECT_INDEX: catalog.KindIndex, ast.ObjectType_OBJECT_SEQUENCE: catalog.KindSequence,
	ast.ObjectType_OBJECT_MATVIEW: catalog.KindMaterializedView,
}

// formatTag returns a command tag such as ALTER TABLE.
// objectTypeTags holds the types whose name in a command tag is not that of the parser.
var objectTypeTags = map[ast.ObjectType]string{
	ast.ObjectType_OBJECT_MATVIEW: "MATERIALIZED VIEW", ast.ObjectType_OBJECT_FDW: "FOREIGN DATA WRAPPER", ast.ObjectType_OBJECT_FOREIGN_SERVER: "SERVER",
	ast.ObjectType_OBJECT_OPCLASS: "OPERATOR CLASS", ast.ObjectType_OBJECT_OPFAMILY: "OPERATOR FAMILY",
	ast.ObjectType_OBJECT_TSPARSER: "TEXT SEARCH PARSER", ast.ObjectType_OBJECT_TSDICTIONARY: "TEXT SEARCH DICTIONARY",
	ast.ObjectType_OBJECT_TSTEMPLATE: "TEXT SEARCH TEMPLATE", ast.ObjectType_OBJECT_TSCONFIGURATION: "TEXT SEARCH CONFIGURATION",
}

func formatTag(verb string, objectType ast.ObjectType) string {
	if name, found := objectTypeTags[objectType]; found {
		return verb + " " + name
	}
	return verb + " " + strings.ReplaceAll(strings.TrimPrefix(objectType.String(), "OBJECT_"), "_", " ")
}

func listStrings(nodes []*ast.Node) []string {
	texts := make([]string, len(nodes))
	for index, node := range nodes {
		texts[index] = node.GetString_().GetSval()
	}
	return texts
}

// newRangeVar converts a name of up to three parts.
func newRangeVar(parts []string) *ast.RangeVar {
	if len(parts) > 3 {
		fail(sqlstate.SyntaxError, "improper relation name (too many dotted names): %s", strings.Join(parts, "."))
	}
	parts = append(make([]string, 3-len(parts)), parts...)
	return &ast.RangeVar{Catalogname: parts[0], Schemaname: parts[1], Relname: parts[2], Inh: true, Relpersistence: "p"}
}

func formatRangeVar(name *ast.RangeVar) string {
	return strings.TrimPrefix(name.Schemaname+"."+name.Relname, ".")
}

func (c *change) checkDatabaseName(name *ast.RangeVar) {
	if name.Catalogname != "" && name.Catalogname != c.Scope.Name {
		fail(sqlstate.FeatureNotSupported, `cross-database references are not implemented: "%s.%s"`, name.Catalogname, formatRangeVar(name))
	}
}

func (c *change) resolveSchema(name string) *catalog.Schema {
	schema := c.Scope.FindSchema(name)
	if schema == nil {
		fail(sqlstate.InvalidSchemaName, `schema "%s" does not exist`, name)
	}
	return schema
}

func isSystemSchema(oid catalog.OID) bool {
	return oid == catalog.SystemSchemaOID || oid == catalog.InformationSchemaOID
}

// resolveCreationSchema returns the schema in which an object with the given name is created.
func (c *change) resolveCreationSchema(name *ast.RangeVar) (schema catalog.OID) {
	c.checkDatabaseName(name)
	if schema = c.findTemporaryCreationSchema(name); schema != 0 {
		return schema
	}
	switch {
	case name.Schemaname != "":
		schema = c.resolveSchema(name.Schemaname).OID
	case len(c.Scope.SearchPath) == 0:
		fail(sqlstate.InvalidSchemaName, "no schema has been selected to create in")
	default:
		schema = c.Scope.SearchPath[0]
	}
	if isSystemSchema(schema) {
		fail(sqlstate.InsufficientPrivilege, `permission denied to create "%s.%s"`, c.Scope.FindSchemaByOID(schema).Name, name.Relname)
	}
	c.requirePrivilege(c.Scope.FindSchemaByOID(schema), catalog.PrivilegeCreate)
	return schema
}

// newRelation returns a relation with new OIDs, or nil if the name is in use and isSkipped is set.
func (c *change) newRelation(name *ast.RangeVar, kind catalog.RelationKind, isSkipped bool) *catalog.Relation {
	relation := c.newRelationInSchema(c.resolveCreationSchema(name), name.Relname, kind, isSkipped)
	if relation != nil {
		relation.IsUnlogged = name.Relpersistence == persistenceUnlogged
	}
	return relation
}

func (c *change) newRelationInSchema(schema catalog.OID, name string, kind catalog.RelationKind, isSkipped bool) *catalog.Relation {
	if c.Scope.FindRelation(schema, name) != nil {
		c.failOrSkip(isSkipped, sqlstate.DuplicateTable, `relation "%s" already exists`, name)
		return nil
	}
	relation := &catalog.Relation{Header: catalog.Header{OID: c.Scope.AllocateOID(), Name: name, Schema: schema}, Kind: kind}
	if kind != catalog.KindView && kind != catalog.KindComposite {
		relation.Storage = c.editor.AllocateStorage()
	}
	if kind != catalog.KindIndex && kind != catalog.KindSequence {
		c.checkTypeName(schema, name)
		relation.RowType = c.Scope.AllocateOID()
		c.Scope.AllocateOID() // It is that of the array type.
	}
	return relation
}

func (c *change) checkTypeName(schema catalog.OID, name string) {
	if existing := c.Scope.FindDataType(schema, name); existing != nil && existing.Element == nil {
		fail(sqlstate.DuplicateObject, `type "%s" already exists`, name)
	}
}

// findRelation is lookUpRelation for a change that only the owner may make.
func (c *change) findRelation(name *ast.RangeVar, isOptional bool) *catalog.Relation {
	relation := c.lookUpRelation(name, isOptional)
	if relation != nil {
		c.requireOwner(relation)
	}
	return relation
}

// resolvePermittedRelation is lookUpRelation for a use that needs one of privileges.
func (c *change) resolvePermittedRelation(name *ast.RangeVar, privileges catalog.Privileges) *catalog.Relation {
	relation := c.lookUpRelation(name, false)
	c.requirePrivilege(relation, privileges)
	return relation
}

// lookUpRelation returns the named relation of a user. It returns nil if that is missing and isOptional is set.
func (c *change) lookUpRelation(name *ast.RangeVar, isOptional bool) *catalog.Relation {
	c.checkDatabaseName(name)
	if name.Schemaname != "" && !isOptional {
		c.resolveSchema(name.Schemaname)
	}
	relation := c.Scope.ResolveRelation(name.Schemaname, name.Relname)
	if relation == nil {
		c.failOrSkip(isOptional, sqlstate.UndefinedTable, `relation "%s" does not exist`, formatRangeVar(name))
	} else if relation.IsSystem() {
		fail(sqlstate.InsufficientPrivilege, `permission denied: "%s" is a system catalog`, relation.Name)
	} else {
		checkError(c.Scope.CheckSchemaUsage(relation))
	}
	return relation
}

func checkKind(relation *catalog.Relation, kind catalog.RelationKind) *catalog.Relation {
	if relation != nil && relation.GetVisibleKind() != kind {
		article := map[bool]string{false: "a", true: "an"}[kind == catalog.KindIndex]
		fail(sqlstate.WrongObjectType, `"%s" is not %s %s`, relation.Name, article, catalog.KindNames[kind])
	}
	return relation
}

func (c *change) resolveTable(name *ast.RangeVar) *catalog.Relation {
	return checkKind(c.findRelation(name, false), catalog.KindTable)
}

// findUserType is findRelation for an enum or a domain.
func (c *change) findUserType(objectType ast.ObjectType, parts []string, isOptional bool) *catalog.UserType {
	name := newRangeVar(parts)
	if c.checkDatabaseName(name); name.Schemaname != "" && !isOptional {
		c.resolveSchema(name.Schemaname)
	}
	dataType := c.Scope.ResolveDataType(name.Schemaname, name.Relname)
	if dataType == nil {
		c.failOrSkip(isOptional, sqlstate.UndefinedObject, `type "%s" does not exist`, formatRangeVar(name))
		return nil
	}
	userType := c.Scope.FindTypeByOID(dataType.OID)
	if objectType == ast.ObjectType_OBJECT_DOMAIN && dataType.Base == nil {
		fail(sqlstate.WrongObjectType, `"%s" is not a domain`, dataType)
	} else if userType == nil {
		fail(sqlstate.WrongObjectType, "%s is not an enum", dataType)
	}
	c.requireOwner(userType)
	return userType
}

func resolveColumn(table *catalog.Relation, name string) *catalog.Column {
	column := table.FindColumn(name)
	if column == nil {
		fail(sqlstate.UndefinedColumn, `column "%s" of relation "%s" does not exist`, name, table.Name)
	}
	return column
}

func listColumnNames(table *catalog.Relation, numbers []int) []string {
	names := make([]string, len(numbers))
	for index, number := range numbers {
		names[index] = table.GetColumn(number).Name
	}
	return names
}

// chooseName returns PostgreSQL's name for an unnamed object: table_columns_label, with a number if that is in use.
func chooseName(tableName string, columnNames []string, label string, isUsed func(name string) bool) string {
	columns := strings.Join(columnNames, "_")
	for attempt := 0; ; attempt++ {
		suffix := "_" + label
		if attempt > 0 {
			suffix += strconv.Itoa(attempt)
		}
		tableBytes, columnBytes := len(tableName), len(columns)
		for tableBytes+min(columnBytes, 1)+columnBytes+len(suffix) > types.MaxNameBytes {
			if tableBytes > columnBytes {
				tableBytes--
			} else {
				columnBytes--
			}
		}
		name := types.TruncateName(tableName, tableBytes)
		if columns != "" {
			name += "_" + types.TruncateName(columns, columnBytes)
		}
		if !isUsed(name + suffix) {
			return name + suffix
		}
	}
}

func (c *change) chooseRelationName(table *catalog.Relation, columnNames []string, label string, isConstraint bool) string {
	return chooseName(table.Name, columnNames, label, func(name string) bool {
		return c.Scope.FindRelation(table.Schema, name) != nil || isConstraint && c.isConstraintNameUsed(table, name)
	})
}

// isConstraintNameUsed looks at all tables in the schema of table.
func (c *change) isConstraintNameUsed(table *catalog.Relation, name string) bool {
	return slices.ContainsFunc(c.Scope.ListTablesWithConstraint(name), func(other *catalog.Relation) bool { return other.Schema == table.Schema })
}

// newTableError returns an error that names table in its fields.
func newTableError(database *catalog.Database, table *catalog.Relation, code sqlstate.Code, format string, arguments ...any) *query.Error {
	err := query.NewSQLError(code, format, arguments...)
	err.SchemaName, err.TableName = database.FindSchemaByOID(table.Schema).Name, table.Name
	return err
}

// getOptionText returns the argument of option, or "true" if it has none.
func getOptionText(option *ast.DefElem) string {
	switch argument := option.Arg.GetNode().(type) {
	case *ast.Node_String_:
		return argument.String_.Sval
	case *ast.Node_Boolean:
		return strconv.FormatBool(argument.Boolean.Boolval)
	case *ast.Node_Integer:
		return strconv.Itoa(int(argument.Integer.Ival))
	case *ast.Node_Float:
		return argument.Float.Fval
	case *ast.Node_TypeName:
		return strings.Join(listStrings(argument.TypeName.Names), ".")
	}
	return "true"
}

// applyStorageOptions returns options with the given storage parameters set or removed.
func applyStorageOptions(options []string, nodes []*ast.Node, isReset bool) []string {
	for _, node := range nodes {
		option := node.GetDefElem()
		name := option.Defname
		isKnown := isRetentionOption(name) && option.Defnamespace == "" || strings.HasPrefix(name, "autovacuum_") || strings.HasPrefix(name, "vacuum_") || slices.Contains([]string{
			"fillfactor", "parallel_workers", "toast_tuple_target", "log_autovacuum_min_duration", "deduplicate_items", "fastupdate",
			"gin_pending_list_limit", "buffering", "pages_per_range", "autosummarize",
		}, name)
		if name == "oids" && getOptionText(option) == "false" || isKnown && option.Defnamespace == "toast" {
			continue
		}
		if !isKnown && !isReset {
			fail(sqlstate.InvalidParameterValue, `unrecognized parameter "%s"`, name)
		}
		options = slices.DeleteFunc(options, func(existing string) bool { return strings.HasPrefix(existing, name+"=") })
		if !isReset {
			options = append(options, name+"="+getOptionText(option))
		}
	}
	return options
}

func checkTablespace(name string) {
	if name != "" && name != "pg_default" {
		fail(sqlstate.UndefinedObject, `tablespace "%s" does not exist`, name)
	}
}
