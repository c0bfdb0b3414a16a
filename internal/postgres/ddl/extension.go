package ddl

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

// proceduralExtension is part of every database, and has no catalog object.
const proceduralExtension = "plpgsql"

func createExtension(c *change, statement *ast.CreateExtensionStmt) string {
	const tag = "CREATE EXTENSION"
	name := statement.Extname
	if name == proceduralExtension || c.Scope.FindExtension(name) != nil {
		c.failOrSkip(statement.IfNotExists, sqlstate.DuplicateObject, `extension "%s" already exists`, name)
		return tag
	}
	index := slices.IndexFunc(catalog.AvailableExtensions, func(available catalog.AvailableExtension) bool { return available.Name == name })
	refuseIf(index < 0, `extension "`+name+`"`)
	available, schemaName := catalog.AvailableExtensions[index], ""
	for _, node := range statement.Options {
		switch option := node.GetDefElem(); option.Defname {
		case "schema":
			schemaName = option.Arg.GetString_().GetSval()
		case "new_version":
			refuseIf(option.Arg.GetString_().GetSval() != available.Version, "a version of "+name+" other than "+available.Version)
		}
	}
	header := catalog.Header{OID: c.Scope.AllocateOID(), Name: name, Schema: catalog.SystemSchemaOID, Comment: available.Comment}
	if schemaName != "pg_catalog" {
		header.Schema = c.resolveCreationSchema(newRangeVar([]string{schemaName, name}))
	}
	for _, dataType := range types.ListExtensionTypes(name) {
		if c.Scope.FindDataType(header.Schema, dataType.Name) != nil {
			fail(sqlstate.DuplicateObject, `type "%s" already exists`, dataType.Name)
		}
	}
	if name == "pg_stat_statements" { // The dumps of most hosted databases have it.
		notice := c.addNotice("01000", `extension "%s" is only recorded: its views and functions do not exist`, name)
		notice.Severity, notice.Hint = "WARNING", "Use the diagnosis of Quorate for the statistics of statements."
	}
	c.putObject(&catalog.Extension{Header: header})
	return tag
}

// findExtension returns nil if the extension is missing and isOptional is set.
func findExtension(c *change, name string, isOptional bool) *catalog.Extension {
	refuseIf(name == proceduralExtension, "changing the extension "+name)
	extension := c.Scope.FindExtension(name)
	if extension == nil {
		c.failOrSkip(isOptional, sqlstate.UndefinedObject, `extension "%s" does not exist`, name)
	}
	return extension
}

// updateExtension changes nothing, because each extension has one version.
func updateExtension(c *change, statement *ast.AlterExtensionStmt) string {
	refuseIf(statement.Options != nil, "ALTER EXTENSION ... UPDATE TO")
	c.requireOwner(findExtension(c, statement.Extname, false))
	return "ALTER EXTENSION"
}
