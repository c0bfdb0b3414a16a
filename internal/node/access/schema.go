package access

import (
	"cmp"
	"context"
	"errors"

	"quorate/api"
	"quorate/internal/node/activity"
	"quorate/internal/query"
	"quorate/internal/security/audit"
	"quorate/internal/service"
	"quorate/internal/sql/session"
	"quorate/internal/sql/syntax"
)

// schemaChange is a statement that awaits its audit record.
type schemaChange struct {
	statementIndex int
	sql            string
	client         service.Client
	// isRolledBack is set if ROLLBACK TO has undone the change.
	isRolledBack bool
}

const outcomeRolledBack = "rolled_back"

func mayChangeSchema(role api.Role) bool { return role == "" || role.Includes(api.RoleWrite) }

// inspectStatement sets statement.DeniesSchemaChange from the role of client, and appends the schema
// changes in statement to changes. Only the audit log relies on that search: SQLite's authorizer
// enforces the role.
func (n *Node) inspectStatement(changes []schemaChange, client service.Client, statement *query.Statement, index int) []schemaChange {
	statement.DeniesSchemaChange = !mayChangeSchema(client.Role)
	if !syntax.GetAnalysis(statement).ChangesSchema {
		return changes
	}
	if statement.IsPostgres() {
		return append(changes, schemaChange{statementIndex: index, sql: n.formatSQL(statement), client: client})
	}
	for part := range syntax.SQLite.SummarizeAll(statement.SQL) {
		if part.ChangesSchema {
			changes = append(changes, schemaChange{statementIndex: index, sql: n.formatSQL(&query.Statement{SQL: part.Text}), client: client})
		}
	}
	return changes
}

func (n *Node) formatSQL(statement *query.Statement) string {
	if n.LogsLiterals {
		return string(syntax.AppendTruncated(nil, statement.SQL))
	}
	return string(activity.AppendNormalized(nil, statement))
}

// recordDenial audits statement, which has no schemaChange, if failure is the authorizer's refusal of the role.
func (n *Node) recordDenial(client service.Client, statement *query.Statement, failure error) {
	refusal, isRefusal := errors.AsType[*query.Error](failure)
	if isRefusal && statement.DeniesSchemaChange && refusal.SQLiteCode == session.ErrSchemaChangeDenied.SQLiteCode {
		n.recordSchemaChange(schemaChange{sql: n.formatSQL(statement), client: client}, audit.DescribeOutcome(failure))
	}
}

// recordStarts precedes the commit of changes.
func (n *Node) recordStarts(changes []schemaChange) {
	needsSync := false
	for _, change := range changes {
		if mayChangeSchema(change.client.Role) {
			n.Audit.RecordStart(audit.EventSchema, change.client, "sql", change.sql)
			needsSync = true
		}
	}
	if needsSync {
		n.Audit.Sync()
	}
}

func (n *Node) recordSchemaChange(change schemaChange, outcome string) {
	event := audit.EventSchema
	if !mayChangeSchema(change.client.Role) {
		event = audit.EventDenied
	}
	if change.isRolledBack && outcome == audit.DescribeOutcome(nil) {
		outcome = outcomeRolledBack
	}
	n.Audit.RecordEvent(event, change.client, "sql", change.sql, "outcome", outcome)
}

// failureRecorder keeps the error, or nil, of each statement that has ended.
type failureRecorder struct {
	query.ResultWriter
	failures []error
}

func (r *failureRecorder) EndStatement(outcome query.Outcome) error {
	var failure error
	if outcome.Error != nil {
		failure = outcome.Error
	}
	r.failures = append(r.failures, failure)
	return r.ResultWriter.EndStatement(outcome)
}

// Query implements service.Database.
func (n *Node) Query(ctx context.Context, request *query.Request, results query.ResultWriter) error {
	for index := range request.Statements {
		applyRole(ctx, &request.Statements[index])
	}
	return n.Node.Query(ctx, request, results)
}

// Describe implements service.Database.
func (n *Node) Describe(ctx context.Context, statement *query.Statement) (*query.Description, error) {
	return n.Node.Describe(ctx, applyRole(ctx, statement))
}

// applyRole precedes a read. A PostgreSQL database derives from DeniesSchemaChange whether the user is a superuser.
func applyRole(ctx context.Context, statement *query.Statement) *query.Statement {
	if statement.IsPostgres() {
		statement.DeniesSchemaChange = !mayChangeSchema(service.GetClient(ctx).Role)
	}
	return statement
}

// Execute implements service.Database.
func (n *Node) Execute(ctx context.Context, request *query.Request, results query.ResultWriter) (uint64, error) {
	var changes []schemaChange
	client := service.GetClient(ctx)
	for index := range request.Statements {
		changes = n.inspectStatement(changes, client, &request.Statements[index], index)
	}
	if len(changes) == 0 && mayChangeSchema(client.Role) {
		return n.Node.Execute(ctx, request, results)
	}
	markRolledBackChanges(request.Statements, changes)
	n.recordStarts(changes)
	recorder := &failureRecorder{ResultWriter: results}
	logIndex, err := n.Node.Execute(ctx, request, recorder)
	requestFailure := err
	if request.Atomic {
		requestFailure = cmp.Or(err, cmp.Or(recorder.failures...))
	}
	for _, change := range changes {
		failure := requestFailure
		if failure == nil && change.statementIndex < len(recorder.failures) {
			failure = recorder.failures[change.statementIndex]
		}
		n.recordSchemaChange(change, audit.DescribeOutcome(failure))
	}
	if err != nil && len(changes) == 0 && len(request.Statements) == 1 { // The refusal of VACUUM is that of its request.
		n.recordDenial(client, &request.Statements[0], err)
	}
	for index, failure := range recorder.failures {
		if failure != nil && !syntax.GetAnalysis(&request.Statements[index]).ChangesSchema {
			n.recordDenial(client, &request.Statements[index], failure)
		}
	}
	return logIndex, err
}

// transaction records its schema changes when their outcome is known.
type transaction struct {
	service.Transaction
	node       *Node
	changes    []schemaChange
	savepoints savepointStack
	// hasChangedRows is set once a statement that changes rows has run.
	hasChangedRows bool
}

// Begin implements service.Database.
func (n *Node) Begin(ctx context.Context, options service.TransactionOptions) (service.Transaction, error) {
	inner, err := n.Node.Begin(ctx, options)
	if err != nil {
		return nil, err
	}
	return &transaction{Transaction: inner, node: n}, nil
}

func (t *transaction) Run(ctx context.Context, statement *query.Statement, results query.ResultWriter) error {
	previousCount := len(t.changes)
	t.hasChangedRows = t.hasChangedRows || syntax.GetAnalysis(statement).ChangesRows
	t.changes = t.node.inspectStatement(t.changes, service.GetClient(ctx), statement, 0)
	verb := syntax.GetAnalysis(statement).Verb
	namesSavepoint := verb == query.VerbSavepoint || verb == query.VerbRelease || verb == query.VerbRollbackTo
	if len(t.changes) == previousCount && !statement.DeniesSchemaChange && !namesSavepoint {
		return t.Transaction.Run(ctx, statement, results)
	}
	recorder := &failureRecorder{ResultWriter: results}
	err := t.Transaction.Run(ctx, statement, recorder)
	if failure := cmp.Or(err, cmp.Or(recorder.failures...)); failure != nil {
		if len(t.changes) == previousCount {
			t.node.recordDenial(service.GetClient(ctx), statement, failure)
		}
		t.recordChanges(previousCount, audit.DescribeOutcome(failure))
	} else if namesSavepoint {
		for part := range syntax.SQLite.SummarizeAll(statement.SQL) {
			t.savepoints.applyStatement(part, t.changes)
		}
	}
	return err
}

func (t *transaction) Describe(ctx context.Context, statement *query.Statement) (*query.Description, error) {
	return t.Transaction.Describe(ctx, applyRole(ctx, statement))
}

func (t *transaction) Commit(ctx context.Context, idempotencyKey string) error {
	if err := t.checkRole(service.GetClient(ctx)); err != nil {
		t.Rollback()
		return err
	}
	t.node.recordStarts(t.changes)
	err := t.Transaction.Commit(ctx, idempotencyKey)
	t.recordChanges(0, audit.DescribeOutcome(err))
	return err
}

// checkRole returns an error if client has lost the role that the statements of t needed.
func (t *transaction) checkRole(client service.Client) error {
	requiredRole := api.RoleRead
	if len(t.changes) > 0 {
		requiredRole = api.RoleWrite
	} else if t.hasChangedRows {
		requiredRole = api.RoleDML
	}
	if client.Role == "" || client.Role.Includes(requiredRole) {
		return nil
	}
	t.node.Audit.RecordEvent(audit.EventDenied, client, "required_role", requiredRole)
	denial := query.NewError(query.ClassSQL, "not authorized: user %q has role %q, the transaction requires %q", client.User, client.Role, requiredRole)
	denial.SQLiteCode = session.ErrSchemaChangeDenied.SQLiteCode
	return denial
}

func (t *transaction) Rollback() {
	t.Transaction.Rollback()
	t.recordChanges(0, outcomeRolledBack)
}

// recordChanges records and forgets the changes from firstIndex on.
func (t *transaction) recordChanges(firstIndex int, outcome string) {
	for _, change := range t.changes[firstIndex:] {
		t.node.recordSchemaChange(change, outcome)
	}
	t.changes = t.changes[:firstIndex]
}
