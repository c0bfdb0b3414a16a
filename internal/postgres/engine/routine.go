package engine

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/procedural"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func init() {
	callRoutine := func(c *builtin.Call, arguments []query.Value) ([]byte, error) {
		source, isRunning := c.Session.(procedural.RunnerSource)
		if !isRunning {
			return nil, query.NewSQLError(sqlstate.FeatureNotSupported, "a user's function cannot run outside of a statement")
		}
		return source.GetRunner().CallNested(catalog.OID(arguments[0].Integer()), arguments[1:])
	}
	builtin.CallRoutine.Scalar = func(c *builtin.Call, arguments []query.Value) (query.Value, error) {
		packed, err := callRoutine(c, arguments)
		row, _ := types.CutRow(nil, packed)
		return append(row, query.Value{})[0], err
	}
	builtin.CallVolatileRoutine.Scalar = builtin.CallRoutine.Scalar
	builtin.CallSetRoutine.OpenRows = func(c *builtin.Call, arguments []query.Value) (builtin.RowSource, error) {
		packed, err := callRoutine(c, arguments)
		return builtin.OpenPackedRows(packed), err
	}
}

// GetRunner implements procedural.RunnerSource.
func (e *Executor) GetRunner() *procedural.Runner { return &e.routines }

// SavepointConnection is the part of Connection that the exception handlers of routines need.
type SavepointConnection interface {
	// SetSavepoint follows RequestAccess. EndSavepoint ends the innermost savepoint.
	SetSavepoint() error
	EndSavepoint(rollsBack bool) error
}

// routineHost implements procedural.Host.
type routineHost struct{ *Executor }

var _ procedural.Host = routineHost{}

// rowVisitor is a query.ResultWriter that passes the rows to a function.
type rowVisitor struct {
	visit   func(row []query.Value) error
	failure error
}

func (*rowVisitor) BeginRows([]query.Column) error   { return nil }
func (*rowVisitor) EndStatement(query.Outcome) error { return nil }

func (v *rowVisitor) WriteRow(row []query.Value) error {
	v.failure = v.visit(row)
	return v.failure
}

func (h routineHost) RunSQL(sql string, arguments []query.Value, isNested bool, visit func(row []query.Value) error) (changedRowCount int64, err error) {
	if isNested {
		return 0, h.connection.ForEachRow(sql, arguments, visit)
	}
	visitor := rowVisitor{visit: visit}
	if changedRowCount, err = h.connection.RunStep(sql, arguments, &visitor); visitor.failure != nil {
		return 0, visitor.failure
	} else if err != nil {
		return 0, h.explainError(err)
	}
	return changedRowCount, nil
}

func (h routineHost) BeginWrite(verb string, isNested bool) error {
	if h.effects != nil && h.findSetting("transaction_read_only") == "on" { // The connection knows only the mode at the start of the statement.
		return query.NewSQLError(sqlstate.ReadOnlyTransaction, "cannot execute %s in a read-only transaction", verb)
	}
	if !isNested {
		h.Violations.startWrite(true)
		return h.requestAccess(AccessRows, verb)
	}
	if !h.hasAccess {
		return query.NewSQLError(sqlstate.FeatureNotSupported, "drawing from a sequence in a function that another function of a query calls is not supported")
	}
	return nil
}

func (h routineHost) RunDefinition(sql string, node *ast.Node) (rowCount int64, err error) {
	outer, inner := h.statement, *h.statement
	inner.SQL, inner.Parameters, inner.ParameterTypes, h.statement = sql, nil, nil, &inner
	outerInputs, outerBuffer := h.planInputs, h.parameterBuffer // CREATE TABLE AS runs a plan of its own.
	h.parameterBuffer = nil
	defer func() {
		h.statement, h.planInputs, h.parameterBuffer = outer, outerInputs, outerBuffer
	}()
	var outcome query.Outcome
	switch statement := node.GetNode().(type) {
	case *ast.Node_DoStmt:
		err = h.runBlock(statement.DoStmt)
	case *ast.Node_LockStmt:
		return 0, h.lockTables(statement.LockStmt)
	case *ast.Node_VariableSetStmt:
		return 0, h.runSet(statement.VariableSetStmt)
	case *ast.Node_NotifyStmt:
		return 0, h.addNotification(statement.NotifyStmt.Conditionname, statement.NotifyStmt.Payload)
	case *ast.Node_ConstraintsSetStmt:
		return 0, h.setConstraints(statement.ConstraintsSetStmt)
	default:
		outcome, err = h.runDefinition(node)
	}
	if err != nil {
		return 0, h.explainError(err)
	}
	return outcome.RowsAffected, h.reloadCatalog()
}

// reloadCatalog follows a change of the definitions in the middle of a statement.
func (h routineHost) reloadCatalog() (err error) {
	h.ForgetSchema()
	if h.catalog, err = loadCatalog(h.connection); err != nil {
		h.catalog = nil
		return err
	}
	return h.resolveNames(h.statement.Settings)
}

func (h routineHost) SetSavepoint() error { return h.connection.SetSavepoint() }

func (h routineHost) EndSavepoint(rollsBack bool) error {
	if err := h.connection.EndSavepoint(rollsBack); err != nil || !rollsBack {
		return err
	}
	h.Violations.endStatement()
	if h.Violations.startWrite(true); h.catalog == nil { // The rollback may have undone a definition.
		return h.reloadCatalog()
	}
	return nil
}

func (h routineHost) AddNotice(notice query.Notice) {
	const maxNoticeCount, maxMessageBytes = 1000, 8192
	if effects := h.getEffects(); len(effects.Notices) < maxNoticeCount {
		for _, text := range []*string{&notice.Message, &notice.Detail, &notice.Hint} {
			*text = types.TruncateName(*text, maxMessageBytes)
		}
		effects.Notices = append(effects.Notices, notice)
	}
}

// runBlock implements DO.
func (e *Executor) runBlock(statement *ast.DoStmt) error {
	body := ""
	for _, node := range statement.Args {
		option := node.GetDefElem()
		if text := option.Arg.GetString_().GetSval(); option.Defname == "as" {
			body = text
		} else if text != catalog.LanguageProcedural {
			return query.NewSQLError(sqlstate.FeatureNotSupported, `language "%s" is not supported in DO`, text)
		}
	}
	return e.routines.RunBlock(body)
}

// needsRowCopy reports whether COPY FROM must insert the rows of table one at a time.
func (e *Executor) needsRowCopy(table *catalog.Relation, copied []*catalog.Column) (bool, error) {
	scope := e.names.scope
	triggers := scope.ListFiredTriggers(table.OID, catalog.EventInsert, nil)
	if slices.ContainsFunc(triggers, func(trigger *catalog.Trigger) bool { return !trigger.IsRowLevel }) { // Each chunk is a statement.
		return false, query.NewSQLError(sqlstate.FeatureNotSupported, "COPY FROM into a table with a statement trigger is not supported")
	}
	return len(triggers) > 0 || slices.ContainsFunc(table.ListColumns(), func(column *catalog.Column) bool {
		return column.Default != nil && !slices.Contains(copied, column) &&
			slices.ContainsFunc(column.Default.References, func(reference catalog.Reference) bool { return scope.FindRoutineByOID(reference.OID) != nil })
	}), nil
}

// copyRowByRow reads the open copySource.
func (e *Executor) copyRowByRow(table *catalog.Relation, columns []*catalog.Column) (rowCount int64, err error) {
	return e.routines.InsertRows(table, columns, func() ([]query.Value, error) {
		row, err := e.copySource.readRow()
		if len(row) > directColumnCount {
			row, _ = types.CutRow(slices.Clip(row[:directColumnCount]), row[directColumnCount].Bytes())
		}
		return row, err
	})
}
