package engine

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"strings"
	"sync/atomic"
	"time"

	"quorate/internal/postgres/analyze"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/lower"
	"quorate/internal/postgres/report"
	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/settings"
	"quorate/internal/postgres/types"
	"quorate/internal/postgres/vector"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// This file chooses between SQLite and the report executor. A query starts in SQLite, as a trial. Only if it is still
// running after a few milliseconds is it planned as a report, so a short query needs no estimate. The report executor
// delivers no row before it has all, so SQLite repeats the query after any failure, and decides the error.

const (
	// pollTime is about the work of SQLite between two polls. Trials count polls, which do not depend on the node's load.
	pollTime = 100 * time.Microsecond
	// A trial has minTrialPollCount polls, or more if SQLite has proved better for the plan. Beyond maxTrialPollCount, a
	// query is long enough for planning it each time.
	minTrialPollCount, maxTrialPollCount = 32, 512
	// maxHeldBytes bounds the rows that a trial holds back.
	maxHeldBytes = 128 << 10
)

// The values of settings.ReportExecutor other than auto.
const reportsNever, reportsAlways, reportsRequired = "never", "always", "required"

// ReportHost is what the report executor needs of a connection.
type ReportHost interface {
	IsAvailable() bool
	// StartTrial makes SQLite interrupt the next statement after pollCount polls, and LimitTrial changes that count.
	StartTrial(pollCount int)
	LimitTrial(pollCount int)
	// EndTrial undoes such an interruption.
	EndTrial() (pollCount int, wasInterrupted bool)
	OpenStorage() (vector.Storage, error)
}

// reportHistory is what the runs of a plan have shown. It affects only the speed.
type reportHistory struct {
	// shortPollCount is the length of the next trial if SQLite has finished the last run quickly, and otherwise 0.
	shortPollCount atomic.Int32
}

// newReportHistory returns nil if statement is no candidate for the report executor.
func newReportHistory(statement *ir.Statement) *reportHistory {
	if !report.IsCandidate(statement) {
		return nil
	}
	return &reportHistory{}
}

// recordRun takes the length of a run that SQLite has finished.
func (h *reportHistory) recordRun(pollCount int) {
	switch former := int(h.shortPollCount.Load()); {
	case pollCount > maxTrialPollCount:
		h.shortPollCount.Store(0)
	case pollCount >= former:
		h.shortPollCount.Store(int32(min(max(2*pollCount, minTrialPollCount), maxTrialPollCount)))
	}
}

// Reports is the part of an Executor for the report executor.
type Reports struct {
	// Host is nil if all queries run in SQLite.
	Host ReportHost

	// mode is the setting in modeSource.
	mode       string
	modeSource *query.Settings
	trial      trialWriter
}

func (r *Reports) isAvailable() bool { return r.Host != nil && r.Host.IsAvailable() }

func (e *Executor) getReportMode() string {
	if r := &e.Reports; r.modeSource != e.statement.Settings {
		r.mode, _ = settings.GetValue(e.statement.Settings, settings.ReportExecutor)
		r.modeSource = e.statement.Settings
	}
	return e.Reports.mode
}

// runQuery runs a plan with a reportHistory, which is not specialized yet.
func (e *Executor) runQuery(plan boundPlan, inputs *lower.Inputs, results query.ResultWriter) (rowCount int64, _ error) {
	history, mode := plan.reportHistory, e.getReportMode()
	if isAvailable := e.Reports.isAvailable(); !isAvailable && mode == reportsRequired {
		return 0, query.NewSQLError(sqlstate.FeatureNotSupported, "%v a query in this transaction", report.ErrUnsupported)
	} else if !isAvailable || mode == reportsNever {
		return e.runSteps(e.SpecializePlan(plan, inputs), inputs, results)
	}
	isForced, shortPollCount := mode == reportsAlways || mode == reportsRequired, int(history.shortPollCount.Load())
	if !isForced {
		if isDone, err := e.runTrial(plan, inputs, results, max(shortPollCount, minTrialPollCount), shortPollCount == 0); isDone {
			return 0, err
		}
	}
	planned, err := e.planReport(inputs)
	if err == nil {
		isDone := false
		if isDone, err = e.runReport(planned, plan, inputs, results, isForced); isDone {
			return 0, err
		}
	}
	if errors.Is(err, vector.ErrInternal) {
		slog.Error("the report executor failed, so SQLite runs the query", "error", err)
	}
	if _, isQueryError := errors.AsType[*query.Error](err); mode == reportsRequired && isQueryError {
		return 0, err
	} else if mode == reportsRequired {
		return 0, query.NewSQLError(sqlstate.FeatureNotSupported, "%v", err)
	}
	_, err = e.runTrial(plan, inputs, results, math.MaxInt, false)
	return 0, err
}

// runReport closes planned. Unless isDone, it has delivered nothing.
func (e *Executor) runReport(planned *report.Plan, plan boundPlan, inputs *lower.Inputs, results query.ResultWriter, isForced bool) (isDone bool, _ error) {
	defer planned.Close()
	if !isForced && !planned.IsWorthwhile {
		return false, nil
	}
	if pollCount := int(planned.HeadStart / pollTime); !isForced && pollCount > 2*minTrialPollCount {
		if isDone, err := e.runTrial(plan, inputs, results, pollCount, true); isDone {
			return true, err
		}
		if _, err := e.Reports.Host.OpenStorage(); err != nil {
			return false, err
		}
	}
	result, err := planned.Run()
	if err != nil {
		return false, err
	}
	plan.reportHistory.shortPollCount.Store(0)
	e.delivery.start(e, plan.compiledPlan, lower.OutputResult, results)
	deliveryError := e.delivery.BeginRows(nil)
	if deliveryError == nil {
		err = result.ForEachRow(func(row []query.Value) error {
			deliveryError = e.delivery.WriteRow(row)
			return deliveryError
		})
	}
	if deliveryError != nil && e.delivery.failure == nil {
		return true, DeliveryError{deliveryError}
	}
	return true, err
}

// planReport plans the running statement with its own literals.
func (e *Executor) planReport(inputs *lower.Inputs) (*report.Plan, error) {
	storage, err := e.Reports.Host.OpenStorage()
	if err != nil {
		return nil, err
	}
	context := e.getAnalysisContext()
	context.SQL, context.ParameterTypes = strings.Clone(e.statement.SQL), e.statement.ParameterTypes
	node, err := scan.Parse(context.SQL)
	if explanation := node.GetExplainStmt(); explanation != nil {
		node = explanation.Query
	} else if copying := node.GetCopyStmt(); copying != nil {
		node = copying.Query
	}
	if err != nil || !isPlanned(node) {
		return nil, fmt.Errorf("%w this kind of statement", report.ErrUnsupported)
	}
	statement, err := analyze.AnalyzeStatement(context, node)
	if err != nil {
		return nil, err
	}
	return report.NewPlan(statement, report.Inputs{
		Storage: storage, Environment: &e.environment, Parameters: inputs.Parameters,
		EvaluateLiteral: func(sql string) (query.Value, error) {
			row, err := e.QueryRow("SELECT " + sql)
			return append(row, query.Value{})[0], err
		},
	})
}

// runTrial runs plan in SQLite for up to pollCount polls. Unless isDone, it has delivered nothing. If holdsRows is not
// set, the first row lifts the limit.
func (e *Executor) runTrial(plan boundPlan, inputs *lower.Inputs, results query.ResultWriter, pollCount int, holdsRows bool) (isDone bool, _ error) {
	host, trial := e.Reports.Host, &e.Reports.trial
	host.StartTrial(pollCount)
	plan = e.SpecializePlan(plan, inputs) // Its probes are part of the trial.
	probePollCount, wasInterrupted := host.EndTrial()
	if wasInterrupted {
		return false, nil
	}
	*trial = trialWriter{host: host, results: results, holdsRows: holdsRows}
	host.StartTrial(pollCount - probePollCount)
	_, err := e.runSteps(plan, inputs, trial)
	pollCount, wasInterrupted = host.EndTrial()
	ended := *trial
	if *trial = (trialWriter{}); wasInterrupted && !ended.hasDelivered || ended.hasOverflowed {
		return false, nil
	}
	plan.reportHistory.recordRun(probePollCount + pollCount)
	if deliveryError := ended.deliverHeldRows(); deliveryError != nil {
		return true, DeliveryError{deliveryError}
	}
	return true, err
}

// trialWriter is the query.ResultWriter of a trial.
type trialWriter struct {
	host      ReportHost
	results   query.ResultWriter
	holdsRows bool
	// hasBegun says that columns and the packed rows in held await delivery.
	hasBegun bool
	columns  []query.Column
	held     []byte
	// hasOverflowed says that rows were dropped, which ends the trial.
	hasOverflowed, hasDelivered bool
}

// BeginRows implements query.ResultWriter.
func (t *trialWriter) BeginRows(columns []query.Column) error {
	if t.holdsRows {
		t.hasBegun, t.columns = true, columns
		return nil
	}
	t.hasDelivered = true
	t.host.LimitTrial(math.MaxInt)
	return t.results.BeginRows(columns)
}

// WriteRow implements query.ResultWriter.
func (t *trialWriter) WriteRow(row []query.Value) error {
	switch {
	case !t.holdsRows:
		return t.results.WriteRow(row)
	case t.hasOverflowed || len(t.held)+query.EstimateValueBytes(row) > maxHeldBytes:
		t.hasOverflowed = true
		t.host.LimitTrial(1)
	default:
		t.held = types.AppendRow(t.held, row)
	}
	return nil
}

// EndStatement implements query.ResultWriter.
func (*trialWriter) EndStatement(query.Outcome) error { return nil }

func (t *trialWriter) deliverHeldRows() error {
	if !t.hasBegun {
		return nil
	}
	var row []query.Value
	err := t.results.BeginRows(t.columns)
	for rest := t.held; len(rest) > 0 && err == nil; {
		row, rest = types.CutRow(row[:0], rest)
		err = t.results.WriteRow(row)
	}
	return err
}

// explainReport returns nil if SQLite would run plan. It makes the trial to find out.
func (e *Executor) explainReport(plan boundPlan, inputs *lower.Inputs) *planNode {
	mode := e.getReportMode()
	if plan.reportHistory == nil || !e.Reports.isAvailable() || mode == reportsNever {
		return nil
	}
	isForced := mode == reportsAlways || mode == reportsRequired
	if !isForced {
		if isDone, _ := e.runTrial(plan, inputs, new(rowCounter), minTrialPollCount, true); isDone {
			return nil
		}
	}
	planned, err := e.planReport(inputs)
	if err != nil {
		return nil
	}
	defer planned.Close()
	if !isForced && !planned.IsWorthwhile {
		return nil
	}
	root := convertReportNode(planned.Root)
	if !isForced && planned.HeadStart > 2*minTrialPollCount*pollTime {
		root.Description += " UNLESS SQLITE ENDS WITHIN ABOUT " + planned.HeadStart.Round(time.Millisecond).String()
	}
	return root
}

func convertReportNode(node *report.Node) *planNode {
	converted := &planNode{Description: node.Description}
	for _, child := range node.Children {
		converted.Children = append(converted.Children, convertReportNode(child))
	}
	return converted
}
