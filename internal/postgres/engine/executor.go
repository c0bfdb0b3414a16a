package engine

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/introspect"
	"quorate/internal/postgres/lower"
	"quorate/internal/postgres/procedural"
	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/settings"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/sqlstate"
)

// Executor runs statements on one connection. It is not safe for concurrent use.
type Executor struct {
	// Violations must observe the failed rows of a connection that can write.
	Violations ViolationRecorder
	Reports    Reports

	connection  Connection
	environment builtin.Environment
	// catalog is nil until the next statement loads it.
	catalog *catalog.Catalog
	names   nameContext
	// formatSource is the origin of environment.Settings.
	formatSource *query.Settings
	transaction  transactionState
	routines     procedural.Runner
	// domainQueries caches ddl.FormatDomainQuery.
	domainQueries map[*catalog.UserType]string

	// untrimmedCount counts the notifications that were queued since the last removal of old ones.
	untrimmedCount int
	// The remaining fields belong to the running statement. hasAccess says that requestAccess has succeeded.
	hasAccess  bool
	statement  *query.Statement
	effects    *query.Effects
	sequences  sequenceRun
	planInputs lower.Inputs
	delivery   rowDelivery
	copySource *copySource
	// filledTable is the table that a definition is filling, or 0.
	filledTable                  catalog.OID
	notifications                notificationList
	keyBuffer                    []byte
	literalBuffer                []scan.Literal
	valueBuffer, parameterBuffer []query.Value
}

// transactionState is what the statements since Executor.BeginTransaction have done.
type transactionState struct {
	// firstPrivateStorage is the first storage that the transaction has assigned, or 0.
	firstPrivateStorage catalog.OID
	// immediateKeys has the constraints that SET CONSTRAINTS has named, and whether it made them immediate.
	immediateKeys map[catalog.OID]bool
	conflicts     []deferredConflict
	// finalStatement is nil until a trigger is deferred.
	finalStatement *query.Statement
	// hasWritten disregards VALIDATE CONSTRAINT.
	hasWritten bool
}

// NewExecutor returns an Executor. The connection must pass GetEnvironment to its functions during a statement.
func NewExecutor(connection Connection) *Executor {
	e := &Executor{connection: connection, domainQueries: map[*catalog.UserType]string{}}
	e.environment.CheckDomain = e.checkDomain
	e.environment.Session, e.environment.Catalog = e, introspect.Resolver{Scope: &e.names.scope}
	e.sequences.executor, e.Violations.executor, e.routines.Host = e, e, routineHost{e}
	return e
}

// GetEnvironment returns the input of the built-in functions.
func (e *Executor) GetEnvironment() *builtin.Environment { return &e.environment }

// ForgetSchema must follow each change of SQLite's schema, and its rollback.
func (e *Executor) ForgetSchema() {
	e.catalog, e.names.key = nil, nil
	e.Violations.forgetSchema()
	e.Violations.conflicts.forgetSchema()
	clear(e.domainQueries)
}

// BeginTransaction must precede each transaction.
func (e *Executor) BeginTransaction() { e.transaction = transactionState{} }

// GetSequenceLog returns the values that the last statement has drawn, for Inputs.Logged.
func (e *Executor) GetSequenceLog() rowid.Log { return e.sequences.log }

// GetScope implements introspect.Session.
func (e *Executor) GetScope() catalog.Scope { return e.names.scope }

// GetCatalog implements introspect.Session.
func (e *Executor) GetCatalog() *catalog.Catalog { return e.catalog }

// GetSettings implements introspect.Session.
func (e *Executor) GetSettings() *query.Settings { return e.statement.Settings }

// GetProcessID implements introspect.Session.
func (e *Executor) GetProcessID() int64 { return int64(e.statement.SessionID & math.MaxInt32) }

// AddWarning implements introspect.Session.
func (e *Executor) AddWarning(message string) {
	if warning := (query.Notice{Severity: "WARNING", Code: "01000", Message: message}); !slices.Contains(e.getEffects().Notices, warning) {
		e.effects.Notices = append(e.effects.Notices, warning)
	}
}

// QueryRow implements introspect.Session and ddl.Storage.
func (e *Executor) QueryRow(sql string, parameters ...query.Value) (first []query.Value, err error) {
	err = e.connection.ForEachRow(sql, parameters, func(row []query.Value) error {
		first, _ = types.CutRow(nil, types.AppendRow(nil, row))
		return nil
	})
	return first, err
}

func (e *Executor) startStatement(statement *query.Statement, inputs *Inputs) (err error) {
	e.statement, e.effects = statement, nil
	e.sequences.start(inputs)
	if e.catalog == nil {
		if e.catalog, err = loadCatalog(e.connection); err != nil {
			e.catalog = nil
			return err
		}
	}
	if e.formatSource != statement.Settings {
		e.formatSource, e.environment.Settings = statement.Settings, settings.GetFormats(statement.Settings)
	}
	transactionTime := cmp.Or(statement.TransactionTime, inputs.UnixMicroseconds)
	e.environment.TransactionTime = types.ConvertUnixMicroseconds(transactionTime)
	e.environment.StatementTime = types.ConvertUnixMicroseconds(max(cmp.Or(statement.StatementTime, inputs.UnixMicroseconds), transactionTime))
	return e.resolveNames(statement.Settings)
}

// Describe compiles statement without running it.
func (e *Executor) Describe(statement *query.Statement, inputs *Inputs) (*query.Description, error) {
	defer e.endStatement()
	if err := e.startStatement(statement, inputs); err != nil {
		return nil, err
	}
	plan, node, err := e.prepareStatement()
	switch {
	case err != nil:
		return nil, err
	case node.GetCopyStmt() != nil && e.names.scope.Database != nil:
		if err := e.checkCopyTarget(node.GetCopyStmt()); err != nil {
			return nil, err
		}
		return e.describeCopy(node.GetCopyStmt())
	case node.GetExplainStmt() != nil && e.names.scope.Database != nil:
		return e.describeExplain(node.GetExplainStmt())
	case plan.compiledPlan == nil:
		return &query.Description{ParameterTypes: slices.Clone(statement.ParameterTypes)}, nil
	}
	description := &query.Description{Columns: plan.columns, ReturnsRows: plan.ReturnsRows, ParameterTypes: plan.listParameterTypes()}
	if statement.SessionID == 0 {
		description.SessionDefaults = e.catalog.Roles.ListSessionDefaults(e.names.scope.Database, e.names.user)
	}
	return description, nil
}

// endStatement drops the references to the request.
func (e *Executor) endStatement() {
	e.statement, e.planInputs, e.delivery.results, e.sequences.inputs.Logged = nil, lower.Inputs{}, nil, nil
	if e.hasAccess, e.notifications = false, (notificationList{}); e.names.definer != 0 {
		e.names.definer, e.names.key = 0, nil
	}
	e.routines.Reset()
	clear(e.literalBuffer)
	clear(e.valueBuffer)
	clear(e.parameterBuffer)
}

// Run runs statement and passes its rows to results. It does not call results.EndStatement. After a *query.Error, which
// is the failure of the statement, the outcome still has the effects.
func (e *Executor) Run(statement *query.Statement, inputs *Inputs, results query.ResultWriter) (outcome query.Outcome, err error) {
	defer e.endStatement()
	if err = e.startStatement(statement, inputs); err == nil {
		outcome, err = e.runStatement(results)
	}
	if err == nil {
		err = e.CheckConflicts()
	}
	if err == nil {
		err = e.storeNotifications()
	}
	if err = e.sequences.finish(err); err != nil {
		outcome, err = query.Outcome{}, e.hideUnreadableValues(e.explainError(err))
	}
	e.Violations.endStatement()
	outcome.Effects = e.effects
	return outcome, err
}

func (e *Executor) getEffects() *query.Effects {
	if e.effects == nil {
		allocation := &struct { // The usual effect is the value of one sequence.
			query.Effects
			sequences [1]query.SequenceValue
		}{}
		e.effects, allocation.Sequences = &allocation.Effects, allocation.sequences[:0]
	}
	return e.effects
}

func (e *Executor) runStatement(results query.ResultWriter) (query.Outcome, error) {
	if e.names.user == "" && e.names.database == query.DefaultDatabase {
		return e.runMaintenance(results)
	}
	if e.statement == e.transaction.finalStatement {
		return query.Outcome{}, e.routines.FireDeferredTriggers(func(*catalog.Trigger) bool { return true })
	}
	plan, node, err := e.prepareStatement()
	switch {
	case err != nil || plan.compiledPlan == nil && node == nil:
		return query.Outcome{}, err
	case plan.compiledPlan != nil:
		if err := e.statement.CheckColumns(plan.columns); err != nil {
			return query.Outcome{}, err
		}
		rowCount, err := e.runPlan(plan, results)
		return query.Outcome{Tag: plan.Verb, RowsAffected: rowCount}, err
	case e.names.scope.Database == nil:
		return e.runDefinition(node)
	}
	switch statement := node.GetNode().(type) {
	case *ast.Node_CopyStmt:
		rowCount, err := e.runCheckedCopy(statement.CopyStmt, results)
		return query.Outcome{Tag: "COPY", RowsAffected: rowCount}, err
	case *ast.Node_ConstraintsSetStmt:
		return query.Outcome{Tag: "SET CONSTRAINTS"}, e.setConstraints(statement.ConstraintsSetStmt)
	case *ast.Node_ExplainStmt:
		return query.Outcome{Tag: "EXPLAIN"}, e.runExplain(statement.ExplainStmt, results)
	case *ast.Node_DoStmt:
		return query.Outcome{Tag: "DO"}, e.runBlock(statement.DoStmt)
	case *ast.Node_LockStmt:
		return query.Outcome{Tag: "LOCK TABLE"}, e.lockTables(statement.LockStmt)
	}
	return e.runDefinition(node)
}

// requestAccess names the statement by verb in a refusal.
func (e *Executor) requestAccess(access Access, verb string) error {
	const codeReadOnly, codeAuth = 8, 23
	err := e.connection.RequestAccess(access)
	e.hasAccess, e.transaction.hasWritten = e.hasAccess || err == nil, true
	switch refusal, _ := errors.AsType[*query.Error](err); {
	case refusal != nil && refusal.SQLiteCode == codeReadOnly:
		converted := query.NewSQLError(sqlstate.ReadOnlyTransaction, "cannot execute %s in a read-only transaction", verb)
		converted.SQLiteCode = codeReadOnly
		return converted
	case refusal != nil && refusal.SQLiteCode == codeAuth:
		converted := *refusal
		converted.Code = sqlstate.InsufficientPrivilege
		return &converted
	}
	return err
}

// runPlan returns the number of rows that the plan has changed.
func (e *Executor) runPlan(plan boundPlan, results query.ResultWriter) (rowCount int64, err error) {
	inputs := &e.planInputs
	*inputs = lower.Inputs{Context: &e.environment.Context, Literals: plan.literals}
	if inputs.Parameters, err = plan.AppendParameters(e.parameterBuffer[:0], inputs.Context, e.statement.Parameters); err != nil {
		return 0, err
	}
	e.parameterBuffer = inputs.Parameters
	if err := e.convertDomainParameters(plan.ParameterTypes, inputs.Parameters); err != nil {
		return 0, err
	}
	if plan.reportHistory != nil {
		return e.runQuery(plan, inputs, results)
	}
	plan = e.SpecializePlan(plan, inputs)
	if plan.IsWrite {
		if err := e.requestAccess(AccessRows, plan.Verb); err != nil {
			return 0, err
		}
		e.Violations.startWrite(plan.checksForeignKeys)
	}
	if plan.defersForeignKeys {
		return e.runStepsWithDeferredKeys(plan, inputs, results)
	}
	return e.runSteps(plan, inputs, results)
}

func (e *Executor) runSteps(plan boundPlan, inputs *lower.Inputs, results query.ResultWriter) (rowCount int64, err error) {
	if len(plan.Steps) > 1 {
		inputs.Buffers = make([][]byte, len(plan.Steps))
	}
	for index := range plan.Steps {
		step := &plan.Steps[index]
		if step.Action != nil {
			e.Violations.startWrite(true)
			changedRowCount, err := e.routines.RunAction(plan.Plan, index, inputs)
			if err != nil {
				return 0, err
			} else if step.CountsRows {
				rowCount += changedRowCount
			}
			continue
		}
		if e.valueBuffer, err = step.Bind(e.valueBuffer[:0], inputs); err != nil {
			return 0, err
		}
		e.delivery.start(e, plan.compiledPlan, step.Output, results)
		changedRowCount, err := e.connection.RunStep(step.SQL, e.valueBuffer, &e.delivery)
		if err = cmp.Or(e.delivery.failure, err); err != nil {
			return 0, e.explainGuard(err, plan.compiledPlan)
		}
		if step.CountsRows {
			rowCount += changedRowCount
		}
		if step.Output == lower.OutputBuffer {
			inputs.Buffers[index], e.delivery.packed = e.delivery.packed, nil
		}
	}
	if plan.HasActions {
		if err := e.routines.FireTriggers(); err != nil {
			return 0, err
		}
	}
	return rowCount, nil
}

// rowDelivery receives the rows of one step.
type rowDelivery struct {
	executor *Executor
	plan     *compiledPlan
	output   lower.Output
	results  query.ResultWriter
	// packed holds the rows for lower.OutputBuffer.
	packed []byte
	// failure is an error of the statement that arose here.
	failure error
	text    []byte
}

func (d *rowDelivery) start(executor *Executor, plan *compiledPlan, output lower.Output, results query.ResultWriter) {
	*d = rowDelivery{executor: executor, plan: plan, output: output, results: results}
}

// BeginRows implements query.ResultWriter.
func (d *rowDelivery) BeginRows([]query.Column) error {
	if d.output != lower.OutputResult {
		return nil
	}
	return d.results.BeginRows(d.plan.columns)
}

// WriteRow implements query.ResultWriter.
func (d *rowDelivery) WriteRow(row []query.Value) error {
	switch d.output {
	case lower.OutputResult:
		row = row[:len(d.plan.columns)]
		if d.failure = d.executor.sequences.protectValues(); d.failure == nil && d.plan.textTypes != nil {
			d.failure = d.convertRow(row)
		}
		if d.failure == nil {
			return d.results.WriteRow(row)
		}
	case lower.OutputBuffer:
		if d.packed = types.AppendRow(d.packed, row); len(d.packed) > query.MaxValueBytes {
			d.failure = query.NewSQLError(sqlstate.ProgramLimitExceeded, "the intermediate rows of the statement exceed %d bytes", query.MaxValueBytes)
		}
	}
	return d.failure
}

// convertRow replaces the values whose format needs the catalog by their formats.
func (d *rowDelivery) convertRow(row []query.Value) (err error) {
	d.text = d.text[:0]
	for index, dataType := range d.plan.textTypes {
		value, start, context := row[index], len(d.text), &d.executor.environment.Context
		if dataType == nil || value.Kind() == query.KindNull {
			continue
		}
		appendText := func(buffer []byte) ([]byte, error) { return dataType.AppendText(context, buffer, value) }
		appendBinary := func(buffer []byte) ([]byte, error) { return dataType.AppendBinary(context, buffer, value) }
		if d.plan.columns[index].ValueTypeOID == query.FormattedValueOID {
			d.text, err = query.AppendFormatted(d.text, appendText, appendBinary)
			row[index] = query.NewBlob(d.text[start:])
		} else {
			d.text, err = appendText(d.text)
			row[index] = query.NewTextBytes(d.text[start:])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// EndStatement implements query.ResultWriter.
func (*rowDelivery) EndStatement(query.Outcome) error { return nil }
