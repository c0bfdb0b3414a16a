// Package job runs long operations on the leader while the writer keeps serving: long writes, schema
// changes, batched statements, VACUUM and restores. A job works on its own goroutine, and changes the database
// only in short steps between other writes. docs/schema-changes.md describes the behavior.
package job

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/api"
	"quorate/internal/platform/scheduler"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/session"
	"quorate/internal/sql/writer"
)

const (
	// maxRunningCount limits the jobs that have a private version. More wait, up to maxJobCount in all.
	maxRunningCount = 4
	maxJobCount     = 1024
	// pollInterval is the time between two checks of a condition for which a job waits.
	pollInterval = 10 * time.Millisecond
)

// Manager runs each write on the writer, or as a job if the writer finds it too long. It is safe for concurrent use.
type Manager struct {
	// OnPhase, if set before the writer starts, is called when a job enters a phase. Only tests set it.
	OnPhase func(api.Job)
	// These durations replace their defaults if they are positive. Only tests set them.
	FirstSuspensionDuration, StatisticsInterval, ExpiryInterval, MaxSearchTime time.Duration
	// ReadClusterTime, if set before the writer starts, replaces the clock by which rows expire.
	ReadClusterTime func(context.Context) (time.Time, error)
	// CanResumeBuilds reports whether every later leader keeps the logs of index builds. It must be set before Start.
	CanResumeBuilds func() bool
	// The next four fields replace their defaults if they are positive. Only tests set them.
	MaxDirectPageCount, MinCachedTreePageCount int
	StagedLease                                time.Duration
	MaxSortBytes                               int64

	database                 *database.Database
	writer                   *writer.Writer
	epoch                    atomic.Pointer[epoch]
	runningSlots             chan struct{}
	vacuumSlot               chan struct{}
	startedCount, endedCount atomic.Uint64
	keepers                  sync.WaitGroup
	// keyFinders holds the *keyFinder of each running batched statement by its ID.
	keyFinders     sync.Map
	slowStatements slowStatements

	mutex     sync.Mutex
	jobs      []*job // In the order of their start.
	endedJobs []api.EndedJob
}

// epoch is a writer.Epoch with the state that its jobs share.
type epoch struct {
	*writer.Epoch
	// isReclaiming says that a job frees the detached trees. Only steps access it.
	isReclaiming bool
	erasure      erasureState
	paused       pausedJobs
	retentions   retentionStatuses
	// cachedTrees may be nil. Only steps store another value than nil.
	cachedTrees atomic.Pointer[cachedTrees]
}

// NewManager returns the Manager of target, which only Start may start.
func NewManager(source *database.Database, target *writer.Writer) *Manager {
	target.SetPendingRequestSource(listBatchedRequests)
	m := &Manager{database: source, writer: target, runningSlots: make(chan struct{}, maxRunningCount), vacuumSlot: make(chan struct{}, 1)}
	target.SetMoveTracker(moveTracker{m})
	target.SetSlowWriteObserver(m.slowStatements.add)
	target.SetJobStarter(m.loadStagedSets)
	return m
}

// Start is writer.Writer.Start. The jobs end when the writer stops.
func (m *Manager) Start() (<-chan *writer.Batch, error) {
	started, batches, err := m.writer.Start(markDroppedTargets)
	if err == nil {
		m.startEpoch(started)
	}
	return batches, err
}

// startEpoch resumes the jobs that have replicated state. It does not wait for a step.
func (m *Manager) startEpoch(started *writer.Epoch) {
	e := &epoch{Epoch: started}
	m.resumeErasure(e)
	defer m.resumeStagedSets(e)
	m.resumeBatchedJobs(e)
	if roots, _ := e.JobRecords.GetDetachedTrees(); len(roots) > 0 || hasOrphans(e.JobRecords) {
		e.isReclaiming = true
		m.resumeCleanup(e, reclaimingKey, freeDetachedTrees)
	}
	if e.Staging != nil {
		m.resumeCleanup(e, mergingKey, func(j *job) error { return j.drainStaging(e.Staging) })
	}
	m.epoch.Store(e)
	m.startStatisticsKeeper(e)
	m.startRetentionKeeper(e)
}

func (m *Manager) getEpoch() (*epoch, error) {
	if e := m.epoch.Load(); e != nil && e.Context.Err() == nil {
		return e, nil
	}
	return nil, writer.ErrStopped
}

// Execute is writer.Writer.Execute, but runs command as a job instead of returning writer.ErrNeedsJob.
func (m *Manager) Execute(ctx context.Context, command *writer.Command) (writer.Result, error) {
	if result, isHandled, err := m.executeLoad(ctx, command); isHandled {
		return result, err
	}
	key := command.Request.IdempotencyKey
	hasEarlierAttempt := m.hasAtomicJob(key)
	result, err := m.executeAttempt(ctx, command)
	if err == nil || !hasEarlierAttempt {
		return result, err
	}
	if _, isReuse := errors.AsType[writer.KeyReuseError](err); isReuse || query.GetClass(err) == query.ClassOutcomeUnknown {
		return result, err
	}
	return result, query.NewError(query.ClassOutcomeUnknown,
		"outcome unknown: job %s was running under the same idempotency key, and this attempt failed (%v)", api.GetJobID(key), err)
}

func (m *Manager) executeAttempt(ctx context.Context, command *writer.Command) (writer.Result, error) {
	for {
		result, err := m.executeSlowStatement(ctx, command)
		if errors.Is(err, errPrefersWriter) {
			result, err = m.writer.Execute(ctx, command)
		}
		if errors.Is(err, writer.ErrNeedsJob) {
			result, err = m.runJobOnGoroutine(ctx, new(*command), new(longWriteReport)) // The copy keeps short commands off the heap.
		}
		if !errors.Is(err, writer.ErrKeyPending) {
			return result, err
		}
		if result, err := m.waitForBatchedKey(ctx, &command.Request); err != nil || result.Records != nil {
			return result, err
		}
	}
}

// hasAtomicJob reports whether a job that is not batched runs under key.
func (m *Manager) hasAtomicJob(key string) bool {
	if key == "" {
		return false
	}
	if startedCount, endedCount := m.CountJobs(); startedCount == endedCount {
		return false
	}
	id := api.GetJobID(key)
	return len(m.findJobs(func(j *job) bool { return j.id == id && j.kind != api.JobBatched && j.isInCurrentEpoch() })) > 0
}

// runJobOnGoroutine keeps the job off the scheduler's workers. As a task it would occupy one after each step.
func (m *Manager) runJobOnGoroutine(ctx context.Context, command *writer.Command, report *longWriteReport) (result writer.Result, err error) {
	var ended scheduler.Event
	go func() {
		result, err = m.runJob(ctx, command, report)
		ended.Set()
	}()
	_ = ended.Wait(context.Background()) // It cannot fail. The job itself observes ctx.
	return result, err
}

func (m *Manager) runJob(ctx context.Context, command *writer.Command, report *longWriteReport) (result writer.Result, err error) {
	e, err := m.getEpoch()
	if err != nil {
		return writer.Result{}, err
	}
	request := &command.Request
	if request.Batched {
		return m.executeBatched(ctx, e, command)
	}
	if startedCount, endedCount := m.CountJobs(); startedCount-endedCount >= maxJobCount {
		return writer.Result{}, query.NewError(query.ClassOverloaded, "not executed: %d long operations are in progress; retry after a delay", startedCount-endedCount)
	}
	if timeout := request.StatementTimeout * time.Duration(len(request.Statements)); timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	kind, slots, run := api.JobLongWrite, m.runningSlots, (*job).runLongWrite
	if command.IsVacuum() {
		if request.Statements[0].DeniesSchemaChange {
			return writer.Result{}, session.ErrSchemaChangeDenied
		}
		kind, slots, run = api.JobVacuum, m.vacuumSlot, (*job).runVacuum
	} else if len(findSchemaChanges(command)) > 0 {
		kind, run = api.JobSchemaChange, (*job).runSchemaChange
	}
	j := m.addJob(ctx, e, newStatus(kind, request))
	j.rows, j.report = e.NewRowClaim(command), report
	defer func() {
		j.rows.Release()
		j.result, j.err = result, err
		m.removeJob(j)
	}()
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
		err := j.runRecovering(func() (err error) {
			result, err = run(j, command)
			return err
		})
		if _, isReuse := errors.AsType[writer.KeyReuseError](err); err != nil && !isReuse && !errors.Is(err, errPrefersWriter) {
			err = writer.ClassifyFailure(err) // A local failure precedes the final step.
		}
		return result, err
	case <-j.ctx.Done():
		return writer.Result{}, j.checkCanceled()
	}
}

func (m *Manager) addJob(ctx context.Context, e *epoch, status api.Job) *job {
	j := &job{manager: m, epoch: e, id: status.ID, kind: status.Kind, status: status, done: make(chan struct{})}
	j.ctx, j.cancel = context.WithCancelCause(ctx)
	j.stopFollowingEpoch = context.AfterFunc(e.Context, func() { j.cancel(context.Cause(e.Context)) })
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.jobs = append(m.jobs, j)
	m.startedCount.Add(1)
	return j
}

func (m *Manager) removeJob(removed *job) {
	m.recordEnd(removed)
	removed.stopFollowingEpoch()
	removed.cancel(nil)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.jobs = slices.DeleteFunc(m.jobs, func(j *job) bool { return j == removed })
	m.endedCount.Add(1)
	close(removed.done)
}

// CountJobs returns the numbers of jobs that have started and ended on this node.
func (m *Manager) CountJobs() (startedCount, endedCount uint64) {
	endedCount = m.endedCount.Load()
	return m.startedCount.Load(), endedCount
}

func (m *Manager) findJobs(matches func(*job) bool) []*job {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(m.jobs), func(j *job) bool { return !matches(j) })
}

// ListJobs returns the running and the paused jobs in the order of their start.
func (m *Manager) ListJobs() ([]api.Job, error) {
	e, err := m.getEpoch()
	if err != nil {
		return nil, err
	}
	statuses := e.paused.list()
	for _, j := range m.findJobs((*job).isInCurrentEpoch) {
		if !j.hasEnded.Load() || !slices.ContainsFunc(statuses, func(status api.Job) bool { return status.ID == j.id }) {
			statuses = append(statuses, j.getStatus())
		}
	}
	slices.SortStableFunc(statuses, func(left, right api.Job) int { return left.StartedAt.Compare(right.StartedAt) })
	return statuses, nil
}

// CancelJob returns once the job with id has ended. A job that was about to commit may still do so.
func (m *Manager) CancelJob(ctx context.Context, id string) error {
	e, err := m.getEpoch()
	if err != nil {
		return err
	}
	found := m.findJobs(func(j *job) bool { return j.id == id && j.isInCurrentEpoch() })
	if len(found) == 0 {
		if wasPaused, err := cancelPausedJob(e, id); wasPaused || err != nil {
			return err
		}
		return query.NewError(query.ClassInvalid, "no running job has the ID %q", id)
	}
	if found[0].kind == api.JobCleanup {
		return query.NewError(query.ClassInvalid, "job %s frees pages and cannot be canceled", id)
	}
	for _, j := range found {
		j.cancel(newJobCancellation(id))
		select {
		case <-j.done:
		case <-ctx.Done():
			return query.NewError(query.ClassOutcomeUnknown, "job %s has not ended yet: %v", id, ctx.Err())
		}
		if j.kind == api.JobBatched && j.err != nil { // The next leader resumes it.
			return j.err
		}
	}
	if found[0].kind == api.JobBatched { // It may have failed just before.
		_, err = cancelPausedJob(e, id)
	}
	return err
}

// Close waits until the jobs have released their versions. The writer must have stopped.
func (m *Manager) Close() {
	m.keepers.Wait()
	for {
		remaining := m.findJobs(func(*job) bool { return true })
		if len(remaining) == 0 {
			return
		}
		<-remaining[0].done
	}
}
