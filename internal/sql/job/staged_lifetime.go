package job

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"quorate/internal/query"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/staged"
	"quorate/internal/sql/writer"
)

const (
	// DefaultStagedLease is how long hidden objects outlive the last step of their job. It covers an election.
	DefaultStagedLease = time.Minute
	// maxStagedSetCount keeps the records of the sets within their part of database.MaxJobRecordBytes.
	maxStagedSetCount = 128
)

func (m *Manager) getStagedLease() time.Duration { return cmp.Or(m.StagedLease, DefaultStagedLease) }

// runSchemaStep is runStep for a step that adds or removes hidden objects. It waits for the long writes that hold a lock.
func (j *job) runSchemaStep(run func(*writer.Head) error) error {
	for {
		err := j.runStep(func(head *writer.Head) error {
			if head.HasTableLock() && j.lock == nil {
				return writer.ErrTableLocked
			}
			return run(head)
		})
		if !errors.Is(err, writer.ErrTableLocked) {
			return err
		}
		if err := j.sleep(pollInterval); err != nil {
			return err
		}
	}
}

// createSet runs createSQL, which creates the hidden objects of set.
func (m *Manager) createSet(e *epoch, head *writer.Head, set *stagedSet, createSQL string) error {
	sets := e.getStagedSets()
	if len(sets.sets) >= maxStagedSetCount {
		return query.NewError(query.ClassOverloaded, "not executed: %d loads and index builds are in progress; retry after a delay", len(sets.sets))
	}
	if err := head.UpdateRoots(createSQL); err != nil {
		return err
	}
	sets.sets[set.id] = set
	return sets.storeRecord(head, set)
}

// removeSet removes the hidden objects of set from the schema, and frees their pages in the background.
func (m *Manager) removeSet(e *epoch, head *writer.Head, set *stagedSet) error {
	sets := e.getStagedSets()
	if set.isRemoved {
		return nil
	}
	if _, err := sets.openFile(head); err != nil {
		return err
	}
	var roots []fileformat.Reference
	prefix := staged.FormatName(set.id, "")
	for name, object := range sets.schema.objects {
		if strings.HasPrefix(name, prefix) {
			roots = append(roots, fileformat.Reference{Number: object.Root})
		}
	}
	if err := head.UpdateRoots(fmt.Sprintf("DELETE FROM sqlite_schema WHERE name GLOB '%s*'", prefix)); err != nil {
		return err
	}
	set.stopCapture(head)
	set.isRemoved = true
	delete(sets.sets, set.id)
	sets.loads.cancelLoad(set.id)
	return errors.Join(head.SetJobRecords(head.JobRecords().WithValue(set.getKey(), nil)), m.detachTrees(e, head, roots))
}

// discardSet is removeSet in the background.
func (m *Manager) discardSet(e *epoch, set *stagedSet) {
	m.startCleanup(e, func(j *job) error {
		return j.runSchemaStep(func(head *writer.Head) error { return m.removeSet(e, head, set) })
	})
}

// scheduleExpiry discards set once its deadline has passed and no job owns it. It first checks that after delay.
func (m *Manager) scheduleExpiry(e *epoch, set *stagedSet, delay time.Duration) {
	time.AfterFunc(delay, func() {
		_, _, _ = e.RunStep(func(*writer.Head) error { // It fails only if the epoch has ended.
			switch remaining := time.Until(time.UnixMilli(set.record.Deadline)); {
			case set.isRemoved || set.owner != nil:
			case remaining > 0:
				m.scheduleExpiry(e, set, min(remaining, m.getStagedLease()))
			default:
				set.record.IsResumable = false
				m.discardSet(e, set)
			}
			return nil
		})
	})
}

// resumeStagedSets gives the clients' nodes time to continue their jobs, whatever the clock of the former leader said.
func (m *Manager) resumeStagedSets(e *epoch) {
	for _, set := range e.getStagedSets().inherited {
		if set.isAbandoned {
			m.discardSet(e, set)
		} else {
			m.scheduleExpiry(e, set, m.getStagedLease()/4)
		}
	}
}
