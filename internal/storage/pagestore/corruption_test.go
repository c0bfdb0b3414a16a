package pagestore_test

import (
	"encoding/binary"
	"errors"
	"path"
	"slices"
	"syscall"
	"testing"

	"github.com/zeebo/xxh3"

	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem"
	"quorate/internal/storage/filesystem/memoryfs"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

const (
	manifestPath     = pagestoretest.Directory + "/manifest"
	firstSegmentPath = pagestoretest.Directory + "/00000001.segment"
)

func TestFlippedSegmentByteIsNeverServedAndImportRepairsIt(t *testing.T) {
	source := newFixture(t)
	source.checkpointPages(0, 2)
	source.checkpointPages(0, 1) // A delta.
	segmentSize, detectedCount := source.Statistics().DiskBytes, 0
	const stride = 5
	for offset := int64(0); offset < segmentSize; offset += stride {
		f := &fixture{t: t, disk: source.disk.Clone()}
		require.NoError(t, f.disk.FlipByte(firstSegmentPath, offset))
		f.reopenStore()
		// A changed record can still decompress to the right block, so an error is not required.
		if err := source.pages.VerifyLatest(f.Store); err != nil {
			detectedCount++
			if f.Damage() == nil {
				require.ErrorIs(t, err, pagestore.ErrCorrupt)
				require.ErrorIs(t, errors.Join(f.corruptionErrors...), pagestore.ErrCorrupt)
			}
		}
		err := copyCheckpoint(t, source.Store, f.Store)
		require.NoError(t, errors.Join(err, source.pages.VerifyLatest(f.Store)))
		f.reopenStore()
		require.NoError(t, source.pages.VerifyLatest(f.Store))
	}
	if minimum := int(segmentSize / stride * 9 / 10); detectedCount < minimum {
		t.Fatalf("%d flipped bytes caused an error, expected at least %d", detectedCount, minimum)
	}
}

func TestOpenSetsDamagedFilesAside(t *testing.T) {
	for name, damageDisk := range map[string]func(*memoryfs.FileSystem) error{
		"flipped manifest version": func(disk *memoryfs.FileSystem) error { return disk.FlipByte(manifestPath, 8) },
		"empty manifest":           func(disk *memoryfs.FileSystem) error { return filesystem.ReplaceFile(disk, manifestPath, nil) },
		"missing manifest":         func(disk *memoryfs.FileSystem) error { return disk.Remove(manifestPath) },
		"missing segment":          func(disk *memoryfs.FileSystem) error { return disk.Remove(firstSegmentPath) },
		"short segment":            func(disk *memoryfs.FileSystem) error { return filesystem.ReplaceFile(disk, firstSegmentPath, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			for _, damagedName := range []string{"damaged-1", "damaged-2"} {
				f.checkpointPages(0, 50)
				require.NoError(t, damageDisk(f.disk))
				fileCount := len(f.disk.ListPaths())
				f.reopenStore()
				require.ErrorIs(t, f.Damage(), pagestore.ErrCorrupt)
				if readCount := f.Statistics().CorruptReads; readCount != 1 {
					t.Fatalf("CorruptReads = %d, expected 1", readCount)
				}
				require.NoError(t, new(pagestoretest.Model).VerifyLatest(f.Store))
				expectedPath := path.Join(pagestoretest.Directory, damagedName, "00000002.segment")
				if paths := f.disk.ListPaths(); len(paths) != fileCount+1 || !slices.Contains(paths, expectedPath) {
					t.Fatalf("files = %v, expected a new manifest and %d files that include %s", paths, fileCount, expectedPath)
				}
			}
		})
	}
}

func requireRefusalToOpen(t *testing.T, disk *memoryfs.FileSystem, expected error) {
	t.Helper()
	expectedPaths := disk.ListPaths()
	_, err := pagestore.Open(pagestoretest.Directory, pagestoretest.MakeOptions(disk))
	require.ErrorIs(t, err, expected)
	if actualPaths := disk.ListPaths(); !slices.Equal(actualPaths, expectedPaths) {
		t.Fatalf("files = %v, expected %v", actualPaths, expectedPaths)
	}
}

func TestOpenRefusesUnknownFormatVersion(t *testing.T) {
	f := newFixture(t)
	f.checkpointPages(0, 1)
	content := []byte("QRTPAGES\x03another layout")
	require.NoError(t, filesystem.ReplaceFile(f.disk, manifestPath, binary.LittleEndian.AppendUint64(content, xxh3.Hash(content))))
	requireRefusalToOpen(t, f.disk, pagestore.ErrUnknownFormat)
}

func TestOpenDoesNotTreatReadErrorAsDamage(t *testing.T) {
	f := newFixture(t)
	f.checkpointPages(0, 1)
	f.disk.SetHook(func(operation memoryfs.Operation, _ string) error {
		if operation == memoryfs.OperationRead {
			return syscall.EIO
		}
		return nil
	})
	requireRefusalToOpen(t, f.disk, syscall.EIO)
}

func TestImportRejectsInvalidPagesAndIncompleteTransfer(t *testing.T) {
	f := newFixture(t)
	importer, err := f.BeginImport(t.Context(), pagestore.Description{PageCounts: pagestore.PageCounts{1}})
	require.NoError(t, err)
	defer importer.Close()
	group := importer.InspectGroup(pagestore.Group{PageCount: 1})
	for _, pages := range [][]pagestore.StoredPage{
		nil,
		{{Hash: 5}},
		{{Hash: 5, Record: []byte("short")}},
		{{Hash: 5, Record: make([]byte, pagestore.PageSize)}},
		{{Hash: 0, Record: make([]byte, pagestore.PageSize)}},
		{{Hash: 5, Record: make([]byte, pagestore.PageSize+1)}},
	} {
		require.ErrorIs(t, group.SetPages(pages), pagestore.ErrInvalidTransfer)
	}
	require.ErrorIs(t, importer.Install(t.Context()), pagestore.ErrInvalidTransfer)
}

func TestUnreadableSegmentIsReportedAsDamage(t *testing.T) {
	f := newFixture(t)
	f.checkpointPages(0, 50)
	f.reopenStore()
	f.disk.SetHook(func(memoryfs.Operation, string) error { return syscall.EIO })
	require.ErrorIs(t, f.pages.VerifyLatest(f.Store), syscall.EIO)
	f.disk.SetHook(nil)
	require.ErrorIs(t, errors.Join(f.corruptionErrors...), syscall.EIO)
}
