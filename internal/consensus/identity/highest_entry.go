package identity

import (
	"errors"
	"io/fs"
	"path/filepath"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/platform/codec"
	"quorate/internal/platform/mutation"
	"quorate/internal/storage/filesystem"
)

// A leader can replace a follower's uncommitted entries by older ones. The log is then behind the marks that it has left on its
// hosts, although it has lost no committed entry. The disk therefore stores the position from which it came down.

// These constants are persisted and cannot change.
const (
	highestEntryName  = "highest-entry"
	highestEntryMagic = "QRTTOP\r\n"
)

// readHighestEntry returns the zero position unless the file belongs to the lineage and the log of disk.
func readHighestEntry(config Config, disk *diskState) (raft.Position, error) {
	content, err := filesystem.ReadFile(config.Disk, filepath.Join(config.DataDirectory, highestEntryName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return raft.Position{}, err
	}
	reader, err := openEnvelope(content, highestEntryMagic)
	if err != nil || membership.ReadIdentifier(&reader) != disk.record.lineage[0] || reader.ReadUint() > disk.log.Position.Sequence ||
		mutation.IsEnabled(mutation.ForgetHighestEntry) {
		return raft.Position{}, nil
	}
	return raft.Position{Term: raft.Term(reader.ReadUint()), Index: raft.Index(reader.ReadUint())}, nil
}

// recordHighestEntry follows the group that changed the log's last entry from previous.
func (s *Store) recordHighestEntry(previous raft.Position) {
	if !previous.IsNewerThan(s.log.Progress().Last) || !previous.IsNewerThan(s.highestEntry) {
		return
	}
	s.highestEntry = previous
	content := append(append([]byte(highestEntryMagic), formatVersion), s.Lineage[0][:]...)
	for _, value := range [...]uint64{s.log.Position().Sequence, uint64(previous.Term), uint64(previous.Index)} {
		content = codec.AppendUint(content, value)
	}
	// Without the file, a return to a former host can only cost the lineage.
	_ = filesystem.ReplaceFile(s.config.Disk, filepath.Join(s.config.DataDirectory, highestEntryName), codec.AppendChecksum(content))
}
