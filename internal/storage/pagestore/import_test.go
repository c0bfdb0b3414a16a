package pagestore_test

import (
	"errors"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"quorate/internal/harness/require"
	"quorate/internal/platform/codec"
	"quorate/internal/storage/filesystem"
	"quorate/internal/storage/filesystem/memoryfs"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

// copyGroup transfers the pages of group that importer lacks.
func copyGroup(export *pagestore.Export, importer *pagestore.Import, group pagestore.Group) error {
	incoming := importer.InspectGroup(group)
	var pages []pagestore.StoredPage
	err := export.ReadGroup(group, incoming.LocalHashes(), func(page pagestore.StoredPage) {
		pages = append(pages, pagestore.StoredPage{Hash: page.Hash, Record: slices.Clone(page.Record)})
	})
	if err == nil {
		err = incoming.SetPages(pages)
	}
	if err == nil {
		err = importer.StoreGroup(incoming)
	}
	return err
}

// copyCheckpoint imports the last checkpoint of source into destination, and saves the progress after each group.
func copyCheckpoint(t testing.TB, source, destination *pagestore.Store) error {
	export := source.OpenExport()
	defer export.Close()
	importer, err := destination.BeginImport(t.Context(), export.Description())
	if err != nil {
		return err
	}
	defer importer.Close()
	for group := range importer.Groups() {
		if err := copyGroup(export, importer, group); err != nil {
			return err
		}
		if err := importer.SaveProgress(); err != nil {
			return err
		}
	}
	return importer.Install(t.Context())
}

func TestImportPastTheKernelCacheResumesOnRealFiles(t *testing.T) {
	const groupCount = 20
	source, directory := newFixture(t), t.TempDir()
	source.checkpointPages(0, groupCount*pagestore.GroupSize)
	openStore := func() *pagestore.Store {
		store, err := pagestore.Open(directory, pagestore.Options{
			CacheBytes: pagestore.MinCacheBytes, SegmentBytes: 2<<20 + 100, GetKernelCacheBytes: func() int64 { return 0 },
		})
		require.NoError(t, err)
		t.Cleanup(func() { _ = store.Close() })
		return store
	}
	export, interrupted := source.OpenExport(), openStore()
	defer export.Close()
	importer, err := interrupted.BeginImport(t.Context(), export.Description())
	require.NoError(t, err)
	var workers errgroup.Group
	for _, group := range slices.Collect(importer.Groups())[:groupCount/2] {
		workers.Go(func() error { return copyGroup(export, importer, group) })
	}
	require.NoError(t, errors.Join(workers.Wait(), importer.Close(), interrupted.Close()))

	resumed := openStore()
	require.NoError(t, errors.Join(copyCheckpoint(t, source.Store, resumed), resumed.Close()))
	if actual, limit := resumed.Statistics().WrittenBytes, source.Statistics().LiveBytes*6/10; actual > limit {
		t.Fatalf("the second import wrote %d bytes, expected at most %d", actual, limit)
	}
	reopened := openStore()
	require.NoError(t, errors.Join(source.pages.VerifyLatest(reopened), reopened.VerifyUsage()))
}

// FuzzImportFile gives the file of an unfinished import a valid checksum and any content.
func FuzzImportFile(f *testing.F) {
	const path = pagestoretest.Directory + "/import"
	var pages pagestoretest.Model
	source, disk := pagestoretest.OpenStore(f, pagestoretest.MakeOptions(memoryfs.New())), memoryfs.New()
	require.NoError(f, errors.Join(pages.WritePages(source.Writer(), 0, 0, 5, 1), source.Writer().Commit(1, nil), pagestoretest.CheckpointLatest(f, source)))
	export := source.OpenExport()
	importer, err := pagestoretest.OpenStore(f, pagestoretest.MakeOptions(disk)).BeginImport(f.Context(), export.Description())
	require.NoError(f, err)
	require.NoError(f, errors.Join(copyGroup(export, importer, pagestore.Group{PageCount: 5}), importer.Close()))
	content, err := filesystem.ReadFile(disk, path)
	require.NoError(f, err)
	f.Add(content[:len(content)-codec.ChecksumSize])
	f.Fuzz(func(t *testing.T, body []byte) {
		changed := disk.Clone()
		require.NoError(t, filesystem.ReplaceFile(changed, path, codec.AppendChecksum(slices.Clone(body))))
		store := pagestoretest.OpenStore(t, pagestoretest.MakeOptions(changed))
		require.NoError(t, errors.Join(copyCheckpoint(t, source, store), pages.VerifyLatest(store), store.VerifyUsage()))
	})
}
