package identity

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/platform/codec"
	"quorate/internal/storage/filesystem"
)

// The counter file lies beside the token, whose lock covers it. These constants are persisted and cannot change.
const counterSuffix, counterMagic = ".counters", "QRTCNT\r\n"

// counterFile is used only by the goroutine of the consensus core, so that a sync of the log never delays it.
type counterFile struct {
	file   filesystem.File // nil until the first write.
	buffer []byte
}

func (s *Store) getCounterPath() string {
	return filepath.Join(newTokenDirectory(s.config).path, getTokenName(s.Lineage)+counterSuffix)
}

// LoadCounters implements raft.CounterStore. An unreadable file counts as absent: new counters only detect less.
func (s *Store) LoadCounters() (pairs []raft.CounterPair) {
	content, _ := filesystem.ReadFile(s.config.Runtime, s.getCounterPath())
	reader, err := openEnvelope(content, counterMagic)
	lineage := s.ProcessLineage()
	if err != nil || membership.ReadIdentifier(&reader) != lineage[len(lineage)-1] || reader.ReadUint() != xxh3.HashString(s.config.BootID) {
		return nil
	}
	for range reader.ReadCount() {
		pairs = append(pairs, raft.CounterPair{
			Member:   membership.ReadIdentifier(&reader),
			Own:      raft.PairCounter{ID: reader.ReadUint(), Value: reader.ReadUint()},
			Received: raft.PairCounter{ID: reader.ReadUint(), Value: reader.ReadUint()},
		})
	}
	return pairs
}

// StoreCounters implements raft.CounterStore. Without a token it does nothing, because no later process has this incarnation.
func (s *Store) StoreCounters(pairs []raft.CounterPair) (err error) {
	if !s.HasToken {
		return nil
	}
	counters, lineage := &s.counters, s.ProcessLineage()
	if counters.file == nil {
		if counters.file, err = s.config.Runtime.Open(s.getCounterPath(), filesystem.OpenOrCreate); err != nil {
			return err
		}
	}
	content := append(append(append(counters.buffer[:0], counterMagic...), formatVersion), lineage[len(lineage)-1][:]...)
	content = codec.AppendUint(codec.AppendUint(content, xxh3.HashString(s.config.BootID)), uint64(len(pairs)))
	for _, pair := range pairs {
		content = append(content, pair.Member[:]...)
		for _, value := range [...]uint64{pair.Own.ID, pair.Own.Value, pair.Received.ID, pair.Received.Value} {
			content = codec.AppendUint(content, value)
		}
	}
	previousLength := len(counters.buffer)
	counters.buffer = codec.AppendChecksum(content)
	if _, err = counters.file.WriteAt(counters.buffer, 0); err == nil && len(counters.buffer) != previousLength {
		err = counters.file.Truncate(int64(len(counters.buffer)))
	}
	if err != nil {
		counters.buffer = nil
	}
	return err
}

func (f *counterFile) close() error {
	if f.file == nil {
		return nil
	}
	return f.file.Close()
}

// removeToken removes the token at path and its counters.
func (d tokenDirectory) removeToken(path string) error {
	if err := d.fileSystem.Remove(path + counterSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return d.fileSystem.Remove(path)
}
