package job

import (
	"cmp"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"quorate/internal/platform/timeutil"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/pagestore"
)

const (
	// Reading the interior pages of fewer than minCachedTreePageCount pages is as fast as following a short write.
	minCachedTreePageCount = 1 << 18
	// treeCacheLifetime covers the pause between two statements of a loop.
	treeCacheLifetime = time.Second
)

// cachedTrees is the treePages of a rowMerge that has ended. The next one in the same tables then reads only the pages that
// have changed since, instead of all interior pages.
type cachedTrees struct {
	// pages belongs to version, and watch receives the later writes.
	pages         treePages
	version       *pagestore.Version
	watch         writer.PageWatch
	schemaVersion uint64
	// written is set by takeCachedTrees.
	written *bitset.BitSet
}

// startCachingTrees precedes the first write after version. It returns nil if the b-trees are too small.
func (m *rowMerge) startCachingTrees(head *writer.Head, version *pagestore.Version) *cachedTrees {
	if m.trees.initialPageCount < cmp.Or(m.manager.MinCachedTreePageCount, minCachedTreePageCount) {
		return nil
	}
	cached := &cachedTrees{version: version, schemaVersion: m.schemaVersion}
	head.AddPageWatch(&cached.watch)
	return cached
}

// finishCachingTrees must run in the same step. isPublished says that m no longer needs its treePages.
func (m *rowMerge) finishCachingTrees(head *writer.Head, cached *cachedTrees, isPublished bool) {
	switch e := m.epoch; {
	case cached == nil:
	case !isPublished:
		head.RemovePageWatch(&cached.watch)
	default:
		e.takeCachedTrees(head).release()
		cached.pages = m.trees.original
		cached.version.Retain()
		e.cachedTrees.Store(cached)
		m.manager.keepers.Go(func() { e.expireCachedTrees(cached) })
	}
}

func (e *epoch) expireCachedTrees(cached *cachedTrees) {
	for deadline := time.Now().Add(treeCacheLifetime); e.cachedTrees.Load() == cached && time.Now().Before(deadline); {
		if !timeutil.Sleep(e.Context, treeCacheLifetime/10) {
			break
		}
	}
	if e.cachedTrees.CompareAndSwap(cached, nil) {
		cached.release()
		_, _, _ = e.RunStep(func(head *writer.Head) error { // It fails only if the epoch has ended, and the watch with it.
			head.RemovePageWatch(&cached.watch)
			return nil
		})
	}
}

// takeCachedTrees returns nil if there are none. The caller must release the result.
func (e *epoch) takeCachedTrees(head *writer.Head) *cachedTrees {
	cached := e.cachedTrees.Swap(nil)
	if cached != nil {
		head.RemovePageWatch(&cached.watch)
		cached.written = cached.watch.TakeWrites()
	}
	return cached
}

func (c *cachedTrees) release() {
	if c != nil {
		c.version.Release()
	}
}

// restoreTrees makes m.trees follow the b-trees at roots, if they are the cached ones. The base of the workspace must be
// the version of takeCachedTrees.
func (m *rowMerge) restoreTrees(roots []uint32) (err error) {
	cached := m.cachedTrees
	m.cachedTrees = nil
	defer cached.release()
	if cached == nil || cached.schemaVersion != m.schemaVersion || !slices.Equal(slices.Sorted(slices.Values(roots)), slices.Sorted(slices.Values(cached.pages.roots))) {
		return nil
	}
	var file *fileformat.File
	if file, err = m.manager.database.OpenFile(cached.version); err != nil {
		return err
	}
	m.trees.original = cached.pages
	return m.trees.original.advance(file, m.workspace.base, cached.written)
}
