package job

import (
	"cmp"
	"slices"

	"quorate/internal/sql/database"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/writer"
)

// unerasedKey is in the job records while free pages may hold data. Only the epoch that reserved them
// knows which, so a later one checks them all. Release 0.4.0 ignores the key.
const unerasedKey = "cleanup/unerased"

// erasureState is the part of an epoch that concerns unerasedKey. Only steps access it.
type erasureState struct {
	// pendingCount counts the workspaces that are not released yet, and the job that runs eraseFreePages.
	pendingCount int
	// watch is nil unless that job runs. It precedes every reservation of the epoch.
	watch      *writer.PageWatch
	isWatching bool
}

func (s *erasureState) startWatching(head *writer.Head) {
	if s.watch != nil && !s.isWatching {
		head.AddPageWatch(s.watch)
		s.isWatching = true
	}
}

// addPending must precede the reservation of a workspace.
func (s *erasureState) addPending(head *writer.Head) error {
	s.startWatching(head)
	s.pendingCount++
	return head.SetJobRecords(head.JobRecords().WithValue(unerasedKey, []byte{cleanupFormatVersion}))
}

func (s *erasureState) removePending(head *writer.Head) error {
	if s.pendingCount--; s.pendingCount > 0 {
		return nil
	}
	return head.SetJobRecords(head.JobRecords().WithValue(unerasedKey, nil))
}

func (m *Manager) resumeErasure(e *epoch) {
	if _, found := e.JobRecords.FindValue(unerasedKey); found {
		e.erasure = erasureState{pendingCount: 1, watch: new(writer.PageWatch)}
		m.startCleanup(e, eraseFreePages)
	}
}

// eraseFreePages erases the leaves of the freelist that an earlier epoch has left with data.
func eraseFreePages(j *job) error {
	state := &j.epoch.erasure
	err := j.runStep(func(head *writer.Head) error {
		state.startWatching(head)
		return nil
	})
	if err != nil {
		return err
	}
	numbers, err := j.listUnerasedPages()
	if err != nil {
		return err
	}
	err = j.forEachChunk(phaseFreeing, numbers, func(chunk []uint32) error {
		return j.runPacedStep(func(head *writer.Head) error {
			// Whatever takes a free page writes it.
			isTaken := func(number uint32) bool { return number >= head.PageCount() || state.watch.HasWritten(number) }
			return erasePages(head, slices.DeleteFunc(slices.Clone(chunk), isTaken))
		})
	})
	if err != nil {
		return err
	}
	return j.runStep(func(head *writer.Head) error {
		head.RemovePageWatch(state.watch)
		state.watch = nil
		return state.removePending(head)
	})
}

func (j *job) listUnerasedPages() (numbers []uint32, err error) {
	version, err := j.acquireHead()
	if err != nil {
		return nil, err
	}
	defer version.Release()
	file, err := j.manager.database.OpenFile(version)
	if err != nil {
		return nil, err
	}
	free, err := file.CollectFreePages(0)
	var page fileformat.Page
	// CollectFreePages has failed if the trunks form a cycle.
	for number, _ := file.Header.GetFreelist(); number != 0 && err == nil; {
		var trunk fileformat.Trunk
		trunk, err = fileformat.ReadTrunk(file, number)
		free.Clear(uint(number))
		number = trunk.Next
	}
	if err != nil {
		return nil, err
	}
	file, pages := database.OpenDiscardedPages(file)
	for number := range free.EachSet() {
		if err := cmp.Or(j.sleep(0), file.ReadPage(uint32(number), page[:])); err != nil {
			return nil, err
		}
		if page != (fileformat.Page{}) {
			numbers = append(numbers, uint32(number))
		}
	}
	return append(numbers, pages.LostNumbers...), nil
}
