package job

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"time"

	"github.com/klauspost/compress/s2"

	"quorate/internal/query"
	"quorate/internal/sql/writer"
)

// restoreIdleTimeout is the time without a step after which the next write frees a restore's pages.
const restoreIdleTimeout = 10 * time.Minute

// Refusals of a RestoreStep.
var (
	ErrRestoreSuperseded = query.NewError(query.ClassConflict, "the restore was superseded by another restore or timed out")
	ErrDatabaseNotEmpty  = query.NewError(query.ClassInvalid,
		"the database is not empty: pass --overwrite, or overwrite over HTTP, to replace it")
)

// RestoreAction is the kind of a RestoreStep.
type RestoreAction string

// The actions, in their order. Only RestoreFinish changes what clients see.
const (
	RestoreBegin  RestoreAction = "begin"
	RestorePages  RestoreAction = "pages"
	RestoreFinish RestoreAction = "finish"
	RestoreAbort  RestoreAction = "abort"
)

// RestoreStep is one write of a restore, which loads a database into the staging space.
type RestoreStep struct {
	Action    RestoreAction
	RestoreID uint64
	Overwrite bool
	// Ticket is a result of IssueRestoreTicket, or 0 below cluster version 4.
	Ticket uint64
	// MaxKeyTime is the argument of writer.Restore.SetMaxKeyTime.
	MaxKeyTime uint64
	// Offset is the size in bytes of the pages that the earlier steps carried.
	Offset int64
	Pages  RestorePageBytes `json:"CompressedPages"`
}

// RestorePageBytes holds whole pages. Between nodes, they travel as an S2 block in base64.
type RestorePageBytes []byte

// MarshalText implements encoding.TextMarshaler.
func (p RestorePageBytes) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, s2.Encode(nil, p)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *RestorePageBytes) UnmarshalText(text []byte) error {
	compressed, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	if length, _ := s2.DecodedLen(compressed); length > restoreChunkBytes {
		return fmt.Errorf("restore step has %d bytes, the limit is %d", length, restoreChunkBytes)
	}
	*p, err = s2.Decode(nil, compressed)
	return err
}

// IssueRestoreTicket orders a restore among the others before its input has arrived. It disturbs none of them.
func (m *Manager) IssueRestoreTicket() (ticket uint64, _ error) {
	e, err := m.getEpoch()
	if err != nil {
		return 0, err
	}
	_, runError, commitError := e.RunStep(func(head *writer.Head) (err error) {
		ticket, err = head.IssueRestoreTicket()
		return err
	})
	return ticket, cmp.Or(commitError, runError)
}

// RunRestoreStep returns once step has committed. A repeated step succeeds without a change.
func (m *Manager) RunRestoreStep(step RestoreStep) error { return m.runRestoreStep(step, func() {}) }

// runRestoreStep calls onApplied on the writer, unless step fails there.
func (m *Manager) runRestoreStep(step RestoreStep, onApplied func()) error {
	e, err := m.getEpoch()
	if err != nil {
		return err
	}
	_, runError, commitError := e.RunStep(func(head *writer.Head) error {
		err := m.applyRestoreStep(e, head, step)
		if err == nil {
			onApplied()
		}
		return err
	})
	return cmp.Or(commitError, runError)
}

func (m *Manager) applyRestoreStep(e *epoch, head *writer.Head, step RestoreStep) error {
	pages := step.Pages
	if head.IsRestoreFinished(step.RestoreID) {
		return nil
	}
	if _, id := head.FindRestore(); step.Action == RestoreBegin && id != step.RestoreID {
		if head.IsRestoreSuperseded(step.Ticket) {
			return ErrRestoreSuperseded
		}
		if err := checkOverwrite(head, step); err != nil {
			return err
		}
		if err := head.BeginRestore(step.RestoreID, step.Ticket); err != nil {
			return err
		}
	}
	restore, id := head.FindRestore()
	switch {
	case id == 0 || id != step.RestoreID:
		return ErrRestoreSuperseded
	case step.Action == RestoreAbort:
		err := restore.Abort()
		if err == nil && restore.GetSizeBytes() > 0 {
			staging := head.ClaimStaging()
			m.startCleanup(e, func(j *job) error { return j.drainStaging(staging) })
		}
		return err
	case step.Action != RestoreFinish && step.Offset < restore.GetSizeBytes() && step.Offset+int64(len(pages)) <= restore.GetSizeBytes():
		return nil
	case step.Offset != restore.GetSizeBytes():
		return query.NewError(query.ClassInvalid, "restore step has offset %d, expected %d", step.Offset, restore.GetSizeBytes())
	case step.Action == RestoreFinish:
		if err := checkOverwrite(head, step); err != nil {
			return err
		}
		restore.SetMaxKeyTime(step.MaxKeyTime)
		next, err := restore.Finish()
		if err == nil {
			m.startEpoch(next)
		}
		return err
	}
	if refusal := e.Options.GrowthBudget.AdmitGrowth(int64(len(pages))); refusal != nil {
		return refusal
	}
	return restore.AppendPages(pages, time.Now().Add(restoreIdleTimeout))
}

// checkOverwrite refuses to replace a schema unless step.Overwrite is set.
func checkOverwrite(head *writer.Head, step RestoreStep) error {
	if step.Overwrite {
		return nil
	}
	objectCount, err := head.CountObjects()
	if objectCount > 0 {
		return ErrDatabaseNotEmpty
	}
	return err
}
