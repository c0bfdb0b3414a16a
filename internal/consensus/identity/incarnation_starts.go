package identity

import (
	"errors"
	"io/fs"
	"path/filepath"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/codec"
	"quorate/internal/storage/filesystem"
)

// The starts file holds the log's sequence number at the start of each earlier incarnation of the disk.
// It is separate from the identity file, which release 0.4.0 must still read. These constants are
// persisted and cannot change.
const (
	startsName  = "incarnation-starts"
	startsMagic = "QRTSTA\r\n"
)

// startSequences lacks the incarnations that ended before release 0.5.0, and those of a damaged file.
type startSequences map[membership.Incarnation]uint64

// readStartSequences returns the content of the starts file, and the start of current's last incarnation.
func readStartSequences(config Config, current record) (startSequences, error) {
	content, err := filesystem.ReadFile(config.Disk, filepath.Join(config.DataDirectory, startsName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	starts := startSequences{}
	if reader, err := openEnvelope(content, startsMagic); err == nil {
		for _, incarnation := range readLineage(&reader) {
			starts[incarnation] = reader.ReadUint()
		}
	}
	if count := len(current.lineage); count > 0 {
		starts[current.lineage[count-1]] = current.logSequence
	}
	return starts, nil
}

// writeStartSequences stores the known starts of s.Lineage. That of the first incarnation ends no other.
func (s *Store) writeStartSequences(starts startSequences) error {
	var known membership.Lineage
	var sequences []byte
	for _, incarnation := range s.Lineage[1:] {
		if sequence, isKnown := starts[incarnation]; isKnown {
			known, sequences = append(known, incarnation), codec.AppendUint(sequences, sequence)
		}
	}
	if len(known) == 0 {
		return nil
	}
	content := append(appendLineage(append([]byte(startsMagic), formatVersion), known), sequences...)
	return filesystem.ReplaceFile(s.config.Disk, filepath.Join(s.config.DataDirectory, startsName), codec.AppendChecksum(content))
}

// findEndSequence returns an upper bound of the last group that the incarnation at offset in the lineage
// wrote to this disk.
func (d diskState) findEndSequence(offset int) uint64 {
	for _, later := range d.record.lineage[offset+1:] {
		if sequence, isKnown := d.starts[later]; isKnown {
			return sequence
		}
	}
	return d.log.Position.Sequence
}

// countIncarnationsThrough returns the length of the prefix of the lineage that may have started at or
// before the group sequence.
func (d diskState) countIncarnationsThrough(sequence uint64) int {
	for offset, incarnation := range d.record.lineage {
		if offset > 0 && d.starts[incarnation] > sequence {
			return offset
		}
	}
	return len(d.record.lineage)
}
