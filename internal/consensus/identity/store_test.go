package identity

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raftlog"
	"quorate/internal/harness/require"
	"quorate/internal/platform/codec"
	"quorate/internal/storage/filesystem"
	"quorate/internal/storage/filesystem/memoryfs"
)

func TestRefusedOpenChangesNothing(t *testing.T) {
	for _, tested := range []struct {
		changeConfig  func(*Config)
		expectedError error
		expectedText  string
	}{
		{func(c *Config) { c.NodeID = "n2" }, ErrWrongDisk, `--node-id is "n2"`},
		{func(c *Config) { c.ClusterName = "billing" }, ErrWrongDisk, `--cluster-name is "billing"`},
		{func(c *Config) { c.ClusterName, c.IsStandalone = "", true }, ErrWrongDisk, "--join"},
	} {
		h := newHost(t)
		h.killProcess()
		config := h.getConfig()
		tested.changeConfig(&config)
		if _, err := Open(config); !errors.Is(err, tested.expectedError) || !strings.Contains(err.Error(), tested.expectedText) {
			t.Errorf("error = %v, expected %v with %q", err, tested.expectedError, tested.expectedText)
		}
		h.restartProcess(ContinuityContinued)
	}
}

func TestDirectoryInUseAndItsCloneOnTheSameHostAreRefused(t *testing.T) {
	h := newHost(t)
	config := h.getConfig()
	for _, config.Disk = range []filesystem.FileSystem{h.disk, h.disk.Clone()} {
		if _, err := Open(config); !errors.Is(err, filesystem.ErrLocked) {
			t.Errorf("error = %v, expected ErrLocked", err)
		}
	}
	require.NoError(h.t, h.store.Close())
	_, err := Open(h.getConfig())
	require.NoError(h.t, err)
}

func TestStandaloneNodeRefusesALossUntilTheOperatorAcceptsIt(t *testing.T) {
	h := newHost(t)
	h.disk = memoryfs.New()
	config := h.getConfig()
	config.IsStandalone = true
	var err error
	h.store, err = Open(config)
	require.NoError(h.t, err)
	h.appendEntries(3)
	h.killProcess()
	require.NoError(h.t, h.disk.FlipByte(firstSegmentPath, 300))
	for range 2 {
		if _, err := Open(config); !errors.Is(err, ErrDataLoss) {
			t.Fatalf("error = %v, expected ErrDataLoss", err)
		}
	}
	for _, config.AcceptDataLoss = range []bool{true, false} {
		store, err := Open(config)
		require.NoError(h.t, err)
		require.NoError(h.t, store.Close())
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	h := newHost(t)
	h.killProcess()
	require.NoError(h.t, filesystem.ReplaceFile(h.disk, identityPath, codec.AppendChecksum(append([]byte(recordMagic), formatVersion+1))))
	if _, err := Open(h.getConfig()); !errors.Is(err, raftlog.ErrUnsupportedVersion) {
		t.Fatalf("error = %v, expected ErrUnsupportedVersion", err)
	}
}

func TestTokenIsNeverAheadOfTheDisk(t *testing.T) {
	for seed := range uint64(200) {
		h := newHost(t)
		h.disk.FailFrom(1+int(seed%50), syscall.EIO)
		acknowledgedCount := 3
		for h.appendEntry() == nil {
			acknowledgedCount++
		}
		h.disk.Crash(seed)
		if h.restartProcess(ContinuityContinued); int(h.store.Restored.LastIndex) < acknowledgedCount {
			t.Fatalf("seed %d: last index = %d, expected at least %d", seed, h.store.Restored.LastIndex, acknowledgedCount)
		}
	}
}

func TestCorruptionKeepsTheNewestTermAndTheReadablePrefix(t *testing.T) {
	h := newHost(t)
	require.NoError(h.t, h.disk.FlipByte(firstSegmentPath, int64(len(h.readFile(h.disk, firstSegmentPath))-1)))
	h.appendEntries(30)
	h.restartProcess(ContinuityContinued) // Open does not read the middle of an older segment.
	_, err := h.store.ReadEntries(1, 33, 1<<20)
	if !errors.Is(err, raftlog.ErrCorrupt) {
		t.Fatalf("read error = %v, expected ErrCorrupt", err)
	}
	require.NoError(h.t, h.store.EraseLineage(err.Error()))
	h.restartProcess(ContinuityErased)
	if restored := h.store.Restored; restored.LastIndex != 2 || restored.HardState.Term != 33 || h.store.Reason != err.Error() {
		t.Fatalf("restored = %+v with reason %q, expected last index 2 and term 33", restored, h.store.Reason)
	}
}

func TestPruningKeepsTheFirstIncarnationAndThoseThatWrote(t *testing.T) {
	h := newHost(t)
	first := h.store.Lineage[0]
	var writers membership.Lineage
	for reboot := range 3 * MaxLineageLength {
		h.cutPower()
		if h.restartProcess(ContinuityExtended); reboot < MaxLineageLength+10 {
			h.appendEntries(1)
			writers = append(writers, h.store.Lineage[len(h.store.Lineage)-1])
		}
	}
	expected := append(membership.Lineage{first}, writers[len(writers)-(MaxLineageLength-2):]...)
	if actual := h.store.Lineage[:len(h.store.Lineage)-1]; !slices.Equal(actual, expected) {
		t.Fatalf("earlier incarnations = %v, expected %v", actual, expected)
	}
}

func TestTokenCountIsBoundedAndEvictionStillRevealsARestore(t *testing.T) {
	h := newHost(t)
	image, tokenPath := h.disk.Clone(), h.getTokenPath()
	h.appendEntries(1)
	for range maxTokenCount + 5 {
		h.disk = memoryfs.New()
		h.restartProcess(ContinuityEmpty)
	}
	if paths := h.runtime.ListPaths(); len(paths) > maxTokenCount+1 || slices.Contains(paths, tokenPath) {
		t.Fatalf("runtime directory has %d files, expected the mark and %d tokens without the oldest", len(paths), maxTokenCount)
	}
	h.restartProcess(ContinuityContinued)
	h.disk = image
	h.restartProcess(ContinuityErased)
}

func TestInspectChangesNothingAndNewLineageKeepsTheState(t *testing.T) {
	h := newHost(t)
	operationCount := h.disk.OperationCount()
	actual, err := Inspect(h.disk, "/data")
	expected := Inspection{NodeID: "n1", ClusterName: "freight", Lineage: h.store.Lineage, Restored: h.store.log.Restored()}
	if err != nil || !reflect.DeepEqual(actual, expected) || h.disk.OperationCount() != operationCount {
		t.Fatalf("inspection = %+v, %v, expected %+v and no mutating operation", actual, err, expected)
	}
	h.killProcess()
	store, err := OpenWithNewLineage(h.getConfig(), "recover")
	require.NoError(h.t, err)
	if slices.Contains(store.Lineage, expected.Lineage[0]) || !reflect.DeepEqual(store.Restored, expected.Restored) {
		t.Fatalf("lineage = %v and state = %+v, expected a new lineage and %+v", store.Lineage, store.Restored, expected.Restored)
	}
	h.restartProcess(ContinuityContinued)
}

func TestProcessLeavesAWipedDirectoryUnchanged(t *testing.T) {
	h := newHost(t)
	for _, path := range h.disk.ListPaths() {
		require.NoError(h.t, h.disk.Remove(path))
	}
	_, maintainError := h.store.Maintain()
	for _, err := range []error{maintainError, h.appendEntry(), h.store.EraseLineage("late")} {
		if !errors.Is(err, raftlog.ErrReplaced) || len(h.disk.ListPaths()) > 0 {
			t.Errorf("error = %v with files %v, expected ErrReplaced and none", err, h.disk.ListPaths())
		}
	}
}

func FuzzRecord(f *testing.F) {
	encoded := record{nodeID: "n1", clusterName: "freight", lineage: membership.Lineage{{1}, {2}}, logID: 3}.encode()
	f.Add(encoded[:len(encoded)-codec.ChecksumSize])
	f.Fuzz(func(t *testing.T, data []byte) {
		if expected, err := decodeRecord(codec.AppendChecksum(slices.Clip(data))); err == nil {
			if actual, err := decodeRecord(expected.encode()); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("round trip = %+v, %v, expected %+v", actual, err, expected)
			}
		}
	})
}
