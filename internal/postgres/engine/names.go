package engine

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/settings"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// nameSource holds what, beside the catalog, decides the meaning of names and the privileges of a statement.
type nameSource struct {
	database, user, searchPath string
	// sessionUser and role are the effects of SET SESSION AUTHORIZATION and SET ROLE.
	sessionUser, role string
	temporaryRoutines string
	// expectsTemporarySchema says that the session has created one.
	expectsTemporarySchema bool
}

// nameContext is the scope of a statement.
type nameContext struct {
	nameSource
	// settings is the origin of nameSource, or nil if a running statement has changed them.
	settings           *query.Settings
	deniesSchemaChange bool
	// definer is the owner of the running function with SECURITY DEFINER, or 0.
	definer catalog.OID
	// scope has no database in query.DefaultDatabase.
	scope catalog.Scope
	// key identifies scope, apart from its version. It is nil while scope is invalid.
	key []byte
}

// findSetting includes the changes of the running statement.
func (e *Executor) findSetting(name string) string {
	if e.effects != nil {
		for _, change := range slices.Backward(e.effects.SettingChanges) {
			if change.Name == name {
				return change.Value
			}
		}
	}
	value, _ := e.statement.Settings.FindValue(name)
	return value
}

// resolveNames takes the settings of the statement.
func (e *Executor) resolveNames(current *query.Settings) error {
	names := &e.names
	if names.settings != current || e.effects != nil {
		source := nameSource{
			database: current.Database, user: current.User, searchPath: current.SearchPath, sessionUser: settings.GetSessionUser(current),
			temporaryRoutines: e.findSetting(settings.TemporaryRoutines), expectsTemporarySchema: e.findSetting(settings.TemporarySchema) != "",
		}
		if source.role, _ = current.FindValue(settings.Role); source != names.nameSource {
			names.nameSource, names.key = source, nil
		}
		if names.settings = current; e.effects != nil {
			names.settings = nil
		}
	}
	if names.key != nil && names.deniesSchemaChange == e.statement.DeniesSchemaChange &&
		names.scope.TemporarySchema == names.scope.FindTemporarySchema(e.statement.SessionID) {
		return nil
	}
	names.deniesSchemaChange, names.scope, names.key = e.statement.DeniesSchemaChange, catalog.Scope{}, nil
	return e.buildScope()
}

func (e *Executor) buildScope() (err error) {
	names := &e.names
	scope := catalog.Scope{Database: e.catalog.FindDatabase(names.database)}
	if scope.Database == nil && names.database != query.DefaultDatabase {
		return query.NewSQLError(sqlstate.InvalidCatalogName, `database "%s" does not exist`, names.database)
	}
	if scope.Actor, err = e.selectActor(scope.Database); err != nil || scope.Database == nil {
		names.scope = catalog.Scope{Actor: scope.Actor}
		return err
	}
	if scope.TemporarySchema = scope.FindTemporarySchema(e.statement.SessionID); scope.TemporarySchema == 0 && names.expectsTemporarySchema {
		// A name must not fall through to a permanent table.
		return query.NewSQLError(sqlstate.AdminShutdown, "the session has lost its temporary objects").
			WithDetail("Its node was out of contact with the cluster, a backup was restored, or another session has dropped them.")
	}
	if names.temporaryRoutines != "" {
		if scope.Database, err = scope.WithTemporaryRoutines(names.temporaryRoutines); err != nil {
			return query.NewSQLError(sqlstate.InternalError, "decode the temporary functions: %v", err)
		}
	}
	schemaNames, _ := types.SplitIdentifiers(names.searchPath, ',')
	if index := slices.Index(schemaNames, "$user"); index >= 0 {
		schemaNames[index] = scope.Actor.Name
	}
	names.scope = scope.NewScope(schemaNames)
	key := binary.AppendUvarint(binary.LittleEndian.AppendUint32(nil, scope.OID), uint64(len(names.scope.SearchPath)))
	for _, schema := range names.scope.SearchPath {
		key = binary.AppendUvarint(key, uint64(schema))
	}
	key = append(append(binary.AppendUvarint(key, uint64(scope.TemporarySchema)), scope.Actor.Key...), 0)
	if names.key = append(key, 0); names.temporaryRoutines != "" {
		names.key = binary.LittleEndian.AppendUint64(append(key, 1), xxh3.HashString(names.temporaryRoutines))
	}
	return nil
}

// selectActor takes nil for query.DefaultDatabase.
func (e *Executor) selectActor(database *catalog.Database) (*catalog.Actor, error) {
	names, roles := &e.names, e.catalog.Roles
	actor := roles.NewUserActor(database, names.user, !names.deniesSchemaChange)
	if role := roles.FindByName(names.user); role != nil && !role.CanLogIn {
		return nil, query.NewSQLError(sqlstate.InvalidAuthorization, `role "%s" is not permitted to log in`, names.user)
	}
	if database != nil && !actor.HasPrivilege(database, catalog.PrivilegeConnect) {
		return nil, query.NewSQLError(sqlstate.InsufficientPrivilege, `permission denied for database "%s"`, database.Name).
			WithDetail("User does not have CONNECT privilege.")
	}
	for index, name := range [...]string{names.sessionUser, names.role} {
		role := roles.FindByName(name)
		switch {
		case name == "" || name == "none" || name == actor.Name:
		case role == nil:
			return nil, query.NewSQLError(sqlstate.InvalidParameterValue, `role "%s" does not exist`, name)
		case index == 0 && actor.IsRestricted():
			return nil, query.NewSQLError(sqlstate.InsufficientPrivilege, `permission denied to set session authorization "%s"`, name)
		case !actor.CanBecome(role.OID):
			return nil, query.NewSQLError(sqlstate.InsufficientPrivilege, `permission denied to set role "%s"`, name)
		default:
			actor = roles.NewActor(database, role.OID)
		}
	}
	if names.definer != 0 {
		actor = roles.NewActor(database, names.definer)
	}
	return actor, nil
}

// SwitchRole makes the statement run as role, or as the session if that is 0, and returns the former argument.
func (e *Executor) SwitchRole(role catalog.OID) (previous catalog.OID, err error) {
	previous, e.names.definer = e.names.definer, role
	e.names.key = nil
	return previous, e.resolveNames(e.statement.Settings)
}
