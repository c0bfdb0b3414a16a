package identity

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/codec"
	"quorate/internal/platform/mutation"
	"quorate/internal/storage/filesystem"
)

// A token whose incarnation or position the disk lacks belongs to another history of that disk. It
// proves a loss for the incarnations that both histories share. About the disk's later incarnations
// this host knows as little as a new one, so the disk keeps those.

// The lineage file holds the lineage of the token with the same name. These constants are persisted
// and cannot change.
const (
	lineageSuffix = ".lineage"
	lineageMagic  = "QRTLIN\r\n"
)

func appendLineage(buffer []byte, lineage membership.Lineage) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(lineage)))
	for _, incarnation := range lineage {
		buffer = append(buffer, incarnation[:]...)
	}
	return buffer
}

func readLineage(reader *codec.Reader) (lineage membership.Lineage) {
	for range reader.ReadCount() {
		lineage = append(lineage, membership.ReadIdentifier(reader))
	}
	return lineage
}

func (d tokenDirectory) getLineagePath(tokenName string) string {
	return filepath.Join(d.path, tokenName+lineageSuffix)
}

func (d tokenDirectory) writeLineageFile(lineage membership.Lineage) error {
	content := codec.AppendChecksum(appendLineage(append([]byte(lineageMagic), formatVersion), lineage))
	return filesystem.ReplaceFile(d.fileSystem, d.getLineagePath(getTokenName(lineage)), content)
}

func (d tokenDirectory) removeOptionalFile(path string) error {
	if err := d.fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d tokenDirectory) readLineageFile(tokenName string) (membership.Lineage, error) {
	content, err := filesystem.ReadFile(d.fileSystem, d.getLineagePath(tokenName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return decodeLineageFile(content), nil
}

// decodeLineageFile returns nil for a missing or damaged file. Releases before 0.4.0 wrote none.
func decodeLineageFile(content []byte) membership.Lineage {
	reader, err := openEnvelope(content, lineageMagic)
	if err != nil {
		return nil
	}
	if lineage := readLineage(&reader); reader.Finish() == nil {
		return lineage
	}
	return nil
}

// checkEveryToken is checkContinuity, but first drops the incarnations that this host's tokens refute
// from disk.record, unless none would remain. The token of a shortened lineage has another name, so
// the refuting one keeps its evidence.
func (s *Store) checkEveryToken(disk *diskState) (decision, error) {
	for {
		result, err := s.checkContinuity(*disk)
		// A standalone disk is the only copy, so the writes of the other history are lost.
		if err != nil || s.token == nil || s.config.IsStandalone || disk.evaluateDisk() != (decision{}) {
			return result, err
		}
		if result.verdict == ContinuityErased {
			if isReleased, err := s.releaseCoveredToken(disk); err != nil {
				return result, err
			} else if isReleased {
				result = newDecision(ContinuityExtended,
					"the disk is ahead of its copy with incarnation %s, which ran on this host", s.token.state.incarnation)
			}
		}
		result, refutedCount, err := s.countRefutedIncarnations(disk, result)
		if err != nil || refutedCount == 0 || refutedCount == len(disk.record.lineage) {
			if disk.isLineageShortened {
				result.reason += "; the incarnations that it shares with another disk that ran on this host were dropped"
			}
			return result, err
		}
		if mutation.IsEnabled(mutation.KeepSharedIncarnations) {
			return decision{ContinuityExtended, result.reason}, nil
		}
		disk.record.lineage, disk.isLineageShortened = disk.record.lineage[refutedCount:], true
		refuting := s.token
		s.token = nil
		if err := refuting.file.Close(); err != nil {
			return result, err
		}
	}
}

// getOwnToken describes s.token, which has the name of the disk's lineage.
func (s *Store) getOwnToken(disk *diskState) listedToken {
	return listedToken{name: getTokenName(disk.record.lineage), isEmpty: s.token.isEmpty, tokenState: s.token.state}
}

// countRefutedIncarnations returns the length of a prefix of the disk's lineage that a token refutes, or 0.
// It returns ownResult, the decision of s.token, unless the refuting token is another.
func (s *Store) countRefutedIncarnations(disk *diskState, ownResult decision) (decision, int, error) {
	own := s.getOwnToken(disk)
	if ownResult.verdict == ContinuityErased {
		count, err := s.countSharedIncarnations(disk, own)
		return ownResult, count, err
	}
	listed, err := newTokenDirectory(s.config).listTokens()
	if err != nil || mutation.IsEnabled(mutation.IgnoreShortenedLineages) {
		return ownResult, 0, err
	}
	if count := disk.countDroppedIncarnations(listed); count > 0 {
		return ownResult, count, nil
	}
	// A disk that has dropped its first incarnation no longer has the name of its earlier tokens.
	hasRunHere := slices.Contains(disk.record.lineage, own.incarnation)
	for _, other := range listed {
		// The disk's previous start on this host evaluated the tokens of earlier starts.
		if other.name == own.name || (hasRunHere && other.startNumber < own.startNumber) {
			continue
		}
		result := disk.evaluateToken(&tokenFile{state: other.tokenState, isEmpty: other.isEmpty}, false, xxh3.HashString(s.config.BootID))
		if result.verdict != ContinuityErased {
			continue
		}
		if count, err := s.countRefutedByOtherToken(disk, other); count > 0 || err != nil {
			return result, count, err
		}
	}
	return ownResult, 0, nil
}

// countRefutedByOtherToken is countSharedIncarnations for a token with another name than the disk's. It returns 0
// if token shares no incarnation with the disk, as after a wipe, or if the disk contains or covers its state.
func (s *Store) countRefutedByOtherToken(disk *diskState, token listedToken) (int, error) {
	other, err := newTokenDirectory(s.config).readLineageFile(token.name)
	if err != nil {
		return 0, err
	}
	// The lineage file is written before the token, so it may have later incarnations. It may also be missing.
	offset := slices.Index(other, token.incarnation)
	if offset >= 0 {
		other = other[:offset]
	}
	isShared := func(incarnation membership.Incarnation) bool {
		return slices.Contains(disk.record.lineage, incarnation)
	}
	if !isShared(token.incarnation) && !slices.ContainsFunc(other, isShared) {
		return 0, nil
	}
	// The disk's lineage has been shortened, so only the lineage file shows that it was full.
	if offset == MaxLineageLength-1 && !isShared(token.incarnation) && disk.mayHavePruned(token.tokenState) {
		return 0, nil
	}
	if isCovered, err := s.isTokenCovered(disk, token); isCovered || err != nil {
		return 0, err
	}
	return s.countSharedIncarnations(disk, token)
}

// countSharedIncarnations returns the length of the prefix of the disk's lineage that the history of
// token may have had too.
func (s *Store) countSharedIncarnations(disk *diskState, token listedToken) (int, error) {
	lineage := disk.record.lineage
	if token.tokenState == (tokenState{}) || mutation.IsEnabled(mutation.EraseDivergedLineage) {
		return len(lineage), nil
	}
	if offset := slices.Index(lineage, token.incarnation); offset >= 0 {
		return offset + 1, nil
	}
	other, err := newTokenDirectory(s.config).readLineageFile(token.name)
	if err != nil {
		return 0, err
	}
	sharedCount := len(lineage)
	for sharedCount > 1 && !slices.Contains(other, lineage[sharedCount-1]) {
		sharedCount--
	}
	// pruneLineage may have removed the disk's later incarnations from a full lineage.
	mayBePruned := len(other) >= MaxLineageLength && (sharedCount == 1 || disk.isIncarnationUnused())
	if !slices.Contains(other, token.incarnation) || mayBePruned {
		if isCovered, err := s.isTokenCovered(disk, token); isCovered || err != nil {
			return sharedCount, err
		}
		// Every incarnation of the token's history started at or before the token's position.
		return disk.countIncarnationsThrough(token.position.Sequence), nil
	}
	return sharedCount, nil
}

// countDroppedIncarnations returns the number of incarnations that a copy of the disk had dropped when
// it ran on this host, or 0.
func (d diskState) countDroppedIncarnations(listed []listedToken) int {
	for offset := 1; offset < len(d.record.lineage); offset++ {
		name := getTokenName(d.record.lineage[offset:])
		if slices.ContainsFunc(listed, func(token listedToken) bool { return token.name == name }) {
			return offset
		}
	}
	return 0
}
