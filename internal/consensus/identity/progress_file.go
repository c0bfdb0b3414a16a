package identity

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/raftlog"
	"quorate/internal/platform/codec"
	"quorate/internal/storage/filesystem"
)

// The token of another history proves no loss if the disk's log covers the progress of that history.

// The progress file holds the raftlog.Progress of the token with the same name. These constants are persisted
// and cannot change.
const (
	progressSuffix = ".progress"
	progressMagic  = "QRTPRG\r\n"
	progressSize   = len(progressMagic) + 1 + 2*16 + 4*8 + codec.ChecksumSize
)

type progressFile struct {
	file   filesystem.File
	buffer [progressSize]byte
}

func (d tokenDirectory) getProgressPath(tokenName string) string {
	return filepath.Join(d.path, tokenName+progressSuffix)
}

// openProgressFile does nothing for a lineage's first incarnation, which every history with that token name shares.
func (s *Store) openProgressFile() error {
	if len(s.Lineage) == 1 {
		return nil
	}
	file, err := s.config.Runtime.Open(newTokenDirectory(s.config).getProgressPath(getTokenName(s.Lineage)), filesystem.OpenOrCreate)
	if err != nil {
		return err
	}
	s.progressFile = &progressFile{file: file}
	return s.updateProgressFile()
}

func (s *Store) updateProgressFile() error {
	if s.progressFile == nil {
		return nil
	}
	progress := s.log.Progress()
	content := append(append(s.progressFile.buffer[:0], progressMagic...), formatVersion)
	content = append(append(content, s.Lineage[len(s.Lineage)-1][:]...), progress.ClusterID[:]...)
	for _, value := range [...]uint64{s.log.Position().Sequence, uint64(progress.Term), uint64(progress.Last.Term), uint64(progress.Last.Index)} {
		content = binary.LittleEndian.AppendUint64(content, value)
	}
	_, err := s.progressFile.file.WriteAt(codec.AppendChecksum(content), 0)
	return err
}

// decodeProgressFile returns false if content is damaged or older than token, which release 0.4.0 updates alone.
func decodeProgressFile(content []byte, token tokenState) (progress raftlog.Progress, isCurrent bool) {
	reader, err := openEnvelope(content, progressMagic)
	if err != nil || len(content) != progressSize {
		return progress, false
	}
	readValue := func() uint64 { return binary.LittleEndian.Uint64(reader.ReadFixed(8)) }
	incarnation := membership.ReadIdentifier(&reader)
	progress.ClusterID = membership.ReadIdentifier(&reader)
	sequence := readValue()
	progress.Term, progress.Last.Term, progress.Last.Index = raft.Term(readValue()), raft.Term(readValue()), raft.Index(readValue())
	return progress, incarnation == token.incarnation && sequence >= token.position.Sequence
}

// isTokenCovered reports whether token belongs to another history, whose progress the disk covers.
func (s *Store) isTokenCovered(disk *diskState, token listedToken) (bool, error) {
	tokens := newTokenDirectory(s.config)
	if slices.Contains(disk.record.lineage, token.incarnation) {
		return false, nil
	}
	content, err := filesystem.ReadFile(tokens.fileSystem, tokens.getProgressPath(token.name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	progress, isCurrent := decodeProgressFile(content, token.tokenState)
	return isCurrent && disk.log.Progress().Covers(progress), nil
}

// releaseCoveredToken preserves s.token if the disk covers it, and reports whether the disk may then overwrite it.
func (s *Store) releaseCoveredToken(disk *diskState) (bool, error) {
	if isCovered, err := s.isTokenCovered(disk, s.getOwnToken(disk)); !isCovered {
		return false, err
	}
	return newTokenDirectory(s.config).preserveToken(s.token.state, disk.record.lineage)
}

// preserveToken copies the token of lineage, which has state, to the name that an image of its history uses after it
// has dropped the incarnations that it shares with lineage. It reports whether that copy exists.
func (d tokenDirectory) preserveToken(state tokenState, lineage membership.Lineage) (bool, error) {
	name := getTokenName(lineage)
	listed, err := d.listTokens()
	if err != nil {
		return false, err
	}
	// An interrupted start may have made the copy and replaced the lineage file.
	if slices.ContainsFunc(listed, func(token listedToken) bool { return token.name != name && token.tokenState == state }) {
		return true, nil
	}
	other, err := d.readLineageFile(name)
	if err != nil || len(other) >= MaxLineageLength || !slices.Contains(other, state.incarnation) {
		return false, err
	}
	other = slices.DeleteFunc(other, func(incarnation membership.Incarnation) bool { return slices.Contains(lineage, incarnation) })
	if slices.ContainsFunc(listed, func(token listedToken) bool { return token.name == getTokenName(other) }) {
		return false, nil
	}
	content, err := filesystem.ReadFile(d.fileSystem, filepath.Join(d.path, name))
	if err != nil {
		return false, err
	}
	if err := d.writeLineageFile(other); err != nil {
		return false, err
	}
	err = filesystem.ReplaceFile(d.fileSystem, filepath.Join(d.path, getTokenName(other)), content)
	return err == nil, err
}
