package identity

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/raftlog"
	"quorate/internal/platform/codec"
	"quorate/internal/platform/mutation"
	"quorate/internal/storage/filesystem"
)

// Releases up to 0.5.0 left no host mark. Until the host reboots, their tokens stand in for it: a disk that shares an
// incarnation with one must show that it has that token's state, or a newer log. This file only reads their formats.

const (
	lineageSuffix                 = ".lineage"
	progressSuffix, progressMagic = ".progress", "QRTPRG\r\n"
	progressSize                  = len(progressMagic) + 1 + 2*16 + 4*8 + codec.ChecksumSize
	startsName, startsMagic       = "incarnation-starts", "QRTSTA\r\n"
	evictedName                   = "evicted"
	// firstMarkedStartNumber is the lowest tokenState.startNumber of a release that writes marks.
	firstMarkedStartNumber = 1 << 32
)

func readOptionalFile(fileSystem filesystem.FileSystem, path string) ([]byte, error) {
	content, err := filesystem.ReadFile(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content, err
}

// findEarlierObjection returns why a token of an earlier release refutes disk, or "".
func (s *Store) findEarlierObjection(disk *diskState, bootHash uint64) (string, error) {
	tokens, ownName := newTokenDirectory(s.config), getTokenName(disk.record.lineage)
	listed, err := tokens.listTokens()
	if err != nil || mutation.IsEnabled(mutation.IgnoreEarlierTokens) {
		return "", err
	}
	for _, token := range listed {
		if !token.isEarlier || token.bootHash != bootHash {
			continue
		}
		lineageFile, lineageError := readOptionalFile(tokens.fileSystem, filepath.Join(tokens.path, token.name+lineageSuffix))
		progressFile, progressError := readOptionalFile(tokens.fileSystem, filepath.Join(tokens.path, token.name+progressSuffix))
		startsFile, startsError := readOptionalFile(s.config.Disk, filepath.Join(s.config.DataDirectory, startsName))
		if err := errors.Join(lineageError, progressError, startsError); err != nil {
			return "", err
		}
		isRelated := slices.ContainsFunc(disk.record.lineage, func(incarnation membership.Incarnation) bool {
			return incarnation == token.incarnation || incarnation.String()+tokenSuffix == token.name || bytes.Contains(lineageFile, incarnation[:])
		})
		isAhead := !s.config.IsStandalone && isAheadOfProgressFile(disk.log.Progress(), progressFile, token.tokenState)
		if isRelated && !isAhead && !disk.containsEarlierToken(token.tokenState, startsFile) {
			return fmt.Sprintf("the disk was rolled back: it lacks group %d of incarnation %s, which an earlier release ran on this host",
				token.position.Sequence, token.incarnation), nil
		}
	}
	evictedNames, err := readOptionalFile(tokens.fileSystem, filepath.Join(tokens.path, evictedName))
	if s.token.isEmpty && bytes.Contains(evictedNames, []byte(ownName)) {
		return "an earlier release has evicted the continuity token of this disk", err
	}
	return "", err
}

// containsEarlierToken reports whether the log has the position of token. The chain of hashes reaches only through the newest
// segment. Before that, the token's incarnation must have lasted on this disk until that position.
func (d *diskState) containsEarlierToken(token tokenState, startsFile []byte) bool {
	if hash, isFound := d.log.FindHash(token.position.Sequence); isFound {
		return hash == token.position.Hash && token.incarnation != membership.Incarnation{}
	}
	lineage := d.record.lineage
	offset := slices.Index(lineage, token.incarnation)
	endSequence := d.log.Position.Sequence
	if offset < len(lineage)-1 {
		endSequence = d.record.logSequence
	}
	if reader, err := openEnvelope(startsFile, startsMagic); err == nil {
		for _, incarnation := range readLineage(&reader) {
			if startSequence := reader.ReadUint(); slices.Index(lineage, incarnation) > offset {
				endSequence = min(endSequence, startSequence)
			}
		}
	}
	return offset >= 0 && token.position.Sequence <= endSequence
}

// isAheadOfProgressFile reports whether content describes token, and disk has a last entry that is newer and of at least its term.
func isAheadOfProgressFile(disk raftlog.Progress, content []byte, token tokenState) bool {
	reader, err := openEnvelope(content, progressMagic)
	if err != nil || len(content) != progressSize {
		return false
	}
	incarnation, clusterID := membership.ReadIdentifier(&reader), membership.ReadIdentifier(&reader)
	sequence, term, last := readFixedUint(&reader), raft.Term(readFixedUint(&reader)), readFixedPosition(&reader)
	return incarnation == token.incarnation && sequence >= token.position.Sequence &&
		(clusterID == disk.ClusterID || clusterID == membership.ClusterID{}) && disk.Last.Term >= term && disk.Last.IsNewerThan(last)
}

// removeEarlierFiles follows the first write of the named token by this release.
func (d tokenDirectory) removeEarlierFiles(tokenName string) error {
	for _, suffix := range []string{progressSuffix, lineageSuffix} {
		if err := d.fileSystem.Remove(filepath.Join(d.path, tokenName+suffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
