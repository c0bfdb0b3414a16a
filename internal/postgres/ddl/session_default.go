package ddl

import (
	"maps"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/settings"
	"quorate/internal/sql/sqlstate"
)

// applyDefault keeps the defaults within the limits of a session, which could otherwise not start.
func applyDefault(c *change, list []string, statement *ast.VariableSetStmt) []string {
	const maxDefaultCount, maxDefaultBytes = 32, 8 << 10
	name := strings.ToLower(statement.Name)
	refuseIf(name == settings.Role || name == settings.SessionAuthorization || strings.HasPrefix(name, "transaction"), "a default of the setting "+name)
	if list = applySetting(c, list, statement); len(list) > maxDefaultCount || slices.ContainsFunc(list, func(element string) bool { return len(element) > maxDefaultBytes }) {
		fail(sqlstate.ProgramLimitExceeded, "a role or a database can have %d settings of %d bytes each", maxDefaultCount, maxDefaultBytes)
	}
	return list
}

// setDatabaseDefault takes catalog.PublicRoleOID for a setting of all sessions.
func setDatabaseDefault(c *change, database *catalog.Database, role catalog.OID, statement *ast.VariableSetStmt) {
	defaults := maps.Collect(maps.All(database.SessionDefaults))
	if defaults[role] = applyDefault(c, defaults[role], statement); defaults[role] == nil {
		delete(defaults, role)
	}
	c.editor.EditDatabase(database.OID).SessionDefaults, c.hasChanges = defaults, true
}

func alterDatabaseDefault(c *change, statement *ast.AlterDatabaseSetStmt) string {
	database := findOtherDatabase(c, statement.Dbname, false)
	c.requireOwner(database)
	setDatabaseDefault(c, database, catalog.PublicRoleOID, statement.Setstmt)
	return "ALTER DATABASE"
}

func alterRoleDefault(c *change, statement *ast.AlterRoleSetStmt) string {
	refuseIf(statement.Role == nil, "ALTER ROLE ALL")
	role := c.resolveRole(statement.Role)
	if role.Name != c.Scope.Actor.Name {
		c.requireSuperuser("alter role")
	}
	if statement.Database != "" {
		setDatabaseDefault(c, findOtherDatabase(c, statement.Database, false), role.OID, statement.Setstmt)
	} else {
		c.editRole(role.OID, func(role *catalog.Role) {
			role.SessionDefaults = applyDefault(c, role.SessionDefaults, statement.Setstmt)
		})
	}
	return "ALTER ROLE"
}
