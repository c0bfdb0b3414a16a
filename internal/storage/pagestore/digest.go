package pagestore

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
)

// ComputeDigest hashes the content of every page of v, as a query would read it, on workerCount goroutines. It verifies
// the pages that it reads from the disk, and does not cache them. The caller keeps its pin of v.
func (v *Version) ComputeDigest(ctx context.Context, workerCount int) (xxh3.Uint128, error) {
	export := v.OpenExport()
	defer export.Close()
	groups := slices.Collect(v.pageCounts.Groups())
	groupDigests := make([]byte, 8*len(groups))
	workers, ctx := errgroup.WithContext(ctx)
	for first := range workerCount {
		workers.Go(func() error {
			for index := first; index < len(groups); index += workerCount {
				digest, err := export.hashGroup(groups[index])
				if err != nil {
					return err
				}
				if ctx.Err() != nil {
					return ctx.Err()
				}
				binary.LittleEndian.PutUint64(groupDigests[8*index:], digest)
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return xxh3.Uint128{}, err
	}
	return xxh3.Hash128(groupDigests), nil
}

// hashGroup requires the export of a version.
func (e *Export) hashGroup(group Group) (uint64, error) {
	entries, err := e.store.readLeaf(e.source.table, group)
	if err != nil {
		return 0, e.store.reportCorruption(fmt.Errorf("hash %v: %w", group.getKey(0), err))
	}
	var noHashes [GroupSize]Hash
	origins, _ := e.planGroup(group, entries, noHashes[:])
	var storedEntries []entry
	for position, stored := range entries {
		switch {
		case origins[position] == originNone, origins[position] == originVersion:
		case e.store.cache.findFrame(group.getKey(position), e.version.sequence).index != 0:
			origins[position] = originCache
		default:
			origins[position], storedEntries = originSegment, append(storedEntries, stored)
		}
	}
	reader, block := e.source.table.openBatchReader(storedEntries, uncachedGapBytes), blockPool.Get().(*[PageSize]byte)
	defer reader.release()
	defer blockPool.Put(block)
	hashes := make([]byte, 0, 8*GroupSize)
	var work yielder
	for position, stored := range entries {
		key := group.getKey(position)
		// ReadPage also repeats a failed read, to find a substitute or to classify the damage.
		if origins[position] != originSegment || reader.readBlock(e.source.table, stored, block[:]) != nil {
			if err := e.version.ReadPage(group.Space, uint32(key), block[:]); err != nil {
				return 0, err
			}
		}
		hashes = binary.LittleEndian.AppendUint64(hashes, uint64(hashBlock(block[:])))
		work.countPage()
	}
	return xxh3.HashSeed(hashes, uint64(group.getKey(0))), nil
}
