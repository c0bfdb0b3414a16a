package job

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"quorate/internal/query"
	"quorate/internal/sql/staged"
	"quorate/internal/sql/writer"
)

// indexBuild builds one index while its table changes. Its progress and the changes of the table are replicated, so
// the same statement continues the build on the next leader.
type indexBuild struct {
	treeBuild
	finder *entryFinder
	// evaluator is opened on demand.
	evaluator *entryEvaluator
	// logPosition is a copy of set.record.LogPosition, and logEnd the last rowid of the log that a step has seen.
	logPosition, logEnd int64
	// The next two fields are the state of the log when adjustShare last measured it.
	measuredPosition, measuredEnd int64
	batchChangeCount              int
	mayRestart                    bool
	// failure is the error that the statement had on some version during the build.
	failure   *query.Error
	isAdopted bool
}

var errSetOwned = errors.New("another job is building the same index")

// indexTarget is an index with its table. A new index has no name, and the client's statement as its SQL.
type indexTarget struct {
	table, index staged.Definition
	// rewrite, if set, replaces index.
	rewrite *tableRewrite
}

// run builds the b-tree, apart from the changes in the log. The caller must close b even after an error.
func (b *indexBuild) run(target indexTarget) (err error) {
	b.pipeline, b.isLogged = &stepPipeline{job: b.job}, true
	if err := b.defineTarget(target); err != nil {
		return err
	}
	for err = b.runSchemaStep(b.claimSet); errors.Is(err, errSetOwned); err = b.runSchemaStep(b.claimSet) {
		if err := b.sleep(pollInterval); err != nil {
			return err
		}
	}
	if err != nil {
		return err
	}
	if b.index.isRewrite {
		return b.recordFailure(b.treeBuild.run())
	}
	if b.finder, err = b.newEntryFinder(b.table, b.index); err != nil {
		return err
	}
	return b.recordFailure(b.treeBuild.run())
}

func (b *indexBuild) defineTarget(target indexTarget) (err error) {
	reader := &versionReader{database: b.manager.database}
	defer reader.detach()
	if err := reader.attachLatest(); err != nil {
		return err
	}
	if reader.schema.objects[target.table.Name].SQLHash != xxh3.HashString(target.table.SQL) {
		return errConflict
	}
	if target.rewrite != nil {
		b.index, err = b.defineRewrite(&reader.file.Header, target.table, target.rewrite)
	} else {
		b.index, err = b.defineIndex(&reader.file.Header, target.table, target.index)
	}
	if err != nil {
		return err
	}
	b.table, err = b.newScratchTable(reader.file, reader.schema.objects, target.table, target.table.Name)
	return err
}

// claimSet continues the set of an earlier attempt at the same index, or creates one. A job without a set gets errSetOwned
// while that attempt runs.
func (b *indexBuild) claimSet(head *writer.Head) error {
	sets, identity := b.epoch.getStagedSets(), xxh3.Hash(staged.Encode([]any{b.index.table.sql, b.index.Definition, b.index.selection, b.table.source}))
	mustWait := false
	for _, set := range sets.sets {
		switch {
		case set.record.Identity != identity || !set.record.IsResumable || set.capture == nil || set.owner == b.job:
		case set.owner != nil:
			// The same statement arrives again before this leader has noticed that its first node has failed.
			mustWait = mustWait || !sets.hasOwner(b.job)
		default:
			set.owner, b.set, b.progress, b.logPosition = b.job, set, set.record.Builds[0], set.record.LogPosition
			return nil
		}
	}
	if mustWait {
		return errSetOwned
	}
	set := &stagedSet{id: rand.Uint64(), owner: b.job, record: stagedRecord{
		IsResumable: b.manager.CanResumeBuilds != nil && b.manager.CanResumeBuilds(), Identity: identity, Builds: make([]buildProgress, 1),
		LoggedTable: b.index.table.name, LoggedObject: b.table.source, LoggedColumns: b.index.listCapturedColumns(),
	}}
	sql := staged.FormatCreateTable(set.id, staged.RoleLog, 1) + staged.FormatCreateTable(set.id, staged.RoleRuns, 1)
	if b.index.isRewrite {
		sql += staged.FormatCreateTable(set.id, staged.RoleRows, 1)
	} else {
		sql += staged.FormatCreateIndex(set.id, 0)
	}
	if err := b.manager.createSet(b.epoch, head, set, sql); err != nil {
		return err
	}
	b.set = set
	set.startCapture(head)
	return nil
}

// recordFailure keeps an entryError as the result of the statement.
func (b *indexBuild) recordFailure(err error) error {
	if marked, found := errors.AsType[entryError](err); found {
		b.failure = marked.failure
		return nil
	}
	if errors.Is(err, staged.ErrExpired) {
		return errConflict
	}
	return err
}

// isWorthKeeping reports whether the statement has lost its client, whose node may have failed, after it has stored work.
func (b *indexBuild) isWorthKeeping() bool {
	progress := &b.set.record.Builds[0]
	return errors.Is(context.Cause(b.ctx), context.Canceled) && b.set.record.IsResumable && !b.set.isRemoved && (len(progress.Runs) > 0 || progress.MergedCount > 0)
}

// close removes the hidden objects, unless the epoch has ended or the same statement may continue the build.
func (b *indexBuild) close() {
	if b.finder != nil {
		b.finder.close()
	}
	if b.evaluator != nil {
		b.evaluator.session.Close()
	}
	if b.set == nil {
		return
	}
	_ = b.pipeline.waitForSteps(0) // It fails only if the epoch has ended.
	// The client should not see the objects after its statement, and a long write that follows must not start again.
	if b.runStep(func(head *writer.Head) error {
		if b.isWorthKeeping() {
			b.set.owner = nil
			b.manager.scheduleExpiry(b.epoch, b.set, b.manager.getStagedLease())
			return b.epoch.getStagedSets().storeRecord(head, b.set)
		}
		if head.HasTableLock() && !b.set.isRemoved {
			return writer.ErrTableLocked
		}
		return b.manager.removeSet(b.epoch, head, b.set)
	}) != nil && b.isInCurrentEpoch() {
		b.manager.discardSet(b.epoch, b.set)
	}
}
