package changeset

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"quorate/internal/platform/codec"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/patch"
)

const (
	// chunkPages is the number of pages that are computed in parallel before they are written.
	chunkPages = 512
	// pagesPerWorker is the number of pages that repays the start of a worker.
	pagesPerWorker = 128
	// maxBundledBytes bounds the decompressed bundles in the queue, whose memory no caller accounts for.
	maxBundledBytes = 4 << 20
)

var scratchPagePool = sync.Pool{New: func() any { return new([pagestore.PageSize]byte) }}

// Applier applies entries to the writer of a store, whose user commits them. It reads and writes each
// page once for each Flush, however many entries change it. It is not safe for concurrent use.
type Applier struct {
	store      *pagestore.Store
	operations []operation
	// order sorts the operations by page. An element holds the space, the page number and the index
	// in operations, from the highest bit.
	order []uint64
	// chains holds one run of order for each page.
	chains [][]uint64
	pages  [][pagestore.PageSize]byte
	// bundledBytes counts the operations of the queued bodies that have a bundle.
	bundledBytes int
}

// operationIndexBits is the width of the index in an element of Applier.order.
const operationIndexBits = 30

// NewApplier returns an Applier for store.
func NewApplier(store *pagestore.Store) *Applier {
	return &Applier{store: store, pages: make([][pagestore.PageSize]byte, chunkPages)}
}

// Add queues the operations in body, a result of SplitEntry, which must not change until Flush.
func (a *Applier) Add(body []byte) error {
	operationBytes := 0
	err := visitBody(body, func(decoded operation, encoded []byte) error {
		operationBytes += len(encoded)
		if decoded.kind == operationResize {
			return a.resizeSpace(decoded.space, decoded.number)
		}
		pageKey := uint64(decoded.space)<<32 | uint64(decoded.number)
		a.order = append(a.order, pageKey<<operationIndexBits|uint64(len(a.operations)))
		a.operations = append(a.operations, decoded)
		return nil
	})
	if operationBytes != len(body) {
		a.bundledBytes += operationBytes
	}
	if err == nil && a.bundledBytes > maxBundledBytes {
		return a.Flush()
	}
	return err
}

func (a *Applier) resizeSpace(space pagestore.Space, pageCount uint32) error {
	if pageCount < a.store.Writer().PageCount(space) { // Growth cannot affect a queued operation.
		if err := a.Flush(); err != nil {
			return err
		}
	}
	return a.store.Writer().Truncate(space, pageCount)
}

// Rollback discards the queued operations and the writer's uncommitted changes.
func (a *Applier) Rollback() {
	a.clearQueue()
	a.store.Writer().Rollback()
}

func (a *Applier) clearQueue() {
	const maxRetainedOperations = 1 << 16 // Only a replay queues more.
	if cap(a.operations) > maxRetainedOperations {
		a.operations, a.order, a.chains = nil, nil, nil
	}
	clear(a.operations)
	a.bundledBytes = 0
	a.operations, a.order, a.chains = a.operations[:0], a.order[:0], a.chains[:0]
}

// Flush writes the results of the queued operations. The error wraps pagestore.ErrCorrupt if a
// resulting page differs from the leader's. After any error the caller must call Rollback.
func (a *Applier) Flush() error {
	defer a.clearQueue()
	slices.Sort(a.order)
	for start, end := 0, 1; start < len(a.order); end++ {
		if end == len(a.order) || a.order[end]>>operationIndexBits != a.order[start]>>operationIndexBits {
			a.chains = append(a.chains, a.order[start:end])
			start = end
		}
	}
	for chains := range slices.Chunk(a.chains, chunkPages) {
		if err := a.computePages(chains); err != nil {
			return err
		}
		for position, chain := range chains {
			target := a.getOperation(chain[0])
			if err := a.store.Writer().WritePage(target.space, target.number, a.pages[position][:]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (a *Applier) getOperation(element uint64) *operation {
	return &a.operations[element%(1<<operationIndexBits)]
}

// computePages stores the result of each chain in a.pages.
func (a *Applier) computePages(chains [][]uint64) error {
	var workers errgroup.Group
	for first := pagesPerWorker; first < len(chains); first += pagesPerWorker {
		workers.Go(func() error {
			return a.computeShare(chains[first:min(first+pagesPerWorker, len(chains))], a.pages[first:])
		})
	}
	return cmp.Or(a.computeShare(chains[:min(pagesPerWorker, len(chains))], a.pages), workers.Wait())
}

// computeShare stores the result of each of at most pagesPerWorker chains in results.
func (a *Applier) computeShare(chains [][]uint64, results [][pagestore.PageSize]byte) error {
	bases := make([]pagestore.PageID, 0, pagesPerWorker)
	for _, chain := range chains {
		if first := a.getOperation(chain[0]); first.kind == operationPatch {
			bases = append(bases, pagestore.PageID{Space: first.space, Number: first.number})
		}
	}
	a.store.Writer().LoadPages(bases)
	scratch := scratchPagePool.Get().(*[pagestore.PageSize]byte)
	defer scratchPagePool.Put(scratch)
	for position, chain := range chains {
		if err := a.computePage(chain, results[position][:], scratch[:]); err != nil {
			return err
		}
	}
	return nil
}

// computePage runs the operations of one page and verifies the result, which it leaves in result.
func (a *Applier) computePage(chain []uint64, result, scratch []byte) error {
	current, next := result, scratch
	if len(chain)%2 == 1 { // The two buffers alternate.
		current, next = scratch, result
	}
	step := a.getOperation(chain[0])
	if step.kind == operationPatch {
		if err := a.store.Writer().ReadPage(step.space, step.number, current); err != nil {
			return err
		}
	}
	for _, element := range chain {
		step = a.getOperation(element)
		if err := step.buildPage(current, next); err != nil {
			return fmt.Errorf("page %d of space %d: %w", step.number, step.space, err)
		}
		current, next = next, current
	}
	if hash := xxh3.Hash(result); hash != step.hash {
		return fmt.Errorf("%w: page %d of space %d has hash %016x after its patch, and %016x on the leader",
			pagestore.ErrCorrupt, step.number, step.space, hash, step.hash)
	}
	return nil
}

func (o *operation) buildPage(base, destination []byte) error {
	if o.kind == operationPatch {
		return patch.Apply(base, o.content, destination)
	}
	if length, _ := s2.DecodedLen(o.content); length != pagestore.PageSize {
		return fmt.Errorf("%w: image of %d bytes", codec.ErrMalformed, length)
	}
	if _, err := s2.Decode(destination, o.content); err != nil {
		return fmt.Errorf("%w: %w", codec.ErrMalformed, err)
	}
	return nil
}
