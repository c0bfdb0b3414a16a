package replicator

import (
	"testing"
	"testing/synctest"

	"quorate/internal/consensus/raft"
)

// uniformLog returns one entry for each read. Every entry has the term of the last write.
type uniformLog struct {
	term      raft.Term
	readCount int
}

func (l *uniformLog) Persist(writes []raft.Write) error {
	l.term = writes[0].Entries[0].Term
	return nil
}

func (l *uniformLog) ReadEntries(first, _ raft.Index, _ int) ([]raft.Entry, error) {
	l.readCount++
	return []raft.Entry{{Index: first, Term: l.term}}, nil
}

func TestPrefetchIsUsedUnlessAWriteReplacedItsEntries(t *testing.T) {
	for name, test := range map[string]struct {
		write             raft.Write
		expectedTerm      raft.Term
		expectedReadCount int
	}{
		"append":    {raft.Write{Entries: []raft.Entry{{Index: 3, Term: 2}}}, 1, 2},
		"overwrite": {raft.Write{Entries: []raft.Entry{{Index: 2, Term: 2}}}, 2, 3},
		"reset":     {raft.Write{Reset: &raft.Base{}, Entries: []raft.Entry{{Index: 3, Term: 2}}}, 2, 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			disk := &uniformLog{term: 1}
			log := NewReadAheadLog(disk)
			if _, err := log.ReadEntries(1, 2, 1); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
			if err := log.Persist([]raft.Write{test.write}); err != nil {
				t.Fatal(err)
			}
			entries, err := log.ReadEntries(2, 2, 1)
			if err != nil || entries[0].Term != test.expectedTerm || disk.readCount != test.expectedReadCount {
				t.Errorf("%s: got %v, error %v, %d disk reads; expected term %d and %d reads",
					name, entries, err, disk.readCount, test.expectedTerm, test.expectedReadCount)
			}
		})
	}
}

// blockedLog answers no read until isReleased is closed.
type blockedLog struct {
	Disk
	isReleased chan struct{}
}

func (l blockedLog) ReadEntries(first, _ raft.Index, _ int) ([]raft.Entry, error) {
	<-l.isReleased
	return []raft.Entry{{Index: first}}, nil
}

func TestManyReadersBecomeReadyWithoutWaitingForTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := blockedLog{isReleased: make(chan struct{})}
		log := NewReadAheadLog(disk)
		checkReadiness := func(expected bool) {
			for first := raft.Index(1); first <= 20; first++ {
				if actual := log.PrefetchEntries(first, 20, 1); actual != expected {
					t.Errorf("readiness of index %d = %v, expected %v", first, actual, expected)
				}
			}
			synctest.Wait()
		}
		checkReadiness(false)
		checkReadiness(false)
		close(disk.isReleased)
		synctest.Wait()
		checkReadiness(true)
	})
}
