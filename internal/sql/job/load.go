package job

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"quorate/api"
	"quorate/internal/platform/codec"
	"quorate/internal/platform/scheduler"
	"quorate/internal/query"
	"quorate/internal/sql/btree"
	"quorate/internal/sql/staged"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/writer"
)

var (
	phaseReceiving = phase{"receiving rows", 0, 0}
	phaseChecking  = phase{"checking constraints", 0.95, 1}
)

// load is the leader's part of a bulk load, which package staged describes. It runs each step on the goroutine of its
// request, and has a job from its first step in an epoch until it is finished.
type load struct {
	*job
	set *stagedSet

	// turn holds a value while a request uses the job and the fields below.
	turn     chan struct{}
	pipeline stepPipeline
	// position counts the rows and chunks that steps have appended. advanced is closed and replaced when it changes.
	position int64
	advanced chan struct{}
}

// loadRegistry holds the loads that have a job. It is safe for concurrent use.
type loadRegistry struct {
	mutex sync.Mutex
	loads map[uint64]*load
}

var errLoadEnded = query.NewError(query.ClassCanceled, "the load has ended")

func (r *loadRegistry) findLoad(id uint64) *load {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.loads[id]
}

// cancelLoad ends the job of a load, but keeps its hidden objects.
func (r *loadRegistry) cancelLoad(id uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if found := r.loads[id]; found != nil {
		found.cancel(errLoadEnded)
		delete(r.loads, id)
	}
}

// runUnlistedJob calls run on a goroutine, like runJobOnGoroutine, with a job that stands for the request.
func (m *Manager) runUnlistedJob(ctx context.Context, run func(*job) error) error {
	e, err := m.getEpoch()
	if err != nil {
		return err
	}
	var ended scheduler.Event
	go func() {
		defer ended.Set()
		caller := &job{manager: m, epoch: e, ctx: ctx}
		err = caller.runRecovering(func() error { return run(caller) })
	}()
	_ = ended.Wait(context.Background()) // It cannot fail. The job itself observes ctx.
	return err
}

func (m *Manager) executeLoadStep(ctx context.Context, request *query.Request, step *query.Load) (result writer.Result, _ error) {
	var payload []byte
	err := m.runUnlistedJob(ctx, func(j *job) (err error) {
		if payload, err = j.runLoadStep(request, step); err != nil && !j.isInCurrentEpoch() {
			return context.Cause(j.epoch.Context)
		}
		return err
	})
	if err != nil {
		return result, writer.ClassifyFailure(err)
	}
	var recorder query.Recorder
	err = errors.Join(recorder.BeginRows([]query.Column{{Name: "payload"}}), recorder.WriteRow([]query.Value{query.NewBlob(payload)}), recorder.EndStatement(query.Outcome{}))
	return writer.Result{Records: recorder.Buffer}, err
}

func (j *job) runLoadStep(request *query.Request, step *query.Load) (payload []byte, _ error) {
	sets := j.epoch.getStagedSets()
	switch step.Action {
	case query.LoadBegin:
		return nil, j.beginLoad(step)
	case query.LoadRenew:
		return nil, j.runLoadSetStep(step.ID, sets.storeRecord)
	case query.LoadDiscard:
		return nil, j.runSchemaStep(func(head *writer.Head) error {
			if set := sets.sets[step.ID]; set != nil {
				return j.manager.removeSet(j.epoch, head, set)
			}
			return nil
		})
	}
	l, err := j.openLoad(request, step.ID)
	if err != nil {
		return nil, err
	}
	if step.Action == query.LoadFinish {
		return l.finish(j.ctx, step.Payload)
	}
	return nil, l.appendBlock(j.ctx, step.Payload)
}

func (j *job) runLoadSetStep(id uint64, run func(*writer.Head, *stagedSet) error) error {
	return j.runStep(func(head *writer.Head) error {
		set := j.epoch.getStagedSets().sets[id]
		if set == nil || !set.record.IsResumable {
			return staged.ErrExpired
		}
		return run(head, set)
	})
}

func (j *job) beginLoad(step *query.Load) error {
	target, err := staged.Decode[staged.Target](step.Payload)
	if err != nil {
		return err
	}
	set := &stagedSet{id: step.ID, record: stagedRecord{IsResumable: true, Identity: target.ComputeHash(), PrecedingRowid: target.LastRowid}}
	sql := staged.FormatCreateTable(set.id, staged.RoleRows, max(target.ColumnCount, 1)) + staged.FormatCreateTable(set.id, staged.RoleChunks, 1)
	if target.IsEmpty && len(target.Indexes) > 0 {
		set.record.Builds, sql = make([]buildProgress, len(target.Indexes)), sql+staged.FormatCreateTable(set.id, staged.RoleRuns, 1)
		for position := range target.Indexes {
			sql += staged.FormatCreateIndex(set.id, position)
		}
	}
	return j.runSchemaStep(func(head *writer.Head) error {
		if j.epoch.getStagedSets().sets[set.id] != nil {
			return nil
		}
		err := j.manager.createSet(j.epoch, head, set, sql)
		if err == nil {
			j.manager.scheduleExpiry(j.epoch, set, j.manager.getStagedLease())
		}
		return err
	})
}

// openLoad returns the load with id, and gives it a job if it has none.
func (j *job) openLoad(request *query.Request, id uint64) (l *load, _ error) {
	m, e, registry := j.manager, j.epoch, &j.epoch.getStagedSets().loads
	if l = registry.findLoad(id); l != nil {
		return l, nil
	}
	err := j.runLoadSetStep(id, func(_ *writer.Head, set *stagedSet) error {
		registry.mutex.Lock()
		defer registry.mutex.Unlock()
		if l = registry.loads[id]; l != nil {
			return nil
		}
		status := newStatus(api.JobLoad, request)
		status.ID, status.Phase = api.GetJobID(fmt.Sprint(id)), phaseReceiving.name
		l = &load{
			job: m.addJob(context.Background(), e, status), set: set, turn: make(chan struct{}, 1),
			position: set.record.RowCount + set.record.ChunkCount, advanced: make(chan struct{}),
		}
		if l.pipeline.job = l.job; registry.loads == nil {
			registry.loads = map[uint64]*load{}
		}
		registry.loads[id] = l
		context.AfterFunc(l.ctx, l.endJob)
		return nil
	})
	return l, err
}

// endJob follows the end of the job's context, and keeps the turn.
func (l *load) endJob() {
	l.turn <- struct{}{}
	if l.err = context.Cause(l.ctx); errors.Is(l.err, errLoadEnded) {
		l.err = nil
	} else if l.isInCurrentEpoch() { // An operator has canceled the job.
		l.manager.discardSet(l.epoch, l.set)
	}
	l.manager.removeJob(l.job)
}

// takeTurn returns once the blocks before position have been appended. After success the caller must call releaseTurn.
func (l *load) takeTurn(ctx context.Context, position int64) error {
	for advanced, turn := (chan struct{})(nil), l.turn; ; {
		select {
		case turn <- struct{}{}:
			if l.position >= position {
				return nil
			}
			advanced, turn = l.advanced, nil
			l.releaseTurn()
		case <-advanced:
			advanced, turn = nil, l.turn
		case <-ctx.Done():
			return getCancellation(ctx)
		case <-l.ctx.Done():
			return getCancellation(l.ctx)
		}
	}
}

func (l *load) releaseTurn() { <-l.turn }

// appendBlock returns once the block has committed. Several blocks can be in flight, and arrive in any order or repeatedly.
func (l *load) appendBlock(ctx context.Context, payload []byte) error {
	block, err := staged.DecodeBlock(payload)
	if err != nil {
		return err
	}
	if err := l.takeTurn(ctx, block.Position); err != nil {
		return err
	}
	lastStep, err := func() (_ *pendingStep, err error) {
		defer l.releaseTurn()
		defer func() {
			close(l.advanced)
			l.advanced = make(chan struct{})
		}()
		if !block.IsChunk {
			err = l.appendRows(block)
		} else if l.position == block.Position {
			err = l.appendChunk(block.Content)
		}
		return l.pipeline.getLastStep(), err
	}()
	if err != nil {
		return err
	}
	return lastStep.wait()
}

func (l *load) appendChunk(content []byte) error {
	sets := l.epoch.getStagedSets()
	return l.pipeline.runStep(len(content), func(head *writer.Head) error {
		if _, err := sets.appendBlob(head, l.set, staged.RoleChunks, 1, content); err != nil {
			return err
		}
		l.position++
		l.set.record.ChunkCount++
		return sets.storeRecord(head, l.set)
	})
}

func (l *load) appendRows(block staged.Block) error {
	sets, rows := l.epoch.getStagedSets(), codec.NewReader(block.Content)
	for position := block.Position; position < l.position && rows.Len() > 0; position++ {
		staged.ReadRow(&rows, 0, false)
	}
	for rows.Len() > 0 {
		stepBytes := min(l.pipeline.getStepBytes(), rows.Len())
		if rows.Len() < stepBytes+stepBytes/4 {
			stepBytes = rows.Len()
		}
		err := l.pipeline.runStep(stepBytes, func(head *writer.Head) error {
			err := sets.appendRecords(head, l.set, staged.RoleRows, func(appender *btree.Appender) (err error) {
				for end := rows.Len() - stepBytes; rows.Len() > end && err == nil; l.position++ {
					lastRowid := appender.LastRowid()
					if l.position == 0 {
						lastRowid = l.set.record.PrecedingRowid
					}
					err = appender.Append(staged.ReadRow(&rows, lastRowid, l.position == 0))
				}
				return errors.Join(err, rows.Err())
			})
			if err != nil {
				return err
			}
			l.set.record.RowCount = l.position
			return sets.storeRecord(head, l.set)
		})
		if err != nil {
			return err
		}
		l.reportRowCount(l.position)
	}
	return nil
}

// finish takes the staged.Target of the load, and returns its staged.Manifest.
func (l *load) finish(ctx context.Context, payload []byte) ([]byte, error) {
	target, err := staged.Decode[staged.Target](payload)
	if err != nil {
		return nil, err
	}
	if err := l.takeTurn(ctx, 0); err != nil {
		return nil, err
	}
	defer l.releaseTurn()
	var manifest staged.Manifest
	for err = errConflict; errors.Is(err, errConflict); { // VACUUM has moved the root of the rows.
		var builds []buildProgress
		err = l.runLoadSetStep(l.set.id, func(_ *writer.Head, set *stagedSet) error {
			manifest = staged.Manifest{RowCount: set.record.RowCount, ChunkCount: set.record.ChunkCount, TargetHash: set.record.Identity, RowidColumn: target.RowidColumn}
			builds = slices.Clone(set.record.Builds)
			return nil
		})
		mayAppend := !target.IsEmpty && len(target.Indexes) == 0 && manifest.ChunkCount == 0
		if err == nil && manifest.RowCount > 0 && (target.IsEmpty || mayAppend) {
			err = l.prepareAttachment(target, builds)
			manifest.IsAttachable, manifest.IsAppendable = err == nil && target.IsEmpty, err == nil && mayAppend
		}
	}
	// Inserting the rows through SQLite then has the right result or error.
	if _, isInvalid := errors.AsType[entryError](err); err != nil && !isInvalid && !errors.Is(err, errUnsupported) {
		return nil, err
	}
	l.epoch.getStagedSets().loads.cancelLoad(l.set.id)
	return staged.Encode(manifest), nil
}

// prepareAttachment builds the indexes of the staged rows and checks them.
func (l *load) prepareAttachment(target staged.Target, builds []buildProgress) error {
	reader := &versionReader{database: l.manager.database}
	defer reader.detach()
	if err := reader.attachLatest(); err != nil {
		return err
	}
	table, err := l.newScratchTable(reader.file, reader.schema.objects, target.Table, staged.FormatName(l.set.id, staged.RoleRows))
	if reader.detach(); err != nil {
		return err
	}
	for position, definition := range target.Indexes {
		build := treeBuild{
			job: l.job, pipeline: &l.pipeline, set: l.set, position: position, table: table, progress: builds[position],
			earlierCount: position, buildCount: len(builds),
		}
		if build.index, err = l.defineIndex(&reader.file.Header, target.Table, definition); err != nil {
			return err
		}
		if err := build.run(); err != nil {
			return err
		}
	}
	return l.checkRows(table, target.Table)
}

// checkRows returns errUnsupported if a row violates a CHECK constraint.
func (l *load) checkRows(table *scratchTable, definition staged.Definition) error {
	checks := listChecks(definition.SQL)
	if len(checks) == 0 {
		return nil
	}
	l.reportProgress(phaseChecking, 0, 0)
	reader, err := l.newTableReader(table)
	if err != nil {
		return err
	}
	defer reader.close()
	if err := reader.selectVersion(nil); err != nil {
		return err
	}
	statement, err := reader.session.Prepare(fmt.Sprintf("SELECT 1 FROM %s NOT INDEXED WHERE NOT %s LIMIT 1", syntax.QuoteIdentifier(definition.Name), strings.Join(checks, " OR NOT ")))
	if err != nil {
		return markEntryError(err)
	}
	defer statement.Close()
	isViolated := false
	if err := forEachEntry(reader.session, statement, nil, func([]query.Value) { isViolated = true }); err != nil || !isViolated {
		return err
	}
	return errUnsupported
}

// listChecks returns the expressions of the CHECK constraints in the definition of a table, with their parentheses.
func listChecks(sql string) (checks []string) {
	start, depth := -1, 0
	for _, token := range syntax.Tokenize(sql) {
		switch {
		case token.Is("CHECK"):
			start, depth = token.EndOffset(), 0
		case token.Is("("):
			depth++
		case token.Is(")"):
			if depth--; depth == 0 && start >= 0 {
				checks, start = append(checks, sql[start:token.EndOffset()]), -1
			}
		}
	}
	return checks
}
