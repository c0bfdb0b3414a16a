package ddl

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// Storage is a SQLite connection in a transaction, which enforces no foreign keys.
type Storage interface {
	// ExecuteDefinition runs CREATE, DROP or ANALYZE. A job may have prepared its result.
	ExecuteDefinition(sql string) error
	// RedefineTables replaces the CREATE TABLE statements in sqlite_schema, and leaves the rows unchanged.
	RedefineTables(definitionsByName map[string]string) error
	// QueryRow runs any other statement, and returns a copy of its first row, or nil.
	QueryRow(sql string, parameters ...query.Value) ([]query.Value, error)
	HasDeferredViolations() bool
	// ExcludeWrites locks the SQLite table with name against the writes and the locks of other transactions.
	ExcludeWrites(name string) error
	// ExcludeOnlyWrites is ExcludeWrites, but permits FOR UPDATE and the weaker clauses.
	ExcludeOnlyWrites(name string) error
	// UseDatabase gives the definitions that functions and formats see from now on.
	UseDatabase(database *catalog.Database)
}

// Context holds the inputs of a statement.
type Context struct {
	Catalog *catalog.Catalog
	// Scope has no database in query.DefaultDatabase, which accepts only the statements for databases.
	Scope catalog.Scope
	// SQL is the text of the statement.
	SQL string
	// Settings serves SET ... FROM CURRENT.
	Settings *query.Settings
	// SessionUser is the result of session_user.
	SessionUser string
	// SessionID is query.Statement.SessionID. EndsTransaction limits DISCARD TEMP to the actions of ON COMMIT.
	SessionID       uint64
	EndsTransaction bool
	// TransactionTime and StatementTime are those of query.Statement, or 0 if its runs must not share a validation.
	TransactionTime, StatementTime int64
	Values                         *types.Context
	Storage                        Storage
}

// Result is the effect of a statement.
type Result struct {
	// Catalog is that of the Context if nothing has changed. Otherwise Storage has its rows.
	Catalog *catalog.Catalog
	Tag     string
	Notices []query.Notice
	// SettingChanges has only internal settings.
	SettingChanges []query.SettingChange
	// Insert, if set, fills the table of CREATE TABLE AS. The caller must run it next.
	Insert *ast.Node
	// InsertTarget is its table. InsertOwner is 0, or for a stored query the role as which it runs.
	InsertTarget, InsertOwner catalog.OID
}

// change is the state of one statement.
type change struct {
	Context
	result Result
	editor *catalog.Editor
	// before is the database at the start. Scope has the editor's copy.
	before      *catalog.Database
	changedOIDs map[catalog.OID]bool
	hasChanges  bool
	work        storageWork
}

// Execute runs node, which is no query or write. After an error the caller must undo the changes to Storage.
func Execute(context Context, node *ast.Node) (result Result, err error) {
	defer recoverFailure(&err)
	c := &change{
		Context: context, result: Result{Catalog: context.Catalog}, editor: context.Catalog.Edit(), before: context.Scope.Database,
		changedOIDs: map[catalog.OID]bool{}, work: newStorageWork(),
	}
	switch statement := node.GetNode().(type) {
	case *ast.Node_CreatedbStmt:
		c.result.Tag = createDatabase(c, statement.CreatedbStmt)
	case *ast.Node_DropdbStmt:
		c.result.Tag = dropDatabase(c, statement.DropdbStmt)
	default:
		if c.before == nil {
			refuse("this statement of PostgreSQL's dialect in the database " + query.DefaultDatabase)
		}
		c.Scope.Database = c.editor.EditDatabase(c.before.OID)
		c.Storage.UseDatabase(c.Scope.Database)
		c.result.Tag = editCatalog(c, node)
		checkCompositeColumns(c)
		refreshPartitions(c)
		if checkInheritance(c); c.Scope.TemporarySchema != 0 {
			c.reportTemporarySchema()
		}
		updateRetentions(c)
	}
	if c.hasChanges {
		if node.GetCommentStmt() == nil && node.GetGrantStmt() == nil {
			lockChangedTables(c, node)
		}
		storeChanges(c)
		c.result.Catalog = c.editor.Catalog
	}
	return c.result, nil
}

// editCatalog returns the command tag.
func editCatalog(c *change, node *ast.Node) string {
	if tag := editPublications(c, node); tag != "" {
		return tag
	}
	if tag := skipExtendedStatistics(c, node); tag != "" {
		return tag
	}
	switch statement := node.GetNode().(type) {
	case *ast.Node_CreateSchemaStmt:
		return createSchema(c, statement.CreateSchemaStmt)
	case *ast.Node_CreateStmt:
		return createTable(c, statement.CreateStmt)
	case *ast.Node_CreateTableAsStmt:
		return createTableAs(c, statement.CreateTableAsStmt)
	case *ast.Node_SelectStmt:
		return selectInto(c, node)
	case *ast.Node_IndexStmt:
		return createIndex(c, statement.IndexStmt)
	case *ast.Node_CreateSeqStmt:
		return createSequence(c, statement.CreateSeqStmt)
	case *ast.Node_ViewStmt:
		return createView(c, statement.ViewStmt)
	case *ast.Node_CompositeTypeStmt:
		return createComposite(c, statement.CompositeTypeStmt)
	case *ast.Node_CreateEnumStmt:
		return createEnum(c, statement.CreateEnumStmt)
	case *ast.Node_CreateDomainStmt:
		return createDomain(c, statement.CreateDomainStmt)
	case *ast.Node_AlterDomainStmt:
		return alterDomain(c, statement.AlterDomainStmt)
	case *ast.Node_CreateFunctionStmt:
		return createRoutine(c, statement.CreateFunctionStmt)
	case *ast.Node_DefineStmt:
		return createAggregate(c, statement.DefineStmt)
	case *ast.Node_ClusterStmt:
		return clusterTable(c, statement.ClusterStmt)
	case *ast.Node_CreateTrigStmt:
		return createTrigger(c, statement.CreateTrigStmt)
	case *ast.Node_CreateExtensionStmt:
		c.requirePrivilege(c.before, catalog.PrivilegeCreate)
		return createExtension(c, statement.CreateExtensionStmt)
	case *ast.Node_AlterExtensionStmt:
		return updateExtension(c, statement.AlterExtensionStmt)
	case *ast.Node_AlterTableStmt:
		return alterTable(c, statement.AlterTableStmt)
	case *ast.Node_AlterSeqStmt:
		return alterSequence(c, statement.AlterSeqStmt)
	case *ast.Node_AlterEnumStmt:
		return alterEnum(c, statement.AlterEnumStmt)
	case *ast.Node_AlterFunctionStmt:
		return alterRoutine(c, statement.AlterFunctionStmt)
	case *ast.Node_RenameStmt:
		return renameObject(c, statement.RenameStmt)
	case *ast.Node_AlterObjectSchemaStmt:
		return moveObject(c, statement.AlterObjectSchemaStmt)
	case *ast.Node_AlterOwnerStmt:
		return alterOwner(c, statement.AlterOwnerStmt)
	case *ast.Node_GrantStmt:
		return changePrivileges(c, statement.GrantStmt)
	case *ast.Node_AlterDefaultPrivilegesStmt:
		return alterDefaultPrivileges(c, statement.AlterDefaultPrivilegesStmt)
	case *ast.Node_CreateRoleStmt:
		return createRole(c, statement.CreateRoleStmt)
	case *ast.Node_AlterRoleStmt:
		return alterRole(c, statement.AlterRoleStmt)
	case *ast.Node_AlterRoleSetStmt:
		return alterRoleDefault(c, statement.AlterRoleSetStmt)
	case *ast.Node_AlterDatabaseSetStmt:
		return alterDatabaseDefault(c, statement.AlterDatabaseSetStmt)
	case *ast.Node_DropRoleStmt:
		return dropRoles(c, statement.DropRoleStmt)
	case *ast.Node_GrantRoleStmt:
		return grantRoles(c, statement.GrantRoleStmt)
	case *ast.Node_ReassignOwnedStmt:
		return reassignOwned(c, statement.ReassignOwnedStmt)
	case *ast.Node_DropOwnedStmt:
		return dropOwned(c, statement.DropOwnedStmt)
	case *ast.Node_DiscardStmt:
		refuseIf(statement.DiscardStmt.Target != ast.DiscardMode_DISCARD_TEMP, "this form of DISCARD")
		return discardTemporaryObjects(c)
	case *ast.Node_NotifyStmt: // It needs the tables that the first change creates.
		c.hasChanges = true
		return "NOTIFY"
	case *ast.Node_RefreshMatViewStmt:
		return refreshMaterializedView(c, statement.RefreshMatViewStmt)
	case *ast.Node_CommentStmt:
		return setComment(c, statement.CommentStmt)
	case *ast.Node_DropStmt:
		return dropObjects(c, statement.DropStmt)
	case *ast.Node_TruncateStmt:
		return truncateTables(c, statement.TruncateStmt)
	case *ast.Node_ReindexStmt:
		return rebuildIndexes(c, statement.ReindexStmt)
	case *ast.Node_VacuumStmt:
		return analyzeTables(c, statement.VacuumStmt)
	}
	refuse(DescribeStatement(c.SQL))
	return ""
}

// failure is the value of a panic that reports an error.
type failure struct{ err error }

func recoverFailure(err *error) {
	switch cause := recover().(type) {
	case nil:
	case failure:
		*err = cause.err
	default:
		panic(cause)
	}
}

func checkError(err error) {
	if err != nil {
		panic(failure{err})
	}
}

func checkResult[T any](result T, err error) T {
	checkError(err)
	return result
}

func fail(code sqlstate.Code, format string, arguments ...any) {
	panic(failure{query.NewSQLError(code, format, arguments...)})
}

func refuse(feature string) { fail(sqlstate.FeatureNotSupported, "%s is not supported", feature) }

func refuseIf(condition bool, feature string) {
	if condition {
		refuse(feature)
	}
}

func (c *change) addNotice(code sqlstate.Code, format string, arguments ...any) *query.Notice {
	c.result.Notices = append(c.result.Notices, query.Notice{Severity: "NOTICE", Code: string(code), Message: fmt.Sprintf(format, arguments...)})
	return &c.result.Notices[len(c.result.Notices)-1]
}

// failOrSkip fails, unless the statement has IF EXISTS or IF NOT EXISTS.
func (c *change) failOrSkip(isSkipped bool, code sqlstate.Code, format string, arguments ...any) {
	if !isSkipped {
		fail(code, format, arguments...)
	}
	if strings.HasSuffix(format, "does not exist") {
		code = sqlstate.SuccessfulCompletion
	}
	c.addNotice(code, format+", skipping", arguments...)
}

func (c *change) putObject(object catalog.Object) {
	if relation, isRelation := object.(*catalog.Relation); isRelation {
		checkRowTypeNesting(c, relation)
	}
	if c.Scope.FindObject(object.GetHeader().OID) == nil {
		c.initializePrivileges(object)
	}
	c.editor.PutObject(c.before.OID, object)
	c.changedOIDs[object.GetHeader().OID], c.hasChanges = true, true
}

func (c *change) deleteObject(oid catalog.OID) {
	if c.Scope.FindSchemaByOID(oid) != nil {
		c.deleteDefaultPrivileges(func(defaults catalog.DefaultPrivileges) bool { return defaults.Schema == oid })
	}
	c.editor.DeleteObject(c.before.OID, oid)
	c.changedOIDs[oid], c.hasChanges = true, true
}

func (c *change) getRelation(oid catalog.OID) *catalog.Relation {
	return c.Scope.FindRelationByOID(oid)
}

// editRelation replaces a relation by a copy that edit has changed, and returns that.
func (c *change) editRelation(oid catalog.OID, edit func(*catalog.Relation)) *catalog.Relation {
	relation := c.getRelation(oid).Clone()
	edit(relation)
	c.putObject(relation)
	return relation
}

func (c *change) editColumn(table catalog.OID, number int, edit func(*catalog.Column)) {
	c.editRelation(table, func(relation *catalog.Relation) { edit(relation.GetColumn(number)) })
}

func (c *change) listChangedOIDs() []catalog.OID { return slices.Sorted(maps.Keys(c.changedOIDs)) }
