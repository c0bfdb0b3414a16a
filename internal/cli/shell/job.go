package shell

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"quorate/api"
	"quorate/client"
	"quorate/internal/platform/timeutil"
	"quorate/internal/sql/syntax"
)

const (
	progressInterval = 500 * time.Millisecond
	progressBarWidth = 20
	cancelTimeout    = 10 * time.Second
	eraseLine        = "\r\x1b[K"
)

// Jobs reports and cancels long operations. *client.Client implements it.
type Jobs interface {
	ListJobs(ctx context.Context) ([]api.Job, error)
	CancelJob(ctx context.Context, jobID string) error
}

// isBatched reports whether the option Batched applies to sql.
func (s *Shell) isBatched(sql string) bool {
	return s.options.Batched && syntax.SQLite.Summarize(sql).Keyword.IsAny("UPDATE", "DELETE")
}

// runRequest runs request, and follows the job that it may become.
func (s *Shell) runRequest(ctx context.Context, request client.Request) (client.Response, error) {
	if request.Mode == client.ModeRead || s.options.Jobs == nil {
		return s.database.Run(ctx, request)
	}
	request.Batched = slices.ContainsFunc(request.Statements, func(statement client.Statement) bool { return s.isBatched(statement.SQL) })
	var generatedKey atomic.Value
	generatedKey.Store("")
	request.HandleGeneratedKey = func(idempotencyKey string) { generatedKey.Store(idempotencyKey) }
	getJobID := func() string { return api.GetJobID(generatedKey.Load().(string)) }
	if s.options.ShowsProgress {
		stop, printRow := s.startProgressBar(ctx, getJobID), request.HandleRow
		defer stop()
		request.HandleRow = func(statementIndex int, columns []string, row []any) error {
			stop()
			return printRow(statementIndex, columns, row)
		}
	}
	for {
		response, err := s.database.Run(ctx, request)
		failure, found := errors.AsType[*client.Error](err)
		if !request.Batched || !found || failure.Class != client.ClassOutcomeUnknown {
			return response, err
		}
		if ctx.Err() != nil {
			return response, s.cancelJob(ctx, getJobID())
		}
		// A batched statement can outlast several leaders and the client's retry timeout.
		if _, isRunning := s.findJob(ctx, getJobID()); !isRunning {
			return response, err
		}
		request.IdempotencyKey, request.RetrySinceIndex = failure.IdempotencyKey, failure.RetrySinceIndex
	}
}

// cancelJob stops a batched statement after an interruption, and returns the error to show.
func (s *Shell) cancelJob(ctx context.Context, jobID string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cancelTimeout)
	defer cancel()
	if err := s.options.Jobs.CancelJob(ctx, jobID); err != nil {
		return fmt.Errorf("interrupted, but the batched statement may continue as job %s: %v", jobID, err) //nolint:errorlint // The class of err is not that of the statement.
	}
	return fmt.Errorf("interrupted: job %s has ended, and the batches that it committed stay in effect", jobID)
}

func (s *Shell) findJob(ctx context.Context, jobID string) (api.Job, bool) {
	jobs, _ := s.options.Jobs.ListJobs(ctx) // The statement reports a failure of the cluster.
	if index := slices.IndexFunc(jobs, func(job api.Job) bool { return job.ID == jobID }); index >= 0 {
		return jobs[index], true
	}
	return api.Job{}, false
}

// startProgressBar redraws one line of the terminal while the job exists. stop erases the line.
func (s *Shell) startProgressBar(ctx context.Context, getJobID func() string) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var drawing sync.WaitGroup
	drawing.Go(func() {
		ending := ""
		for timeutil.Sleep(ctx, progressInterval) {
			if job, found := s.findJob(ctx, getJobID()); found {
				bar := strings.Repeat("#", max(min(int(job.Progress*progressBarWidth), progressBarWidth), 0))
				fmt.Fprintf(s.options.Messages, "%s%s [%-*s] %2.0f%% %s, %s left",
					eraseLine, job.ID, progressBarWidth, bar, 100*job.Progress, escapeControlCharacters(job.Phase, ""), job.FormatTimeLeft())
				ending = eraseLine
			}
		}
		fmt.Fprint(s.options.Messages, ending)
	})
	return func() {
		cancel()
		drawing.Wait()
	}
}
