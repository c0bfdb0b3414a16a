package job

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"quorate/internal/query"
	"quorate/internal/sql/session"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/writer"
)

const (
	maxSlowStatementCount = 16
	// slowStatementPrefixBytes of the SQL let most writes skip the comparison of their normalized text.
	slowStatementPrefixBytes = 24
	// A statement is forgotten if it has not run for slowStatementLifetime, and a suspension lasts as long.
	slowStatementLifetime = 30 * time.Second
	// A statement that the writer could finish is suspended once maxExcessCount of its jobs in a row have had a conflict, or
	// have taken more than maxSlowdownFactor times their execution.
	maxSlowdownFactor, maxExcessCount = 6, 4
)

// errPrefersWriter ends a job that was started for a slowStatement. It has had no effect.
var errPrefersWriter = errors.New("the statement must run on the writer")

// slowStatement is an UPDATE or DELETE that has delayed other writes. Applications repeat such statements in a loop, so the
// next one starts as a job. It is safe for concurrent use.
type slowStatement struct {
	prefix, normalized string
	// needsJob says that its latest run has exceeded writer.Options.LongWriteThreshold. Otherwise it is worth a job only while
	// that is about as fast as the writer, so one runs at a time and makes one attempt.
	needsJob, isRunning atomic.Bool
	excessCount         atomic.Int32
	// executionTime is the time.Duration of its latest job, or 0.
	executionTime atomic.Int64
	// The times are Unix nanoseconds.
	expiryTime, suspensionEndTime atomic.Int64
}

// slowStatements holds an immutable list, so that a write reads it without a lock.
type slowStatements struct {
	list atomic.Pointer[[]*slowStatement]
}

func (s *slowStatements) update(edit func([]*slowStatement) []*slowStatement) {
	for {
		var list []*slowStatement
		previous, now := s.list.Load(), time.Now().UnixNano()
		if previous != nil {
			list = slices.DeleteFunc(slices.Clone(*previous), func(statement *slowStatement) bool { return statement.expiryTime.Load() < now })
		}
		if list = edit(list); s.list.CompareAndSwap(previous, &list) {
			return
		}
	}
}

func (s *slowStatements) remove(removed *slowStatement) {
	s.update(func(list []*slowStatement) []*slowStatement {
		return slices.DeleteFunc(list, func(statement *slowStatement) bool { return statement == removed })
	})
}

// find returns nil unless the first statement of command is listed.
func (s *slowStatements) find(command *writer.Command) *slowStatement {
	list := s.list.Load()
	if list == nil || len(command.Request.Statements) == 0 {
		return nil
	}
	var normalized []byte
	for _, listed := range *list {
		first := &command.Request.Statements[0]
		if !strings.HasPrefix(first.SQL, listed.prefix) {
			continue
		}
		if normalized == nil {
			normalized = session.NormalizeStatement(first)
		}
		if !bytes.Equal(normalized, []byte(listed.normalized)) {
			continue
		}
		if listed.expiryTime.Load() >= time.Now().UnixNano() {
			return listed
		}
		s.remove(listed)
	}
	return nil
}

// canStartAsJob reports whether a job has the same behavior as the writer. Only the writer skips locked rows.
func canStartAsJob(command *writer.Command) bool {
	request := &command.Request
	if !command.CanBecomeJob() || request.Batched || len(request.Statements) == 0 {
		return false
	}
	verb := syntax.GetAnalysis(&request.Statements[0]).Verb
	return (verb == query.VerbUpdate || verb == query.VerbDelete) && !slices.ContainsFunc(request.Statements, func(statement query.Statement) bool {
		return syntax.GetAnalysis(&statement).ChangesSchema || lockingClausePattern.MatchString(statement.SQL)
	})
}

// add follows a run of command on the writer that has delayed other writes.
func (s *slowStatements) add(command *writer.Command, needsJob bool) {
	statement := s.find(command)
	if statement == nil && !canStartAsJob(command) {
		return
	}
	if statement != nil {
		statement.needsJob.Store(needsJob)
		statement.renew()
		return
	}
	first := &command.Request.Statements[0]
	statement = &slowStatement{prefix: strings.Clone(first.SQL[:min(len(first.SQL), slowStatementPrefixBytes)]), normalized: string(session.NormalizeStatement(first))}
	statement.needsJob.Store(needsJob)
	statement.renew()
	s.update(func(list []*slowStatement) []*slowStatement {
		return append(list[max(len(list)+1-maxSlowStatementCount, 0):], statement)
	})
}

func (s *slowStatement) renew() { s.expiryTime.Store(time.Now().Add(slowStatementLifetime).UnixNano()) }

// longWriteReport is what a job that was started for a slowStatement has observed.
type longWriteReport struct {
	// isPredicted says that the command has not been on the writer. isOptional then limits the job to one attempt, which takes
	// no locks and leaves any failure to the writer.
	isPredicted, isOptional bool
	// executionTime is that of the statements in the last attempt, and before the first that of the previous job.
	executionTime       time.Duration
	hasConcurrentWrites bool
}

// executeSlowStatement runs command as a job if it is a slowStatement. Otherwise it returns errPrefersWriter.
func (m *Manager) executeSlowStatement(ctx context.Context, command *writer.Command) (writer.Result, error) {
	statement := m.slowStatements.find(command)
	if statement == nil || !canStartAsJob(command) {
		return writer.Result{}, errPrefersWriter
	}
	report, startTime := &longWriteReport{isPredicted: true, isOptional: !statement.needsJob.Load(), executionTime: time.Duration(statement.executionTime.Load())}, time.Now()
	if report.isOptional {
		if startTime.UnixNano() < statement.suspensionEndTime.Load() || len(m.runningSlots) == cap(m.runningSlots) || statement.isRunning.Swap(true) {
			return writer.Result{}, errPrefersWriter
		}
		defer statement.isRunning.Store(false)
	}
	result, err := m.runJobOnGoroutine(ctx, new(*command), report)
	statement.renew()
	statement.executionTime.Store(int64(report.executionTime))
	statement.needsJob.Store(report.executionTime > m.writer.GetLongWriteThreshold())
	switch {
	case err == nil && (!report.hasConcurrentWrites || report.executionTime < m.writer.GetSlowWriteThreshold()/2):
		m.slowStatements.remove(statement)
	case err == nil && time.Since(startTime) <= maxSlowdownFactor*report.executionTime:
		statement.excessCount.Store(0)
	case statement.excessCount.Add(1) >= maxExcessCount:
		statement.suspensionEndTime.Store(time.Now().Add(slowStatementLifetime).UnixNano())
	}
	return result, err
}
