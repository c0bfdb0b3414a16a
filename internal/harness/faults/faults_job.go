package faults

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"quorate/api"
	"quorate/client"
	"quorate/internal/harness/faults/history"
	"quorate/internal/harness/localcluster"
	"quorate/internal/platform/timeutil"
)

const (
	createJobTableSQL = `CREATE TABLE job_rows (id INTEGER PRIMARY KEY, n INTEGER NOT NULL, body TEXT NOT NULL);
		INSERT INTO job_rows SELECT value, 0, format('%.60d', value) FROM generate_series(1, 100000)`
	createJobIndexSQL = "CREATE INDEX job_index ON job_rows (body)"
	countJobIndexSQL  = "SELECT count(*) = 100000 FROM job_rows INDEXED BY job_index WHERE body > ''"
	incrementSQL      = "UPDATE job_rows SET n = n + 1"
	checkIncrementSQL = "SELECT min(n) = 1 AND max(n) = 1 FROM job_rows"

	jobPollInterval = time.Millisecond
)

// jobOperation is a long operation on the table job_rows. checkSQL returns 1 if it took effect exactly once.
type jobOperation struct {
	name, setupSQL, sql, checkSQL string
	// isOnline adds writes to the table during the operation.
	isBatched, isOnline bool
	phases              []string
}

var jobOperations = []jobOperation{
	{name: "update", sql: incrementSQL, checkSQL: checkIncrementSQL, phases: []string{"executing", "staging", "merging"}},
	{name: "batched", sql: incrementSQL, checkSQL: checkIncrementSQL, isBatched: true, isOnline: true, phases: []string{"changing rows"}},
	{name: "index", sql: createJobIndexSQL, checkSQL: countJobIndexSQL, isOnline: true, phases: []string{"building", "storing", "catching up"}},
	{
		name: "analyze", setupSQL: createJobIndexSQL, sql: "ANALYZE job_rows", isOnline: true, phases: []string{"analyzing"},
		checkSQL: "SELECT count(*) FROM sqlite_stat1 WHERE idx = 'job_index'",
	},
	{
		name: "drop", setupSQL: createJobIndexSQL, sql: "DROP TABLE job_rows", isOnline: true, phases: []string{"freeing pages"},
		checkSQL: "SELECT count(*) = 0 FROM sqlite_schema WHERE tbl_name = 'job_rows'",
	},
	{
		name: "vacuum", setupSQL: "DELETE FROM job_rows WHERE id <= 50000", sql: "VACUUM", isOnline: true, phases: []string{"moving pages"},
		checkSQL: "SELECT count(*) = 50000 FROM job_rows",
	},
}

type jobInterruption struct {
	jobOperation
	phase string
}

func listJobInterruptions() (interruptions []jobInterruption) {
	for _, operation := range jobOperations {
		for _, phase := range operation.phases {
			interruptions = append(interruptions, jobInterruption{operation, phase})
		}
	}
	return interruptions
}

// CountJobInterruptions returns the number of faults interrupt-job that cover each phase of each operation.
func CountJobInterruptions() int { return len(listJobInterruptions()) }

// interruptJob removes the leader while a job is in one phase. The client's retry must then give the
// operation its effect exactly once, and no page may leak.
func (i *injector) interruptJob(ctx context.Context, _ *localcluster.Node) error {
	interruptions := listJobInterruptions()
	i.interruptedJobCount++
	chosen := interruptions[(i.seed+i.interruptedJobCount)%uint64(len(interruptions))]
	if _, err := i.runUntilAnswered(ctx, newKeyedRequest(createJobTableSQL+";"+chosen.setupSQL)); err != nil {
		return err
	}
	request := newKeyedRequest(chosen.sql)
	request.Batched = chosen.isBatched
	if err := i.runAndInterrupt(ctx, chosen, request); err != nil {
		return err
	}
	if _, err := i.runUntilAnswered(ctx, request); err != nil {
		return fmt.Errorf("retry %s after the phase %q: %w", chosen.name, chosen.phase, err)
	}
	response, err := i.runUntilAnswered(ctx, client.Request{Statements: []client.Statement{{SQL: chosen.checkSQL}, {SQL: "PRAGMA integrity_check"}}})
	if err != nil {
		return err
	}
	if actual, expected := fmt.Sprint(response.Results[0].Rows, response.Results[1].Rows), "[[1]] [[ok]]"; actual != expected {
		return fmt.Errorf("%w: checks of %s after the phase %q returned %s, expected %s", history.ErrViolation, chosen.name, chosen.phase, actual, expected)
	}
	if err := i.verifyReplicas(ctx); err != nil {
		return err
	}
	_, err = i.runUntilAnswered(ctx, newKeyedRequest("DROP TABLE IF EXISTS job_rows"))
	return err
}

func newKeyedRequest(sql string) client.Request {
	return client.Request{Statements: []client.Statement{{SQL: sql}}, IdempotencyKey: rand.Text()}
}

// runUntilAnswered has no timeout for one attempt, because the end of an attempt cancels its job.
func (i *injector) runUntilAnswered(ctx context.Context, request client.Request) (response client.Response, err error) {
	ctx, cancel := context.WithTimeout(ctx, i.options.RecoveryTimeout)
	defer cancel()
	err = i.retryAdministration(ctx, func(_ context.Context, nodeClient *client.Client) (err error) {
		response, err = nodeClient.Run(ctx, request)
		return err
	})
	return response, err
}

func (i *injector) runAndInterrupt(ctx context.Context, chosen jobInterruption, request client.Request) error {
	leader, _, err := i.waitForVoters(ctx)
	if err != nil {
		return err
	}
	target, err := newSession(leader, i.cluster.GetClientOptions())
	if err != nil {
		return err
	}
	defer target.closeConnections()
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, cancel := context.WithTimeout(ctx, i.options.RecoveryTimeout)
	defer cancel()
	if _, err := waitForPhase(ctx, target.http, "", func() bool { return true }); err != nil { // The jobs of the setup end.
		return err
	}
	answered, markAnswered := context.WithCancel(ctx)
	clients.Go(func() {
		defer markAnswered()
		_, _ = target.http.Run(ctx, request) // The retry reports the result.
	})
	clients.Go(func() {
		for chosen.isOnline && timeutil.Sleep(answered, jobPollInterval) {
			_, _ = target.http.Execute(answered, "UPDATE job_rows SET body = hex(randomblob(30)) WHERE id = (SELECT abs(random()) % 100000)")
		}
	})
	isInPhase, err := waitForPhase(ctx, target.http, chosen.phase, func() bool { return answered.Err() != nil })
	if err != nil {
		return err
	}
	if isInPhase {
		i.counters.addCount("checks/interrupted-jobs", 1)
		i.counters.addCount("interrupted/"+chosen.name+"/"+chosen.phase, 1)
	}
	i.events.Info("interrupt job", "operation", chosen.name, "phase", chosen.phase, "leader", leader.ID)
	inject := chooseElement(i.random, []func(context.Context, *localcluster.Node) error{i.killNode, i.killNode, i.killAllNodes, i.terminateNode})
	return errors.Join(inject(ctx, leader), i.startVoters())
}

// waitForPhase returns true once a job is in phase, and false once isAnswered holds and no job remains.
func waitForPhase(ctx context.Context, leader *client.Client, phase string, isAnswered func() bool) (bool, error) {
	var previous []api.Job
	for {
		wasAnswered := isAnswered()
		jobs, _ := leader.ListJobs(ctx) // An unplanned election also ends the job.
		if slices.ContainsFunc(jobs, func(job api.Job) bool {
			return job.Phase == phase && (job.Kind != api.JobBatched || job.RowsAffected > 0)
		}) {
			return true, nil
		}
		if !timeutil.Sleep(ctx, jobPollInterval) {
			return false, fmt.Errorf("wait for the phase %q or the end of the jobs %+v: %w", phase, previous, ctx.Err())
		}
		if len(jobs) == 0 && wasAnswered {
			return false, nil
		}
		previous = jobs
	}
}
