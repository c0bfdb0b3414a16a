package raftlog

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"quorate/internal/consensus/raft"
	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem"
	"quorate/internal/storage/filesystem/memoryfs"
)

// fixture is a closed log with three segments of entries and two spares.
type fixture struct {
	disk  *memoryfs.FileSystem
	log   *Log
	state model
}

func newFixture(t testing.TB) fixture {
	created := fixture{disk: memoryfs.New()}
	created.log = openIntactLog(t, newTestConfig(created.disk))
	created.state = appendGroups(t, created.log, model{}, 25)
	finishMaintenance(t, created.log)
	require.NoError(t, created.log.Close())
	return created
}

// verifyRepair opens a damaged copy, and checks that it keeps a prefix of the entries and then works.
func (f fixture) verifyRepair(t testing.TB, disk *memoryfs.FileSystem, verifyAll bool) (kept model, damage error) {
	t.Helper()
	config := newTestConfig(disk)
	config.ExpectedID, config.VerifyAll = f.log.ID(), verifyAll
	log, damage := openLog(t, config)
	kept = model{hardState: log.Restored().HardState, entries: f.state.entries[:log.Restored().LastIndex]}
	require.NoError(t, kept.compareWithLog(log))
	extended := appendGroups(t, log, kept, 2)
	disk.Crash(1)
	config.ExpectedID, config.VerifyAll = log.ID(), true
	require.NoError(t, extended.compareWithLog(openIntactLog(t, config)))
	return kept, damage
}

func TestEveryFlippedByteBeforeTheLastGroupIsDamage(t *testing.T) {
	require.LongRun(t)
	original := newFixture(t)
	for _, target := range original.log.state.segments {
		for offset := range target.end {
			disk := original.disk.Clone()
			require.NoError(t, disk.FlipByte(original.log.getSegmentPath(target.number), offset))
			kept, damage := original.verifyRepair(t, disk, true)
			if target == original.log.state.getActiveSegment() && offset >= target.lastOffset {
				if damage != nil || len(kept.entries) != len(original.state.entries)-1 {
					t.Fatalf("last group, offset %d: kept %d entries with damage %v, expected a torn tail",
						offset, len(kept.entries), damage)
				}
			} else if !errors.Is(damage, ErrCorrupt) || kept.hardState != original.state.hardState ||
				kept.getLastIndex() < target.firstIndex-1 {
				t.Fatalf("segment %d, offset %d: kept term %d and %d entries with damage %v",
					target.number, offset, kept.hardState.Term, len(kept.entries), damage)
			}
		}
	}
}

func TestMissingTruncatedAndOutdatedSegmentsAreDamageWithoutFullVerification(t *testing.T) {
	original := newFixture(t)
	for _, target := range original.log.state.segments {
		path := original.log.getSegmentPath(target.number)
		content, err := filesystem.ReadFile(original.disk, path)
		require.NoError(t, err)
		faults := map[string]func(*memoryfs.FileSystem) error{
			"missing": func(disk *memoryfs.FileSystem) error { return disk.Remove(path) },
			"empty":   func(disk *memoryfs.FileSystem) error { return filesystem.ReplaceFile(disk, path, nil) },
		}
		if target != original.log.state.getActiveSegment() { // Only the token reveals an outdated newest segment.
			faults["outdated"] = func(disk *memoryfs.FileSystem) error {
				return filesystem.ReplaceFile(disk, path, content[:target.lastOffset])
			}
		}
		for name, injectFault := range faults {
			disk := original.disk.Clone()
			require.NoError(t, injectFault(disk))
			if _, damage := original.verifyRepair(t, disk, false); !errors.Is(damage, ErrCorrupt) {
				t.Errorf("%s segment %d: damage = %v, expected ErrCorrupt", name, target.number, damage)
			}
		}
	}
}

func TestReadReportsCorruptionAndRepairPreservesEveryFile(t *testing.T) {
	original := newFixture(t)
	disk, config := original.disk, newTestConfig(original.disk)
	require.NoError(t, disk.FlipByte(original.log.getSegmentPath(1), 1000))
	if _, err := openIntactLog(t, config).ReadEntries(1, 25, 1<<20); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("read error = %v, expected ErrCorrupt", err)
	}
	disk.CloseFiles()
	before := disk.Clone()
	config.VerifyAll = true
	log, _ := openLog(t, config)
	require.NoError(t, log.Persist([]raft.Write{{Reset: &raft.Base{Index: 100, Term: 30}}}))
	finishMaintenance(t, log)
	for _, path := range before.ListPaths() {
		expected, err := filesystem.ReadFile(before, path)
		require.NoError(t, err)
		if !slices.ContainsFunc(disk.ListPaths(), func(candidate string) bool {
			actual, err := filesystem.ReadFile(disk, candidate)
			return err == nil && strings.Contains(candidate, "set-aside") && bytes.Equal(actual, expected)
		}) {
			t.Errorf("%s was not set aside unchanged; files: %v", path, disk.ListPaths())
		}
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	disk := newFixture(t).disk
	header := segmentHeader{id: 1, number: 9}.encode()
	byteOrder.PutUint64(header[8:], formatVersion+1)
	byteOrder.PutUint64(header[32:], xxh3.Hash(header[:32]))
	require.NoError(t, filesystem.ReplaceFile(disk, filepath.Join(testDirectory, "0000000000000009.log"), header))
	if _, err := Load(newTestConfig(disk)); !errors.Is(err, ErrUnsupportedVersion) {
		t.Fatalf("error = %v, expected ErrUnsupportedVersion", err)
	}
}

// FuzzOverwrittenSegment checks that no overwritten range makes the log return a wrong entry.
func FuzzOverwrittenSegment(f *testing.F) {
	original := newFixture(f)
	f.Add(uint8(2), uint16(30), make([]byte, 600))
	f.Fuzz(func(t *testing.T, number uint8, offset uint16, data []byte) {
		disk := original.disk.Clone()
		file, err := disk.Open(original.log.getSegmentPath(1+uint64(number)%5), filesystem.ReadWrite)
		require.NoError(t, err)
		_, err = file.WriteAt(data, int64(offset%testSegmentSize))
		require.NoError(t, errors.Join(err, file.SyncData()))
		_, _ = original.verifyRepair(t, disk, true)
	})
}

// FuzzPayload reaches the decoders behind the checksums. What they accept must survive a round trip.
func FuzzPayload(f *testing.F) {
	original := newFixture(f)
	f.Add(appendSummary(nil, &original.log.state))
	f.Add(appendWrite(nil, raft.Write{HardState: &raft.HardState{}, Reset: &raft.Base{}, Entries: original.state.entries[:2]}))
	reencoders := []func(record) ([]byte, error){
		func(input record) ([]byte, error) {
			write, err := input.decodeWrite()
			return appendWrite(nil, write), err
		},
		func(input record) ([]byte, error) {
			state, err := input.decodeSummary()
			return appendSummary(nil, &state), err
		},
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		for _, reencode := range reencoders {
			if expected, err := reencode(record{payload: payload}); err == nil {
				if actual, err := reencode(record{payload: expected}); err != nil || !bytes.Equal(actual, expected) {
					t.Fatalf("round trip = %x, %v, expected %x", actual, err, expected)
				}
			}
		}
	})
}
