package procedural

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/analyze"
	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/lower"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// Host is the statement of a client during which routines run.
type Host interface {
	GetScope() catalog.Scope
	GetEnvironment() *builtin.Environment
	// RunSQL runs a statement of SQLite, inside a running one if isNested is set. visit must not retain its row.
	RunSQL(sql string, arguments []query.Value, isNested bool, visit func(row []query.Value) error) (changedRowCount int64, err error)
	// BeginWrite must precede each change. Inside a running statement it succeeds only if that is a write.
	BeginWrite(verb string, isNested bool) error
	// RunDefinition runs a statement that is no query or write.
	RunDefinition(sql string, node *ast.Node) (rowCount int64, err error)
	// SetSavepoint follows BeginWrite. EndSavepoint ends the innermost one.
	SetSavepoint() error
	EndSavepoint(rollsBack bool) error
	AddNotice(notice query.Notice)
	// CheckConflicts follows each write.
	CheckConflicts() error
	// SaveEffects returns a function that discards the later notifications and changes of settings.
	SaveEffects() (restore func())
	// ApplySettings makes the calls of set_config so far affect names, privileges and formats. The result of SaveSettings undoes that.
	ApplySettings() error
	SaveSettings() (restore func() error)
	// SwitchSetting implements a clause SET of a routine. restore must follow, even after an error.
	SwitchSetting(name, value string) (restore func() error, err error)
	// TryToDefer precedes the firing of a deferrable trigger. definer is the last argument of SwitchRole.
	TryToDefer(trigger *catalog.Trigger) (isDeferred bool, definer catalog.OID, err error)
	// SwitchRole makes the statement run as role, or as the session if that is 0.
	SwitchRole(role catalog.OID) (previous catalog.OID, err error)
}

// RunnerSource is the builtin.Environment.Session of a statement that can call routines.
type RunnerSource interface{ GetRunner() *Runner }

const (
	// maxCallDepth limits recursion. SQLite's own stack holds fewer calls from inside its statements.
	maxCallDepth, maxNestedCallDepth = 400, 24
	// maxCacheEntryCount bounds each cache of a Runner.
	maxCacheEntryCount, maxSearchPathCount = 1024, 16
)

// Runner runs the routines of one connection. It is not safe for concurrent use.
type Runner struct {
	Host Host
	// Deferred lasts for a transaction. The Host must make it follow the savepoints.
	Deferred DeferredLog

	// The caches are valid for one version of a database. A siteKey has the index of its search path.
	version         uint64
	searchPaths     [][]catalog.OID
	searchPathIndex int
	temporarySchema catalog.OID
	routines        map[catalog.OID]*compiledRoutine
	sites           map[siteKey]*site
	typeNames       map[siteKey]ir.Typed

	callDepth, nestedDepth, workCount int
	// TriggerDepth counts the running trigger functions.
	TriggerDepth int
	// protectedCount counts the open blocks with handlers, of which the outermost savepointCount have a savepoint.
	protectedCount, savepointCount int
	triggerState
}

type compiledRoutine struct {
	*catalog.Routine
	*program
	signature *builtin.Function
	// resultType has the fields of the output parameters.
	resultType ir.Typed
	// readsTriggerVariables is false if the body names no variable that starts with tg_.
	readsTriggerVariables bool
	// isInstance says that Routine has the types of one call instead of polymorphic ones.
	isInstance bool
}

// Reset follows each statement of a client.
func (r *Runner) Reset() {
	r.TriggerDepth = 0
	r.callDepth, r.nestedDepth, r.protectedCount, r.savepointCount, r.triggerState = 0, 0, 0, 0, triggerState{}
}

func (r *Runner) getValues() *types.Context { return &r.Host.GetEnvironment().Context }

// countWork follows each call and each pass of a loop. The connection notices a timeout only while SQLite runs.
func (r *Runner) countWork() error {
	const workPerStatement = 64
	if r.workCount++; r.workCount%workPerStatement != 0 {
		return nil
	}
	_, err := r.Host.RunSQL("SELECT 1", nil, r.nestedDepth > 0, func([]query.Value) error { return nil })
	return err
}

// refreshCaches returns the current scope.
func (r *Runner) refreshCaches() catalog.Scope {
	scope := r.Host.GetScope()
	if r.sites == nil || r.version != scope.Version || r.temporarySchema != scope.TemporarySchema || len(r.searchPaths) > maxSearchPathCount || max(len(r.sites), len(r.routines), len(r.typeNames)) > maxCacheEntryCount {
		r.version, r.searchPaths, r.temporarySchema = scope.Version, nil, scope.TemporarySchema
		r.routines, r.sites, r.typeNames = map[catalog.OID]*compiledRoutine{}, map[siteKey]*site{}, map[siteKey]ir.Typed{}
	}
	if r.searchPathIndex = slices.IndexFunc(r.searchPaths, func(path []catalog.OID) bool { return slices.Equal(path, scope.SearchPath) }); r.searchPathIndex < 0 {
		r.searchPathIndex, r.searchPaths = len(r.searchPaths), append(r.searchPaths, scope.SearchPath)
	}
	return scope
}

func (r *Runner) loadRoutine(oid catalog.OID) (*compiledRoutine, error) {
	scope := r.refreshCaches()
	if r.routines[oid] != nil {
		return r.routines[oid], nil
	}
	routine := scope.FindRoutineByOID(oid)
	if routine == nil {
		return nil, query.NewSQLError(sqlstate.UndefinedFunction, "function with OID %d does not exist", oid)
	}
	parsed, err := parseProgram(routine)
	if err != nil {
		return nil, err
	}
	r.routines[oid] = compileRoutine(scope.Database, routine, parsed)
	return r.routines[oid], nil
}

func compileRoutine(database *catalog.Database, routine *catalog.Routine, parsed *program) *compiledRoutine {
	compiled := &compiledRoutine{Routine: routine, program: parsed, signature: analyze.DescribeRoutine(database, routine)}
	if compiled.resultType = ir.NewTyped(compiled.signature.Result); len(compiled.signature.Columns) > 1 {
		for _, column := range compiled.signature.Columns {
			compiled.resultType.Fields = append(compiled.resultType.Fields, ir.Column{Typed: ir.NewTyped(column.Type), Name: column.Name})
		}
	}
	compiled.readsTriggerVariables = routine.Result == types.Trigger.OID && strings.Contains(strings.ToLower(routine.Body), "tg_")
	return compiled
}

// RunBlock implements DO.
func (r *Runner) RunBlock(body string) error {
	routine := &catalog.Routine{Header: catalog.Header{Name: "inline_code_block"}, Language: catalog.LanguageProcedural, Body: body, Result: types.Void.OID}
	parsed, err := parseProgram(routine)
	if err != nil {
		return err
	}
	return r.newFrame(&compiledRoutine{Routine: routine, program: parsed, resultType: ir.NewTyped(types.Void)}, 0).runBody()
}

// CallNested calls a function from inside a statement of SQLite. It returns the results as packed rows of one value.
func (r *Runner) CallNested(oid catalog.OID, arguments []query.Value) ([]byte, error) {
	r.nestedDepth++
	defer func() { r.nestedDepth-- }()
	return r.callFunction(oid, copyRow(arguments))
}

func (r *Runner) callFunction(oid catalog.OID, arguments []query.Value) ([]byte, error) {
	routine, err := r.loadRoutine(oid)
	if err != nil {
		return nil, err
	}
	valueCount := len(routine.signature.ArgumentTypes)
	if routine.Aggregate != nil {
		valueCount = 1
	}
	if routine.signature.IsPolymorphic() {
		if routine, err = r.instantiateRoutine(routine, arguments[valueCount:]); err != nil {
			return nil, err
		}
	}
	if routine.Aggregate != nil {
		return r.foldRows(routine, arguments[0].Bytes())
	}
	f := r.newFrame(routine, 0)
	if routine.IsStrict && slices.ContainsFunc(arguments[:valueCount], isNull) {
		return f.getResults(), nil
	}
	f.declareParameters(arguments)
	if err := f.runBody(); err != nil {
		return nil, err
	}
	return f.getResults(), nil
}

func isNull(value query.Value) bool { return value.Kind() == query.KindNull }

// copyRow returns values that alias nothing else.
func copyRow(row []query.Value) []query.Value {
	copied, _ := types.CutRow(make([]query.Value, 0, len(row)), types.AppendRow(nil, row))
	return copied
}

// appendRow returns an error instead of growing packed beyond the size of a value.
func appendRow(packed []byte, row ...query.Value) ([]byte, error) {
	if packed = types.AppendRow(packed, row); len(packed) > query.MaxValueBytes {
		return nil, query.NewSQLError(sqlstate.ProgramLimitExceeded, "the intermediate rows of a function or of a write with triggers exceed %d bytes", query.MaxValueBytes)
	}
	return packed, nil
}

// RunAction runs the step of plan with the given index, which has an action. It returns the number of changed rows.
func (r *Runner) RunAction(plan *lower.Plan, index int, inputs *lower.Inputs) (changedRowCount int64, err error) {
	switch action := plan.Steps[index].Action.(type) {
	case *lower.RoutineCall:
		arguments, _ := types.CutRow(nil, inputs.Buffers[action.ArgumentStep])
		inputs.Buffers[index], err = r.callFunction(action.Routine, arguments)
	default:
		return r.RunWriteAction(action, index, inputs)
	}
	return changedRowCount, err
}

func (r *Runner) beginWrite(verb string, changesTables bool) error {
	if changesTables && r.nestedDepth > 0 {
		return query.NewSQLError(sqlstate.FeatureNotSupported, "%s in a function that a query calls for its rows is not supported", verb).
			WithHint("Call a function that changes tables as SELECT function(...) or SELECT * FROM function(...).")
	}
	if err := r.Host.BeginWrite(verb, r.nestedDepth > 0); err != nil || !changesTables {
		return err
	}
	for r.writeCount++; r.savepointCount < r.protectedCount; r.savepointCount++ {
		if err := r.Host.SetSavepoint(); err != nil {
			return err
		}
	}
	return nil
}

// runStep returns the rows of step, packed.
func (r *Runner) runStep(step *lower.Step, inputs *lower.Inputs) (packed []byte, changedRowCount int64, err error) {
	arguments, err := step.Bind(nil, inputs)
	if err != nil {
		return nil, 0, err
	}
	changedRowCount, err = r.Host.RunSQL(step.SQL, arguments, r.nestedDepth > 0, func(row []query.Value) (err error) {
		packed, err = appendRow(packed, row...)
		return err
	})
	return packed, changedRowCount, err
}

// runPlan returns the result rows, packed. It leaves the AFTER triggers in the queue.
func (r *Runner) runPlan(plan *lower.Plan, parameters []query.Value) (rows []byte, changedRowCount int64, err error) {
	if plan.IsWrite {
		if err := r.beginWrite(plan.Verb, plan.ChangesTables); err != nil {
			return nil, 0, err
		}
	}
	inputs := &lower.Inputs{Context: r.getValues(), Parameters: parameters, Buffers: make([][]byte, len(plan.Steps))}
	for index := range plan.Steps {
		step, count := &plan.Steps[index], int64(0)
		if step.Action != nil {
			count, err = r.RunAction(plan, index, inputs)
		} else {
			inputs.Buffers[index], count, err = r.runStep(step, inputs)
		}
		if err != nil {
			return nil, 0, err
		}
		if step.CountsRows {
			changedRowCount += count
		}
		if step.Output == lower.OutputResult {
			rows = inputs.Buffers[index]
		}
	}
	if plan.ChangesTables {
		err = r.Host.CheckConflicts()
	}
	return rows, changedRowCount, err
}
