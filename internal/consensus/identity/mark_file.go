package identity

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/raftlog"
	"quorate/internal/platform/codec"
	"quorate/internal/storage/filesystem"
)

// A mark file is named CLUSTER_ID.NUMBER.mark. A process locks the first one of its cluster that is free, and only raises it, so
// processes with one node ID need no lock for each update. No file is ever removed. These constants are persisted and cannot change.
const (
	markSuffix   = ".mark"
	markMagic    = "QRTMRK\r\n"
	markSlotSize = len(markMagic) + 1 + 2*16 + 4*8 + codec.ChecksumSize
)

// markFile alternates between two slots, so that an interrupted or concurrent update leaves its predecessor readable.
type markFile struct {
	file      filesystem.File
	path      string
	clusterID membership.ClusterID
	mark      hostMark
	// updateCount orders the slots, and selects the next one.
	updateCount uint64
	buffer      [markSlotSize]byte
}

// readSlots returns errInvalidChecksum if the file has content and no valid slot.
func (f *markFile) readSlots() error {
	var content [2 * markSlotSize]byte
	length, err := f.file.ReadAt(content[:], 0)
	if length == 0 && errors.Is(err, io.EOF) {
		return nil
	} else if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	result := errInvalidChecksum
	for slot := range 2 {
		reader, err := openEnvelope(content[slot*markSlotSize:][:markSlotSize], markMagic)
		if errors.Is(err, raftlog.ErrUnsupportedVersion) {
			return fmt.Errorf("%s: %w", f.path, err)
		} else if err != nil {
			continue
		}
		mark := hostMark{votedFor: membership.ReadIdentifier(&reader), writer: membership.ReadIdentifier(&reader)}
		mark.voteTerm, mark.last = raft.Term(readFixedUint(&reader)), readFixedPosition(&reader)
		if updateCount := readFixedUint(&reader); updateCount > f.updateCount {
			f.mark, f.updateCount, result = mark, updateCount, nil
		}
	}
	return result
}

func readFixedUint(reader *codec.Reader) uint64 {
	return binary.LittleEndian.Uint64(reader.ReadFixed(8))
}

func readFixedPosition(reader *codec.Reader) raft.Position {
	return raft.Position{Term: raft.Term(readFixedUint(reader)), Index: raft.Index(readFixedUint(reader))}
}

func (f *markFile) writeMark(mark hostMark) error {
	if mark == f.mark {
		return nil
	}
	content := append(append(append(append(f.buffer[:0], markMagic...), formatVersion), mark.votedFor[:]...), mark.writer[:]...)
	for _, value := range [...]uint64{uint64(mark.voteTerm), uint64(mark.last.Term), uint64(mark.last.Index), f.updateCount + 1} {
		content = binary.LittleEndian.AppendUint64(content, value)
	}
	if _, err := f.file.WriteAt(codec.AppendChecksum(content), int64(f.updateCount%2)*int64(markSlotSize)); err != nil {
		return err
	}
	f.mark, f.updateCount = mark, f.updateCount+1
	return nil
}

// lockMarkFile skips a damaged file, which must keep objecting.
func (d tokenDirectory) lockMarkFile(clusterID membership.ClusterID) (*markFile, error) {
	for number := 1; ; number++ {
		locked := &markFile{path: filepath.Join(d.path, fmt.Sprintf("%s.%d%s", clusterID, number, markSuffix)), clusterID: clusterID}
		var err error
		if locked.file, err = lockFile(d.fileSystem, locked.path); err == nil {
			if err = locked.readSlots(); err == nil {
				return locked, nil
			}
			locked.file.Close()
		}
		if !errors.Is(err, filesystem.ErrLocked) && !errors.Is(err, errInvalidChecksum) {
			return nil, fmt.Errorf("open the host mark: %w", err)
		}
	}
}

// readMarks returns the marks of clusterID, and errInvalidChecksum if one is damaged. A disk from before the first commit has the
// zero ID, and is compared with the marks of every cluster.
func (d tokenDirectory) readMarks(clusterID membership.ClusterID) (marks []hostMark, _ error) {
	names, err := d.fileSystem.List(d.path)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if !strings.HasSuffix(name, markSuffix) || clusterID != (membership.ClusterID{}) && !strings.HasPrefix(name, clusterID.String()) {
			continue
		}
		stored := markFile{path: filepath.Join(d.path, name)}
		if stored.file, err = d.fileSystem.Open(stored.path, filesystem.ReadOnly); err != nil {
			return nil, err
		}
		if err := errors.Join(stored.readSlots(), stored.file.Close()); err != nil {
			return nil, err
		}
		marks = append(marks, stored.mark)
	}
	return marks, nil
}

// raiseMarkLocked precedes every message that depends on s.progress.
func (s *Store) raiseMarkLocked() error {
	if s.config.IsStandalone && s.progress.ClusterID == (membership.ClusterID{}) {
		return nil // All standalone databases of a host share the node ID.
	}
	if s.mark == nil || s.mark.clusterID != s.progress.ClusterID {
		locked, err := newTokenDirectory(s.config).lockMarkFile(s.progress.ClusterID)
		if err != nil {
			return err
		}
		if s.mark != nil {
			s.mark.file.Close()
		}
		s.mark = locked
	}
	if s.config.IsStandalone { // After --accept-data-loss, the mark follows the disk that the operator chose.
		return s.mark.writeMark(hostMark{writer: s.Lineage[len(s.Lineage)-1]}.raise(s.progress))
	}
	return s.mark.writeMark(s.mark.mark.raise(s.progress))
}
