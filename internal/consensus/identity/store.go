// Package identity decides at start whether a process may keep its incarnation, and keeps the evidence
// for the next start: the lineage on disk, and a continuity token and a host mark in tmpfs. Its Store wraps the
// Raft log, so that both follow every fdatasync. docs/internals/log-format.md describes the files.
package identity

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/raftlog"
	"quorate/internal/platform/vmgeneration"
	"quorate/internal/storage/filesystem"
)

var (
	// ErrWrongDisk means that the data directory belongs to another node, cluster or kind of deployment.
	ErrWrongDisk = errors.New("data directory does not match the configuration")
	// ErrDataLoss means that a standalone node's disk lost state, which no peer can repair.
	ErrDataLoss = errors.New("standalone database may have lost acknowledged writes")
	// ErrLineageErased is returned by Persist after EraseLineage.
	ErrLineageErased = errors.New("lineage was erased")
)

// Config describes the process that opens a Store.
type Config struct {
	Disk, Runtime filesystem.FileSystem
	// Several nodes may share a RuntimeDirectory.
	DataDirectory, RuntimeDirectory string
	NodeID                          membership.NodeID
	ClusterName                     string
	IsStandalone                    bool
	// AcceptDataLoss lets a standalone node continue from its readable state instead of ErrDataLoss.
	AcceptDataLoss bool
	// BootID names the running kernel instance. A token with another one proves nothing.
	BootID string
	Random io.Reader
	// SegmentSize defaults to raftlog.DefaultSegmentSize.
	SegmentSize int64
}

// ReadBootID returns the value of Config.BootID for this host. A detected restore of its memory counts as a reboot.
func ReadBootID() (string, error) {
	content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return vmgeneration.GetInitial().QualifyBootID(strings.TrimSpace(string(content))), err
}

// Store is the durable Raft state of one process. One goroutine at a time may call Persist and Close.
// Any goroutine may call the other methods. The exported fields do not change after Open.
type Store struct {
	// Lineage is that of the disk. See ProcessLineage.
	Lineage    membership.Lineage
	Continuity ContinuityResult
	// Reason explains ContinuityResult to an operator.
	Reason   string
	Restored raft.Restored
	// HasToken is false if RuntimeDirectory is not on tmpfs. Every restart then counts as a reboot.
	HasToken bool
	// PreviousClusterID is the cluster of this name that last used RuntimeDirectory, or zero.
	PreviousClusterID membership.ClusterID

	config                Config
	lock                  filesystem.File
	log                   *raftlog.Log
	positionFile          *tokenFile            // nil unless the node is standalone.
	highestEntry          raft.Position         // The last entry before the deepest truncation, or zero.
	pendingShutdownRecord *storedShutdownRecord // nil unless ContinuityResult is ContinuityEscrowed.
	counters              counterFile

	mutex    sync.Mutex // Guards the fields below.
	token    *tokenFile // nil unless HasToken.
	mark     *markFile  // nil until the first write to it.
	isErased bool
	progress raftlog.Progress // Of the last durable group.
}

// ProcessLineage returns the lineage under which the process appears to its peers. Until a shutdown record is
// redeemed, it holds only the nonce of the redemption, which matches no row of any view.
func (s *Store) ProcessLineage() membership.Lineage {
	if s.pendingShutdownRecord != nil {
		return membership.Lineage{s.pendingShutdownRecord.nonce}
	}
	return s.Lineage
}

// Persist makes writes durable as one atomic group, and then updates the mark and the token. Messages that depend on
// them may be sent only after it succeeds. After an error the process must stop using the store.
func (s *Store) Persist(writes []raft.Write) error {
	if s.isEscrowed() {
		return ErrEscrowed
	}
	previous := s.log.Progress()
	if err := s.log.Persist(writes); err != nil {
		return err
	}
	s.recordHighestEntry(previous.Last)
	if err := s.updatePositionFile(); err != nil {
		return fmt.Errorf("record the log's position: %w", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isErased {
		return ErrLineageErased
	}
	if s.progress = s.log.Progress(); s.progress.ClusterID != previous.ClusterID {
		if err := s.writeMarkerLocked(); err != nil {
			return err
		}
	}
	if s.token == nil {
		return nil
	}
	if err := s.raiseMarkLocked(); err != nil {
		return err
	}
	s.token.state.position = s.log.Position()
	return s.token.writeSlot()
}

// ReadEntries implements raft.LogReader. If raftlog.ErrCorrupt stops the core, the caller must call EraseLineage.
func (s *Store) ReadEntries(first, last raft.Index, maxBytes int) ([]raft.Entry, error) {
	return s.log.ReadEntries(first, last, maxBytes)
}

// ScrubSegment is raftlog.Log.ScrubSegment.
func (s *Store) ScrubSegment(previousNumber uint64) (number uint64, _ error) {
	return s.log.ScrubSegment(previousNumber)
}

// RetainedBytes is raftlog.Log.RetainedBytes.
func (s *Store) RetainedBytes() int64 { return s.log.RetainedBytes() }

// SetSpaceWaiter sets raftlog.Log.WaitForSpace. It must not be called during Persist.
func (s *Store) SetSpaceWaiter(waitForSpace func() bool) { s.log.WaitForSpace = waitForSpace }

// SetSpaceLow is raftlog.Log.SetSpaceLow.
func (s *Store) SetSpaceLow(isLow bool) { s.log.SetSpaceLow(isLow) }

// FindCompactionIndex is raftlog.Log.FindCompactionIndex.
func (s *Store) FindCompactionIndex(retainBytes int64) raft.Index {
	return s.log.FindCompactionIndex(retainBytes)
}

// Maintain is raftlog.Log.Maintain.
func (s *Store) Maintain() (hasMoreWork bool, err error) {
	if err := s.verifyLockInPlace(); err != nil {
		return false, err
	}
	return s.log.Maintain()
}

// verifyLockInPlace keeps this process from changing a directory that now belongs to its successor.
func (s *Store) verifyLockInPlace() error {
	isInPlace, err := s.lock.IsAt(filepath.Join(s.config.DataDirectory, lockName))
	if err == nil && !isInPlace {
		return fmt.Errorf("%w: data directory %s", raftlog.ErrReplaced, s.config.DataDirectory)
	}
	return err
}

// EraseLineage durably records that this disk lacks state that it acknowledged. The next Open verifies
// the whole log and returns ContinuityErased with reason.
func (s *Store) EraseLineage(reason string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isErased = true
	if s.token != nil {
		// No copy of this disk may continue the incarnation either.
		s.token.state.incarnation = membership.Incarnation{}
		if err := s.token.writeBothSlots(); err != nil {
			return err
		}
	}
	if err := s.verifyLockInPlace(); err != nil {
		return err
	}
	return s.writeRecord(record{logID: s.log.ID(), erasureReason: reason})
}

// Close releases the files and locks. The token stays, so that the next process can continue.
func (s *Store) Close() error {
	var err error
	if s.log != nil {
		err = s.log.Close()
	}
	if s.token != nil {
		err = errors.Join(err, s.token.file.Close())
	}
	if s.mark != nil {
		err = errors.Join(err, s.mark.file.Close())
	}
	if s.positionFile != nil {
		err = errors.Join(err, s.positionFile.file.Close())
	}
	return errors.Join(err, s.counters.close(), s.lock.Close())
}
