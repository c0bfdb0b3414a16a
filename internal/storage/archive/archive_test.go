package archive

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/platform/codec"
	"quorate/internal/storage/objectstore"
	"quorate/internal/storage/pagestore"
)

func TestEveryRetainedStateIsRestoredFromFuzzyCheckpoints(t *testing.T) {
	require.LongRun(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f := newFixture(t, seed, strings.Repeat("k", int(seed%2)))
			f.fillSpace(2*chunkPages + 100)
			for range 4 {
				f.writeCheckpoint(func() {
					for range f.random.IntN(4) {
						f.changeAtRandom()
					}
				})
				f.changeAtRandom()
			}
			f.head.FirstCheckpoint = 1 + seed%3
			f.shipLog(true)
			kept := f.getCoverage().Checkpoints[f.head.FirstCheckpoint-1:]
			_, bytesBefore := f.listFiles()
			require.NoError(t, f.history.DeleteBefore(t.Context(), kept))
			if _, bytesAfter := f.listFiles(); f.head.FirstCheckpoint > 1 && bytesAfter >= bytesBefore {
				t.Errorf("retention left %d of %d bytes", bytesAfter, bytesBefore)
			}
			require.NoError(t, errors.Join(f.verifyArchive()...))
			for index := kept[0].EndIndex; index <= f.getLastIndex(); index++ {
				require.NoError(t, f.restoreState([]Target{{Index: index}, {Time: getTime(index + 1)}}[f.random.IntN(2)], index))
			}
			for _, target := range []Target{{Index: kept[0].EndIndex - 1}, {Index: f.getLastIndex() + 1}, {Time: getTime(f.getLastIndex() + 2)}} {
				if err := f.restoreState(target, 0); err == nil || !strings.Contains(err.Error(), "does not cover") {
					t.Errorf("restore of %s: error = %v, expected a refusal", target, err)
				}
			}
		})
	}
}

func TestDamageToAnyObjectIsFoundAndNeverYieldsAnotherState(t *testing.T) {
	f := newFixture(t, 1, "")
	f.fillSpace(50)
	changePages := func() {
		for number := range uint32(3) {
			f.changePage(0, number)
			f.logChange(false)
		}
	}
	f.head.LastIndex = f.getLastIndex()
	f.writeCheckpoint(changePages)
	f.writeCheckpoint(changePages)
	changePages()
	f.shipLog(false)
	paths, _ := f.listFiles()
	for position, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		other, err := os.ReadFile(paths[(position+1)%len(paths)])
		require.NoError(t, err)
		flipped := bytes.Clone(content)
		flipped[f.random.IntN(len(flipped))] ^= 1
		for damage, damaged := range map[string][]byte{"deleted": nil, "flipped": flipped, "truncated": content[:len(content)/2], "swapped": other} {
			require.NoError(t, os.Remove(path))
			if damaged != nil {
				require.NoError(t, os.WriteFile(path, damaged, 0o600))
			}
			if len(f.verifyArchive()) == 0 {
				t.Errorf("%s %s: verification found nothing", damage, path)
			}
			for _, target := range []Target{{}, {Time: f.head.EndTime}} {
				if err := f.restoreState(target, f.getLastIndex()); err != nil && !errors.Is(err, ErrDamaged) {
					t.Errorf("%s %s: restore of %s: error = %v, expected ErrDamaged", damage, path, target, err)
				}
			}
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
	}
	require.NoError(t, errors.Join(append(f.verifyArchive(), f.restoreState(Target{}, f.getLastIndex()))...))
}

func TestCheckpointAfterASmallChangeIsSmallAndTheLargeChangeIsListed(t *testing.T) {
	f := newFixture(t, 1, "")
	f.fillSpace(3 * chunkPages)
	largeIndex := f.getLastIndex()
	f.writeCheckpoint(func() {})
	_, fullBytes := f.listFiles()
	f.changePage(0, 7)
	f.logChange(false)
	f.writeCheckpoint(func() {})
	if _, totalBytes := f.listFiles(); totalBytes-fullBytes > fullBytes/10 {
		t.Errorf("the second checkpoint has %d bytes and the first %d", totalBytes-fullBytes, fullBytes)
	}
	f.shipLog(true)
	segments, err := f.history.ListSegments(t.Context(), 0)
	require.NoError(t, err)
	expected := Change{Index: largeIndex, Time: getTime(largeIndex), PageCount: 3 * chunkPages}
	for _, readsAll := range []bool{false, true} {
		changes, err := f.history.ListChanges(t.Context(), segments, getTime(largeIndex), getTime(largeIndex), readsAll)
		if err != nil || len(changes) != 1 || changes[0] != expected {
			t.Errorf("readsAll %t: changes %v and error %v, expected %v", readsAll, changes, err, expected)
		}
	}
}

func TestLateWriteOfAnOldHeadDoesNotShortenTheHistory(t *testing.T) {
	f := newFixture(t, 1, "")
	paths, _ := f.listFiles()
	oldHead, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	f.writeCheckpoint(nil)
	f.fillSpace(3)
	f.shipLog(false)
	require.NoError(t, os.WriteFile(paths[0], oldHead, 0o600))
	require.NoError(t, f.restoreState(Target{Time: f.head.EndTime}, f.getLastIndex()))
}

func TestOverlappingSegmentsThatDifferAreDamage(t *testing.T) {
	f := newFixture(t, 1, "")
	f.writeCheckpoint(nil)
	for range 4 {
		f.changePage(0, 0)
		f.logChange(false)
	}
	require.NoError(t, f.history.PutSegment(t.Context(), f.entries, &ChangeMeter{}, false))
	require.NoError(t, f.history.PutSegment(t.Context(), []Entry{{Index: 3, Term: 2}}, &ChangeMeter{}, false))
	require.ErrorIs(t, errors.Join(f.verifyArchive()...), ErrDamaged)
	require.ErrorIs(t, f.restoreState(Target{}, 4), ErrDamaged)
	require.NoError(t, f.restoreState(Target{Index: 2}, 2))
}

func TestEncryptedObjectNeedsItsKeyAndName(t *testing.T) {
	key, content := []byte("first key"), []byte("invoice 4711")
	object := sealObject(key, "a", content)
	if bytes.Contains(object, content) || bytes.Equal(object, sealObject(key, "a", content)) {
		t.Error("the object reveals its content")
	}
	for _, test := range []struct {
		key, name string
		object    []byte
		expected  error
	}{
		{"first key", "a", object, nil}, {"first key", "b", object, ErrDamaged}, {"other key", "a", object, ErrWrongKey},
		{"", "a", object, ErrWrongKey}, {"first key", "a", sealObject(nil, "a", content), ErrWrongKey},
	} {
		_, err := openObject([]byte(test.key), test.name, bytes.Clone(test.object))
		require.ErrorIs(t, err, test.expected)
	}
}

func TestHistoryIsSelectedOnlyIfNoOtherCouldHoldTheTarget(t *testing.T) {
	type history struct {
		clusterID, predecessor                    string
		firstIndex, lastIndex, startTime, endTime uint64
	}
	successor, clone := history{"aa", "aa-1", 150, 200, 20, 30}, history{"aa", "aa-1", 50, 60, 4, 30}
	const refused = -1
	for name, test := range map[string]struct {
		second   history
		target   Target
		expected int
	}{
		"successor after a gap":       {successor, Target{}, 1},
		"clone beside its original":   {clone, Target{}, refused},
		"time in the gap":             {successor, Target{Time: getTime(15)}, refused},
		"successor after a rollback":  {history{"aa", "", 101, 160, 20, 30}, Target{}, refused},
		"empty replacement":           {history{"bb", "", 0, 2, 20, 30}, Target{}, refused},
		"time before the replacement": {history{"bb", "", 0, 2, 20, 30}, Target{Time: getTime(5)}, 0},
		"time in a concurrent fork":   {history{"bb", "", 50, 60, 4, 30}, Target{Time: getTime(5)}, refused},
		"time after a concurrent end": {history{"bb", "", 50, 60, 4, 30}, Target{Time: getTime(11)}, refused},
		"index in both":               {history{"bb", "", 50, 60, 20, 30}, Target{Index: 55}, refused},
	} {
		store, err := objectstore.Open("file://" + t.TempDir())
		require.NoError(t, err)
		source := New(store, nil)
		for _, stored := range []history{{"aa", "", 0, 100, 1, 10}, test.second} {
			created, err := source.CreateHistory(t.Context(), HistoryID{ClusterID: stored.clusterID, Generation: stored.startTime}, Head{
				Predecessor: stored.predecessor, StartIndex: stored.firstIndex, LastIndex: stored.lastIndex,
				StartTime: getTime(stored.startTime), EndTime: getTime(stored.endTime),
			}, nil)
			require.NoError(t, err)
			require.NoError(t, created.PutCheckpoint(t.Context(), NewCheckpoint(1, pagestore.Description{Index: stored.firstIndex}, getTime(stored.startTime))))
			entries := make([]Entry, stored.lastIndex-stored.firstIndex)
			for offset := range entries {
				entries[offset].Index = stored.firstIndex + 1 + uint64(offset)
			}
			require.NoError(t, created.PutSegment(t.Context(), entries, new(ChangeMeter), false))
		}
		coverages, err := source.ListCoverage(t.Context(), "")
		require.NoError(t, err)
		selected, err := SelectHistory(t.Context(), coverages, test.target)
		if (err != nil) != (test.expected == refused) || err == nil && selected.ID != coverages[test.expected].ID {
			t.Errorf("%s: selected %v with error %v, expected position %d", name, selected.History, err, test.expected)
		}
	}
}

func FuzzDecodeCheckpoint(f *testing.F) {
	f.Add(appendUints(nil, 1, 9, 1000, 5, 3000, 0, 1, 5, 5, 0, 77))
	f.Fuzz(func(t *testing.T, content []byte) {
		var first, second Checkpoint
		reader := codec.NewReader(content)
		first.decode(&reader)
		if reader.Finish() != nil {
			return
		}
		reader = codec.NewReader(first.encode())
		second.decode(&reader)
		if reader.Finish() != nil || !bytes.Equal(first.encode(), second.encode()) {
			t.Fatalf("checkpoint %+v was decoded as %+v", first, second)
		}
	})
}
