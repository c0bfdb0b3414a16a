package engine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ddl"
	"quorate/internal/postgres/scan"
	"quorate/internal/query"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/sqlstate"
)

// definitionStorage implements ddl.Storage.
type definitionStorage struct {
	Connection
	*Executor
}

func (s definitionStorage) UseDatabase(database *catalog.Database) {
	s.names.scope.Database, s.names.key = database, nil
}

func (e *Executor) newDefinitionContext(storage ddl.Storage) ddl.Context {
	return ddl.Context{
		Settings: e.statement.Settings,
		Catalog:  e.catalog, Scope: e.names.scope, SQL: e.statement.SQL, Values: &e.environment.Context, Storage: storage,
		SessionUser: e.names.sessionUser, SessionID: e.statement.SessionID, EndsTransaction: e.names.user == "" && len(e.statement.Parameters) > 0,
	}
}

func (e *Executor) executeDefinition(node *ast.Node, storage ddl.Storage) (ddl.Result, error) {
	context := e.newDefinitionContext(storage)
	if _, runsQueries := storage.(definitionStorage); runsQueries && !e.transaction.hasWritten { // After a write, another run could see other rows.
		context.TransactionTime, context.StatementTime = e.statement.TransactionTime, e.statement.StatementTime
	}
	if context.Scope.Database != nil && ddl.ChangesTemporaryRoutines(node) {
		return ddl.ExecuteForSession(context, node)
	}
	return ddl.Execute(context, node)
}

// runDefinition adds the triggers of TRUNCATE to changeDefinitions.
func (e *Executor) runDefinition(node *ast.Node) (outcome query.Outcome, err error) {
	var tables []catalog.OID
	if statement := node.GetTruncateStmt(); statement != nil && e.names.scope.Database != nil {
		tables = ddl.ListTriggeredTruncations(e.newDefinitionContext(nil), statement)
	}
	if len(tables) == 0 {
		return e.changeDefinitions(node)
	}
	if err = e.routines.FireTruncateTriggers(tables, true); err == nil {
		outcome, err = e.changeDefinitions(node)
	}
	if err == nil {
		err = routineHost{e}.reloadCatalog()
	}
	if err == nil {
		err = e.routines.FireTruncateTriggers(tables, false)
	}
	return outcome, err
}

func (e *Executor) changeDefinitions(node *ast.Node) (query.Outcome, error) {
	if statement := node.GetNotifyStmt(); statement != nil && e.names.scope.Database != nil {
		return query.Outcome{Tag: "NOTIFY"}, e.addNotification(statement.Conditionname, statement.Payload)
	}
	if e.names.scope.Database != nil && ddl.ChangesTemporaryRoutines(node) {
		result, err := e.executeDefinition(node, nil)
		e.addDefinitionEffects(result)
		return query.Outcome{Tag: result.Tag}, err
	}
	hasWritten := e.transaction.hasWritten || !ddl.OnlyValidates(node.GetAlterTableStmt())
	if err := e.requestAccess(AccessSchema, ddl.DescribeStatement(e.statement.SQL)); err != nil {
		return query.Outcome{}, err
	}
	e.transaction.hasWritten = hasWritten
	e.transaction.firstPrivateStorage = cmp.Or(e.transaction.firstPrivateStorage, e.catalog.NextStorage)
	if err := e.CheckConflicts(); err != nil {
		return query.Outcome{}, err
	} else if e.checkDeferredConflicts(true) != nil { // A rewrite would change the rowids.
		return query.Outcome{}, query.NewSQLError(sqlstate.FeatureNotSupported, "changing a definition while a deferred constraint is violated is not supported")
	}
	e.Violations.conflicts.isPaused = true
	result, err := e.executeDefinition(node, definitionStorage{e.connection, e})
	e.Violations.conflicts.isPaused = false
	hasNewCatalog := err == nil && result.Catalog != e.catalog
	if hasNewCatalog {
		catalogs.addCatalog(result.Catalog)
	}
	if err = cmp.Or(err, e.connection.EndSchemaChange(hasNewCatalog)); err != nil {
		return query.Outcome{}, err
	}
	e.addDefinitionEffects(result)
	outcome := query.Outcome{Tag: result.Tag}
	if result.Insert != nil {
		outcome.RowsAffected, err = e.fillTable(result)
	}
	return outcome, err
}

// fillTable runs result.Insert.
func (e *Executor) fillTable(result ddl.Result) (rowCount int64, err error) {
	e.catalog, e.filledTable = result.Catalog, result.InsertTarget
	previous, err := e.SwitchRole(cmp.Or(result.InsertOwner, e.names.definer))
	defer func() { e.names.definer, e.names.key, e.filledTable = previous, nil, 0 }()
	if err != nil {
		return 0, err
	}
	if result.InsertOwner != 0 {
		e.names.scope.SearchPath, e.names.scope.TemporarySchema = nil, 0
	}
	return e.runNode(result.Insert, nil)
}

// GetUnfinishedTable implements introspect.Session.
func (e *Executor) GetUnfinishedTable() catalog.OID {
	if table := e.names.scope.FindRelationByOID(e.filledTable); table != nil && table.Materialization == nil {
		return table.OID
	}
	return 0
}

func (e *Executor) addDefinitionEffects(result ddl.Result) {
	if len(result.Notices)+len(result.SettingChanges) > 0 {
		effects := e.getEffects()
		effects.Notices = append(effects.Notices, result.Notices...)
		for _, change := range result.SettingChanges {
			others := slices.DeleteFunc(effects.SettingChanges, func(earlier query.SettingChange) bool { return earlier.Name == change.Name })
			effects.SettingChanges = append(others, change)
		}
	}
}

// runNode runs a query or a write that is part of another statement.
func (e *Executor) runNode(node *ast.Node, results query.ResultWriter) (rowCount int64, err error) {
	plan, err := e.compileNode(node, e.statement.SQL, nil)
	if err != nil {
		return 0, err
	}
	return e.runPlan(boundPlan{compiledPlan: plan}, results)
}

// definitionRecorder is a ddl.Storage that changes nothing.
type definitionRecorder struct {
	definitionStorage
	definitions []string
}

func (r *definitionRecorder) ExecuteDefinition(sql string) error {
	r.definitions = append(r.definitions, sql)
	return nil
}

func (*definitionRecorder) RedefineTables(map[string]string) error { return nil }

func (*definitionRecorder) ExcludeWrites(string) error { return nil }

// ExcludeOnlyWrites implements ddl.Storage.
func (*definitionRecorder) ExcludeOnlyWrites(string) error { return nil }

// QueryRow runs only the queries that decide, for example, whether TRUNCATE assigns storages, on which later names depend.
func (r *definitionRecorder) QueryRow(sql string, _ ...query.Value) ([]query.Value, error) {
	if !ddl.AffectsCatalog(sql) {
		return nil, nil
	}
	row, _ := r.Executor.QueryRow(sql) // An earlier statement of the command may create the table.
	return row, nil
}

// ListDefinitions returns the arguments of Connection.ExecuteDefinition that statements would produce, so that a job can
// prepare them. It changes nothing, and stops at a statement that would fail.
func (e *Executor) ListDefinitions(statements []query.Statement) (definitions []string) {
	defer e.endStatement()
	defer e.ForgetSchema()
	recorder := &definitionRecorder{definitionStorage: definitionStorage{e.connection, e}}
	for index := range statements {
		if statement := &statements[index]; statement.IsPostgres() && MayDefineObjects(statement) {
			node, err := scan.Parse(statement.SQL)
			if err != nil || e.startStatement(statement, &Inputs{Role: RolePreview}) != nil {
				break
			}
			result, err := e.executeDefinition(node, recorder)
			if err != nil {
				break
			}
			e.catalog, e.names.key = result.Catalog, nil
		}
	}
	return recorder.definitions
}

// MayDefineObjects reports whether a statement of a PostgreSQL database can call Connection.ExecuteDefinition.
func MayDefineObjects(statement *query.Statement) bool {
	scanner := scan.NewScanner(statement.SQL)
	switch strings.ToLower(scanner.Next().Text) {
	case "truncate", "refresh", "reindex", "analyze", "analyse", "vacuum":
		return true
	}
	return statement.Analysis.ChangesSchema
}

// lockTables takes no lock that blocks a plain query.
func (e *Executor) lockTables(statement *ast.LockStmt) error {
	for _, node := range statement.Relations {
		relation, err := e.resolveRelation(node.GetRangeVar())
		if err == nil {
			err = e.names.scope.Actor.CheckPrivilege(relation, getLockPrivileges(statement.Mode))
		}
		if mode := rowlock.TableMode(statement.Mode); err == nil && (mode >= rowlock.TableRowExclusive || relation.Kind == catalog.KindTable) {
			if relation.Kind != catalog.KindTable {
				return query.NewSQLError(sqlstate.FeatureNotSupported, `LOCK TABLE is supported only for tables, and "%s" is none`, relation.Name)
			}
			err = e.connection.AcquireTableLock(e.names.scope.GetStorageTable(relation).GetSource(), mode, statement.Nowait)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *Executor) resolveRelation(name *ast.RangeVar) (*catalog.Relation, error) {
	scope := e.names.scope
	switch relation := scope.ResolveRelation(name.Schemaname, name.Relname); {
	case name.Catalogname != "" && name.Catalogname != scope.Name:
		return nil, query.NewSQLError(sqlstate.FeatureNotSupported, "cross-database references are not implemented")
	case relation != nil:
		return relation, scope.CheckSchemaUsage(relation)
	case name.Schemaname != "" && scope.FindSchema(name.Schemaname) == nil:
		return nil, query.NewSQLError(sqlstate.InvalidSchemaName, `schema "%s" does not exist`, name.Schemaname)
	}
	return nil, query.NewSQLError(sqlstate.UndefinedTable, `relation "%s" does not exist`, strings.TrimPrefix(name.Schemaname+"."+name.Relname, "."))
}
