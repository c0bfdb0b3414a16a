package job

import (
	"errors"
	"math"
	"slices"

	"quorate/internal/postgres/engine"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/session"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/writer"
)

const (
	// maxSchemaChangeAttemptCount limits how often other schema changes can make one start again.
	maxSchemaChangeAttemptCount = 3
	// finalRowCount is the number of changed rows that the final step may apply to the built indexes. Each
	// round that does not reduce the number doubles it, because a round lasts several commits however few rows it has.
	finalRowCount, maxDoublingCount = 48, 6
	// After this many such rounds each further one increases the job's reserved share, and then it locks the tables.
	urgentStallCount, lockingStallCount = 3, 8
	// resumedShare is the initial reserved share of a build that an earlier leader has started. Its epoch may be short too.
	resumedShare = 0.33
	// catchUpIdleTimeShare replaces idleTimeShare for the catch-up.
	catchUpIdleTimeShare = 0.3
)

var errNotCaughtUp = errors.New("the built indexes lack too many changes")

// schemaChange does the slow part of a command's schema changes in advance. It then runs the command on the
// writer, where a session.Substitute gives those statements their effect from the prepared results.
type schemaChange struct {
	*job
	command        *writer.Command
	isFirstAttempt bool
	builds         []*indexBuild
	// The next two maps are keyed by the text of a statement.
	buildsBySQL     map[string][]*indexBuild
	statisticsBySQL map[string]string
	// lastCreateSQL is the last CREATE TABLE among the prepared statements.
	lastCreateSQL string
	// analyzedCookie is the schema cookie to which the statistics apply.
	analyzedCookie int64
	// detachedRoots holds the b-trees that the substitutes have removed from the schema.
	detachedRoots []fileformat.Reference
}

// findSchemaChanges returns the statements of command that may have a substitute. It returns none if the
// command can undo a statement without failing, because a substitute has effects outside SQLite.
func findSchemaChanges(command *writer.Command) (found []query.Statement) {
	if command.HasFailedStatement() {
		return nil
	}
	for index := range command.Request.Statements {
		source := &command.Request.Statements[index]
		if source.IsPostgres() {
			if source.DeniesSchemaChange {
				return nil
			} else if engine.MayDefineObjects(source) {
				found = append(found, *source)
			}
			continue
		}
		for part := range syntax.SQLite.SummarizeAll(source.SQL) {
			if part.Keyword.IsAny("SAVEPOINT", "RELEASE", "ROLLBACK") || source.DeniesSchemaChange {
				return nil
			}
			if part.Keyword.IsAny("DROP", "ALTER", "ANALYZE", "REINDEX") || part.Object.Is("INDEX") {
				found = append(found, query.Statement{SQL: part.Text, Analysis: part.Analysis, EnforcesTypes: source.EnforcesTypes})
			}
		}
	}
	return found
}

func (j *job) runSchemaChange(command *writer.Command) (result writer.Result, err error) {
	err = errConflict
	for count := 0; count < maxSchemaChangeAttemptCount && errors.Is(err, errConflict); count++ {
		change := &schemaChange{job: j, command: command, isFirstAttempt: count == 0, buildsBySQL: map[string][]*indexBuild{}, statisticsBySQL: map[string]string{}}
		result, err = change.run()
	}
	if errors.Is(err, errConflict) || errors.Is(err, errUnsupported) || errors.Is(err, writer.ErrNeedsJob) {
		return j.runLongWrite(command)
	}
	return result, err
}

func (c *schemaChange) close() {
	if c.lock != nil {
		c.undoInStep(c.unlockTables)
	}
	for _, build := range c.builds {
		build.close()
	}
	c.share.reserved, c.share.maxShare = 0, 0
}

// lowerStatements replaces the statements of a PostgreSQL database by those that they will pass to their substitute.
func (c *schemaChange) lowerStatements(statements []query.Statement) (lowered []query.Statement, err error) {
	if len(statements) == 0 || !statements[0].IsPostgres() {
		return statements, nil
	}
	err = c.inspectHead(session.ModeRead, func(connection *database.Connection) error {
		for _, sql := range connection.Session.ListPostgresDefinitions(statements) {
			lowered = append(lowered, query.Statement{SQL: sql, Analysis: syntax.SQLite.Summarize(sql).Analysis})
		}
		return nil
	})
	return lowered, err
}

// prepareStatement does the slow part of statement, under the text that its substitute will receive.
func (c *schemaChange) prepareStatement(statement query.Statement) error {
	switch verb := statement.Analysis.Verb; {
	case verb == query.VerbAnalyze:
		return c.computeStatistics(statement.SQL)
	case verb == query.VerbCreate && statement.EnforcesTypes:
		err := c.inspectHead(session.ModeRead, func(connection *database.Connection) error {
			// The statement may depend on an earlier one of the command. Otherwise the command reports the error.
			if translated, err := connection.Session.Translate(&statement); err == nil {
				statement.SQL, _ = syntax.CutStatement(translated.SQL)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return c.buildIndexes(statement.SQL)
}

func (c *schemaChange) run() (writer.Result, error) {
	defer c.close()
	statements, err := c.lowerStatements(findSchemaChanges(c.command))
	if err != nil {
		return writer.Result{}, err
	}
	for _, statement := range statements {
		if err := c.prepareStatement(statement); err != nil {
			return writer.Result{}, err
		}
	}
	c.share.maxShare = catchUpIdleTimeShare
	if slices.ContainsFunc(c.builds, func(build *indexBuild) bool { return slices.Contains(c.epoch.getStagedSets().inherited, build.set) }) {
		c.share.reserved = resumedShare
	}
	for stallCount, previousCount := 0, math.MaxInt; ; {
		c.reportProgress(phaseCatchingUp, 0, 0)
		round := catchUpRound{schemaChange: c, stallCount: stallCount}
		result, err := round.run()
		if errors.Is(err, writer.ErrTableLocked) {
			err = c.sleep(pollInterval)
		} else if writer.IsRowLocked(err) {
			err = c.waitForRows()
		} else if !errors.Is(err, errNotCaughtUp) {
			return result, err
		} else if round.rowCount > previousCount-previousCount/4 {
			if stallCount++; stallCount >= urgentStallCount {
				c.share.reserved.increase()
			}
		}
		if err != nil && !errors.Is(err, errNotCaughtUp) {
			return result, err
		}
		previousCount = round.rowCount
	}
}

// catchUpRound applies the logged changes to the built indexes. If they are few, it does so inside a
// step, and runs the command in the same step.
type catchUpRound struct {
	*schemaChange
	stallCount int
	rowCount   int
}

func (r *catchUpRound) run() (writer.Result, error) {
	if failure := r.checkCanceled(); failure != nil {
		return writer.Result{}, failure
	}
	result, err := r.runFinalStep(r.command, r.runInStep)
	if errors.Is(err, errNotCaughtUp) {
		if err := r.applyLogs(nil); err != nil {
			return result, err
		}
	}
	return result, err
}

func (r *catchUpRound) runInStep(head *writer.Head) (writer.Outcome, error) {
	tables := map[string]bool{}
	for _, build := range r.builds {
		changeCount, err := build.countPendingChanges(head)
		if err != nil {
			return writer.Outcome{}, err
		}
		tables[build.index.table.name] = true
		r.rowCount += changeCount
	}
	if r.rowCount > finalRowCount<<min(r.stallCount, maxDoublingCount) {
		if r.stallCount >= lockingStallCount && r.lock == nil {
			r.lockTables(head, tables, &r.command.Request)
		}
		return writer.Outcome{}, errNotCaughtUp
	}
	r.unlockTables(head)
	if err := r.applyLogs(head); err != nil {
		return writer.Outcome{}, err
	}
	return r.runCommand(head)
}

// applyLogs runs inside the step of head, or outside any step if that is nil.
func (r *catchUpRound) applyLogs(head *writer.Head) error {
	for _, build := range r.builds {
		if err := build.catchUp(head); err != nil {
			return err
		}
	}
	return nil
}

// runCommand requires that the built indexes match head.
func (c *schemaChange) runCommand(head *writer.Head) (writer.Outcome, error) {
	if !hasRoomForDetachedTrees(head.JobRecords()) {
		return writer.Outcome{}, errUnsupported
	}
	c.detachedRoots = nil
	for _, build := range c.builds {
		build.isAdopted = false
	}
	var isUnsupported bool
	outcome, err := head.Run(c.command, writer.RunOptions{CheckCanceled: c.checkCanceled, Rows: c.rows, Substitute: func(connection *session.Session, sql string) (bool, error) {
		isDone, err := c.substituteStatement(connection, sql)
		isUnsupported = errors.Is(err, errUnsupported) // Any error rolls the command back.
		return isDone, err
	}})
	// Only SQLite's own DROP TABLE resolves the deferred violations of the table's rows, and counts those rows.
	if isUnsupported || outcome.Failure != nil && len(c.detachedRoots) > 0 {
		return writer.Outcome{}, errUnsupported
	}
	if err != nil || outcome.Failure != nil {
		return outcome, err
	}
	if err := c.removeSets(head); err != nil {
		return outcome, err
	}
	return outcome, c.manager.detachTrees(c.epoch, head, c.detachedRoots)
}

// substituteStatement implements session.Substitute.
func (c *schemaChange) substituteStatement(connection *session.Session, text string) (isDone bool, err error) {
	summary := syntax.SQLite.Summarize(text)
	sql := summary.Text
	if len(c.detachedRoots) > maxDetachedRootCount {
		return false, nil
	}
	if builds := c.buildsBySQL[sql]; len(builds) > 0 {
		return c.adoptIndexes(connection, builds, summary.Verb == query.VerbCreate)
	}
	if summary.Verb == query.VerbAnalyze {
		return c.storeStatistics(connection, sql)
	}
	parsed, _ := syntax.SQLite.Parse(sql) // SQLite runs a statement that has no tree.
	switch parsed := parsed.(type) {
	case *syntax.Drop:
		return c.dropObject(connection, parsed)
	case *syntax.AddColumn:
		return addColumn(connection, sql, parsed)
	}
	return false, nil
}
