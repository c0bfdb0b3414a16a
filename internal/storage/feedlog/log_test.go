package feedlog_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/query/change"
	"quorate/internal/storage/feedlog"
	"quorate/internal/storage/filesystem/memoryfs"
)

const directory = "/feed"

var table = &change.Table{Database: "quorate", Name: "invoices", Columns: []change.Column{{Name: "id"}, {Name: "scan"}}}

// countRows gives every third index no rows, and every tenth several records.
func countRows(index uint64) int {
	if index%10 == 0 {
		return 5
	}
	return int(index % 3)
}

func generateScan(index uint64) []byte {
	scan := make([]byte, 20+map[bool]int{true: 200 << 10}[index%10 == 0])
	_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(scan)
	return scan
}

func writeBatch(writer *feedlog.Writer, index uint64) error {
	events := []change.Event{{Kind: change.KindBegin}}
	for row := range countRows(index) {
		events = append(events, change.Event{Kind: change.KindInsert, Table: table, New: []query.Value{query.NewInteger(int64(row)), query.NewBlob(generateScan(index))}})
	}
	for _, event := range append(events, change.Event{Kind: change.KindCommit}) {
		event.Index = index
		if err := writer.WriteEvent(&event); err != nil {
			return err
		}
	}
	return nil
}

// checkSegment returns an error unless segment has exactly the batches of its range.
func checkSegment(log *feedlog.Log, segment feedlog.Segment) error {
	file, err := log.OpenSegment(segment.Name)
	if err != nil {
		return err
	}
	defer file.Close()
	var actual, expected []string
	err = feedlog.NewSegmentReader(io.NewSectionReader(file, 0, segment.SizeBytes)).ReadBatches(segment.SizeBytes, segment.After, func(event *change.Event) error {
		if event.Kind == change.KindInsert {
			actual = append(actual, fmt.Sprint(event.Index, event.New[0].Integer(), event.Table.Name, bytes.Equal(event.New[1].Bytes(), generateScan(event.Index))))
		}
		return nil
	})
	for index := segment.After + 1; index <= segment.Last; index++ {
		for row := range countRows(index) {
			expected = append(expected, fmt.Sprint(index, row, table.Name, true))
		}
	}
	if err == nil && !slices.Equal(actual, expected) {
		return fmt.Errorf("rows of %+v = %q, expected %q", segment, actual, expected)
	}
	return err
}

func TestLogKeepsSyncedBatchesAndClaimsNoOthersAfterAPowerFailure(t *testing.T) {
	for seed := range uint64(60) {
		random, fileSystem := rand.New(rand.NewPCG(seed, 0)), memoryfs.New()
		log, err := feedlog.Open(fileSystem, directory)
		require.NoError(t, err)
		fileSystem.FailFrom(random.IntN(120), io.ErrClosedPipe)
		writer, syncedIndex := log.NewWriter(0, 1), uint64(0)
		for index := uint64(1); index <= 60 && writeBatch(writer, index) == nil; index++ {
			if random.IntN(8) > 0 {
				continue
			} else if writer.Sync() != nil {
				break
			}
			syncedIndex = index
		}
		fileSystem.Crash(seed)
		log, err = feedlog.Open(fileSystem, directory)
		require.NoError(t, err)
		coveredIndex := uint64(0)
		for _, segment := range log.ListSegments() {
			if require.NoError(t, checkSegment(log, segment)); segment.After <= coveredIndex {
				coveredIndex = segment.Last
			}
		}
		if coveredIndex < syncedIndex {
			t.Fatalf("seed %d: the log covers %d, expected at least %d", seed, coveredIndex, syncedIndex)
		}
	}
}

func writeLog(t testing.TB, lastIndex uint64) (*memoryfs.FileSystem, *feedlog.Log) {
	fileSystem := memoryfs.New()
	log, err := feedlog.Open(fileSystem, directory)
	require.NoError(t, err)
	writer := log.NewWriter(0, 1)
	for index := range lastIndex {
		require.NoError(t, writeBatch(writer, index+1))
	}
	require.NoError(t, writer.Close())
	return fileSystem, log
}

func TestEveryDamagedByteIsReported(t *testing.T) {
	fileSystem, log := writeLog(t, 6)
	segment, path := log.ListSegments()[0], fileSystem.ListPaths()[0]
	for offset := range segment.SizeBytes {
		require.NoError(t, fileSystem.FlipByte(path, offset))
		if err := checkSegment(log, segment); !errors.Is(err, feedlog.ErrCorrupt) {
			t.Fatalf("error for offset %d = %v, expected ErrCorrupt", offset, err)
		}
		require.NoError(t, fileSystem.FlipByte(path, offset))
	}
	require.NoError(t, checkSegment(log, segment))
}

func TestImportedSegmentIsCompleteOrAbsent(t *testing.T) {
	_, source := writeLog(t, 75)
	segment := source.ListSegments()[0]
	file, err := source.OpenSegment(segment.Name)
	require.NoError(t, err)
	content, err := io.ReadAll(io.NewSectionReader(file, 0, segment.SizeBytes))
	require.NoError(t, err)
	damaged := slices.Clone(content)
	damaged[len(damaged)/2]++
	for name, input := range map[string][]byte{"intact": content, "damaged": damaged, "truncated": content[:len(content)-1]} {
		fileSystem := memoryfs.New()
		log, err := feedlog.Open(fileSystem, directory)
		require.NoError(t, err)
		writer, expectedIndex := log.NewWriter(segment.After, 1), uint64(0)
		if !writer.CanImport(segment) || log.NewWriter(segment.After+1, 1).CanImport(segment) {
			t.Fatalf("CanImport(%+v) must hold only at the start of the segment", segment)
		}
		if err = writer.ImportSegment(segment, bytes.NewReader(input)); name == "intact" {
			expectedIndex = segment.Last + 1
			require.NoError(t, errors.Join(err, writeBatch(writer, expectedIndex)))
		} else if !errors.Is(err, feedlog.ErrCorrupt) {
			t.Errorf("%s: error = %v, expected ErrCorrupt", name, err)
		}
		require.NoError(t, writer.Close())
		fileSystem.Crash(1)
		log, err = feedlog.Open(fileSystem, directory)
		require.NoError(t, err)
		coveredIndex := uint64(0)
		for _, stored := range log.ListSegments() {
			if require.NoError(t, checkSegment(log, stored)); stored.After == coveredIndex {
				coveredIndex = stored.Last
			}
		}
		if coveredIndex != expectedIndex {
			t.Errorf("%s: the log covers %d, expected %d", name, coveredIndex, expectedIndex)
		}
	}
}

func TestTrimRemovesConfirmedSegmentsAndThenTheOldest(t *testing.T) {
	_, log := writeLog(t, 200)
	segments := log.ListSegments()
	require.NoError(t, log.Trim(segments[1].Last-1, 1<<30))
	if remaining := log.ListSegments(); !slices.Equal(remaining, segments[1:]) {
		t.Fatalf("segments = %+v, expected %+v", remaining, segments[1:])
	}
	last := segments[len(segments)-1]
	require.NoError(t, log.Trim(0, last.SizeBytes))
	if remaining := log.ListSegments(); len(remaining) != 1 || remaining[0] != last {
		t.Fatalf("segments = %+v, expected only %+v", remaining, last)
	}
}
