package identity

import (
	"errors"

	"quorate/internal/consensus/raft"
	"quorate/internal/platform/mutation"
)

// EraseLineageAfter is EraseLineage for cause, which has stopped the core. After raft.ErrRolledBack it first discards the entries that
// are not known to be committed. A leader that was restored with its memory may have appended them, under the terms and indexes of
// other entries that it had replicated before, and no later leader could tell them apart. No call of Persist may be in progress.
func (s *Store) EraseLineageAfter(cause error) error {
	if errors.Is(cause, raft.ErrRolledBack) && !mutation.IsEnabled(mutation.KeepEntriesAfterRestoration) {
		if err := s.discardUncommittedEntries(); err != nil {
			return err // The next process continues the incarnation, and so meets the same evidence.
		}
	}
	return s.EraseLineage(cause.Error())
}

func (s *Store) discardUncommittedEntries() (err error) {
	log := s.log.Restored()
	write := raft.Write{Commit: log.Commit}
	switch log.Commit {
	case log.LastIndex:
		return nil
	case log.Base.Index:
		write.Reset = &log.Base
	default:
		if write.Entries, err = s.ReadEntries(log.Commit, log.Commit, 0); err != nil {
			return err
		}
	}
	return s.Persist([]raft.Write{write})
}
