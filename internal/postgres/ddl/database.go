package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// acceptedDatabaseOptions lists the values, in lower case, that give the database that CREATE DATABASE makes anyway.
// A nil list accepts any value.
var acceptedDatabaseOptions = map[string][]string{
	"owner": nil, "strategy": nil, "template": {"template0", "template1"}, "encoding": {"utf8", "utf-8", "unicode", "6"},
	"locale": {"c", "posix"}, "lc_collate": {"c", "posix"}, "lc_ctype": {"c", "posix"}, "locale_provider": {"libc"},
	"tablespace": {"pg_default"}, "connection_limit": {"-1"}, "allow_connections": {"true"}, "is_template": {"false"},
}

func checkDatabaseNameIsFree(c *change, name string) {
	if name == query.DefaultDatabase || c.Catalog.FindDatabase(name) != nil {
		fail(sqlstate.DuplicateDatabase, `database "%s" already exists`, name)
	}
}

func createDatabase(c *change, statement *ast.CreatedbStmt) string {
	if actor := c.Scope.Actor; actor.IsRestricted() && !cmp.Or(actor.Roles.FindByOID(actor.Role), &catalog.Role{}).CanCreateDatabases {
		fail(sqlstate.InsufficientPrivilege, "permission denied to create database")
	}
	owner := c.getCreator()
	for _, node := range statement.Options {
		option := node.GetDefElem()
		if option.Defname == "owner" && option.Arg != nil {
			owner = c.resolveNewOwner(&ast.RoleSpec{Rolename: getOptionText(option)})
		}
		accepted, isKnown := acceptedDatabaseOptions[option.Defname]
		if value := getOptionText(option); !isKnown || accepted != nil && option.Arg != nil && !slices.Contains(accepted, strings.ToLower(value)) {
			checkError(query.NewSQLError(sqlstate.FeatureNotSupported, "CREATE DATABASE with %s = %s is not supported", strings.ToUpper(option.Defname), value).
				WithHint("A new database is empty, and has the encoding UTF8 and the locale C."))
		}
	}
	checkDatabaseNameIsFree(c, statement.Dbname)
	c.editor.CreateDatabase(statement.Dbname).OwnerRole = owner
	c.hasChanges = true
	return "CREATE DATABASE"
}

// findOtherDatabase returns nil if the database is missing and isOptional is set.
func findOtherDatabase(c *change, name string, isOptional bool) *catalog.Database {
	refuseIf(name == query.DefaultDatabase, "dropping or renaming the database "+name)
	database := c.Catalog.FindDatabase(name)
	if database == nil {
		c.failOrSkip(isOptional, sqlstate.InvalidCatalogName, `database "%s" does not exist`, name)
	}
	return database
}

func (c *change) isCurrentDatabase(database *catalog.Database) bool {
	return c.before != nil && c.before.OID == database.OID
}

func dropDatabase(c *change, statement *ast.DropdbStmt) string {
	if database := findOtherDatabase(c, statement.Dbname, statement.MissingOk); database != nil {
		if c.requireOwner(database); c.isCurrentDatabase(database) {
			fail(sqlstate.ObjectInUse, "cannot drop the currently open database")
		}
		for object := range database.ListUserObjects() {
			c.changedOIDs[object.GetHeader().OID] = true
		}
		c.editor.DropDatabase(database.OID)
		c.before, c.Scope.Database, c.hasChanges = database, &catalog.Database{}, true
	}
	return "DROP DATABASE"
}

func renameDatabase(c *change, name, newName string) {
	database := findOtherDatabase(c, name, false)
	c.requireOwner(database)
	if checkDatabaseNameIsFree(c, newName); c.isCurrentDatabase(database) {
		fail(sqlstate.FeatureNotSupported, "current database cannot be renamed")
	}
	c.editor.EditDatabase(database.OID).Name, c.hasChanges = newName, true
}

func checkSchemaNameIsFree(c *change, name string, isSkipped bool) bool {
	if strings.HasPrefix(name, "pg_") {
		checkError(query.NewSQLError(sqlstate.ReservedName, `unacceptable schema name "%s"`, name).
			WithDetail(`The prefix "pg_" is reserved for system schemas.`))
	}
	isFree := c.Scope.FindSchema(name) == nil
	if !isFree {
		c.failOrSkip(isSkipped, sqlstate.DuplicateSchema, `schema "%s" already exists`, name)
	}
	return isFree
}

func createSchema(c *change, statement *ast.CreateSchemaStmt) string {
	c.requirePrivilege(c.before, catalog.PrivilegeCreate)
	header := catalog.Header{Name: statement.Schemaname}
	if statement.Authrole != nil {
		header.Name, header.OwnerRole = cmp.Or(header.Name, c.getRoleName(statement.Authrole)), c.resolveNewOwner(statement.Authrole)
	}
	if checkSchemaNameIsFree(c, header.Name, statement.IfNotExists) {
		header.OID = c.Scope.AllocateOID()
		c.putObject(&catalog.Schema{Header: header})
		createSchemaElements(c, header, statement.SchemaElts)
	}
	return "CREATE SCHEMA"
}

// createSchemaElements runs the statements inside CREATE SCHEMA in PostgreSQL's order.
func createSchemaElements(c *change, schema catalog.Header, elements []*ast.Node) {
	refuseIf(len(elements) > 0 && schema.OwnerRole != 0, "CREATE SCHEMA with both AUTHORIZATION and objects")
	describe := func(node *ast.Node) (pass int, name *ast.RangeVar) {
		names := []*ast.RangeVar{
			node.GetCreateSeqStmt().GetSequence(), node.GetCreateStmt().GetRelation(), node.GetViewStmt().GetView(), node.GetIndexStmt().GetRelation(),
			node.GetCreateTrigStmt().GetRelation(), {},
		}
		pass = slices.IndexFunc(names, func(name *ast.RangeVar) bool { return name != nil })
		return pass, names[pass]
	}
	c.Scope.SearchPath, c.Scope.CreatesTemporary = append([]catalog.OID{schema.OID}, c.Scope.SearchPath...), false
	for _, node := range slices.SortedStableFunc(slices.Values(elements), func(left, right *ast.Node) int {
		leftPass, _ := describe(left)
		rightPass, _ := describe(right)
		return leftPass - rightPass
	}) {
		if _, name := describe(node); name.Relpersistence == persistenceTemporary {
			fail(sqlstate.InvalidTableDefinition, "cannot create temporary relation in non-temporary schema")
		} else if name.Schemaname != "" && name.Schemaname != schema.Name {
			fail("42P15", "CREATE specifies a schema (%s) different from the one being created (%s)", name.Schemaname, schema.Name)
		}
		editCatalog(c, node)
	}
}
