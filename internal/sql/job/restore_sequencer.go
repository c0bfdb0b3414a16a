package job

import (
	"sync"
	"time"

	"quorate/internal/platform/scheduler"
)

// restoreOrderTimeout bounds the wait of a step for its predecessor, which another leader may have run.
const restoreOrderTimeout = time.Second

// RestoreSequencer runs concurrent steps of a restore in the order of their offsets. It only saves repetitions, since
// the replicated state refuses a step that is early. The zero value is ready for concurrent use.
type RestoreSequencer struct {
	mutex sync.Mutex
	// The last step that ran belonged to restoreID, and ended at endOffset.
	restoreID uint64
	endOffset int64
	advanced  chan struct{} // It is closed when they change.
}

// RunStep is Manager.RunRestoreStep.
func (s *RestoreSequencer) RunStep(m *Manager, step RestoreStep) error {
	if step.Action == RestorePages {
		s.waitForPredecessor(step)
	}
	return m.runRestoreStep(step, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.restoreID != step.RestoreID {
			s.restoreID, s.endOffset = step.RestoreID, 0
		}
		if s.endOffset = max(s.endOffset, step.Offset+int64(len(step.Pages))); s.advanced != nil {
			close(s.advanced)
		}
		s.advanced = make(chan struct{})
	})
}

func (s *RestoreSequencer) waitForPredecessor(step RestoreStep) {
	for timeout := time.After(restoreOrderTimeout); ; {
		s.mutex.Lock()
		isEarly, advanced := s.restoreID == step.RestoreID && s.endOffset < step.Offset, s.advanced
		s.mutex.Unlock()
		if !isEarly || advanced == nil {
			return
		}
		scheduler.ReleaseWorker()
		select {
		case <-advanced:
		case <-timeout:
			return
		}
	}
}
