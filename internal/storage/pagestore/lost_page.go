package pagestore

import (
	"errors"
	"fmt"
)

// ErrPageLost is wrapped by the error for a damaged page that Options.CheckPageLoss has declared lost.
// Options.OnCorrupt is not called for it.
var ErrPageLost = errors.New("lost page")

// PageState says whether a store can supply a page. Its values are part of the peer protocol.
type PageState uint8

const (
	// PageAbsent is beyond the end of its space.
	PageAbsent PageState = iota
	// PageDamaged has an unreadable record and no substitute.
	PageDamaged
	// PageSubstituted has an unreadable record, and a substitute in memory.
	PageSubstituted
	// PageIntact has a valid record, or has changed since its record was written.
	PageIntact
)

// InspectPage reads the record of page in the latest version, and reports no damage. If only the cache still has the
// content, that becomes its substitute. storedHash is 0 if the page table is unreadable too.
func (s *Store) InspectPage(page PageID) (state PageState, storedHash Hash) {
	version := s.Acquire()
	defer version.Release()
	if page.Space >= SpaceCount || page.Number >= version.PageCount(page.Space) {
		return PageAbsent, 0
	}
	s.mutex.Lock()
	base, baseLimits := version.base, version.baseLimits
	base.pinCount++
	s.mutex.Unlock()
	defer s.unpinTable(base)

	key, content := makePageKey(page.Space, page.Number), make([]byte, PageSize)
	stored, err := s.findEntry(base, key, 0)
	if !key.isWithin(baseLimits) || err == nil && base.bypassDeltaCache().readBlock(stored, content) == nil {
		return PageIntact, stored.hash
	}
	if err != nil {
		return PageDamaged, 0
	}
	if version.ReadCachedPage(page, content) || base.readBlock(stored, content) == nil {
		if hashBlock(content) != stored.hash {
			return PageIntact, stored.hash
		}
		s.AddSubstitute(content)
	}
	if s.copySubstitute(stored, content) {
		return PageSubstituted, stored.hash
	}
	return PageDamaged, stored.hash
}

// HashPage returns the hash that the page table holds for content.
func HashPage(content []byte) Hash { return hashBlock(content) }

// AddSubstitute makes reads and exports use content for any unreadable page with its hash, until the store closes.
// An import still counts such a page as missing.
func (s *Store) AddSubstitute(content []byte) {
	s.substitutes.Store(hashBlock(content), new([PageSize]byte(content)))
}

func (s *Store) copySubstitute(stored entry, destination []byte) bool {
	content, found := s.substitutes.Load(stored.hash)
	if found {
		copy(destination, content.(*[PageSize]byte)[:])
	}
	return found
}

// markPageLoss returns err, the failure to read the page key, and wraps ErrPageLost too if no repair is possible.
// It may block.
func (s *Store) markPageLoss(key pageKey, err error) error {
	if !IsDamage(err) || s.options.CheckPageLoss == nil {
		return err
	}
	if loss := s.options.CheckPageLoss(PageID{Space(key >> 32), uint32(key)}); loss != nil {
		return fmt.Errorf("%w: %w: %w", ErrPageLost, loss, err)
	}
	return err
}
