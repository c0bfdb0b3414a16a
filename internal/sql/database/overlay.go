package database

import "quorate/internal/storage/pagestore"

// overlayPages is the database of a version plus private changes. SQLite writes to it when the changes of a
// transaction exceed its page cache, and when the transaction is suspended.
type overlayPages struct {
	LivePages
	pageCount uint32
	changed   *PrivatePages
	// hasNewWrites says that the session's open transaction has written to changed.
	hasNewWrites bool
	// onRead, if set, is called for each page of the version that is read.
	onRead func()
	// onMiss, if set, is called for each such page that the store has not cached. Its error fails the read.
	onMiss func(pagestore.PageID) error
}

func (p *overlayPages) PageCount() uint32 { return p.pageCount }

func (p *overlayPages) ReadPage(number uint32, destination []byte) error {
	if p.changed.Contains(number) {
		return p.changed.ReadPage(number, destination)
	}
	if p.onRead != nil {
		p.onRead()
	}
	if p.onMiss != nil {
		stored := p.locatePage(number)
		if p.version.ReadCachedPage(stored, destination) {
			return nil
		}
		if err := p.onMiss(stored); err != nil {
			return err
		}
	}
	return p.LivePages.ReadPage(number, destination)
}

func (p *overlayPages) WritePage(number uint32, source []byte) error {
	p.pageCount, p.hasNewWrites = max(p.pageCount, number+1), true
	return p.changed.WritePage(number, source)
}

func (p *overlayPages) Truncate(pageCount uint32) error {
	p.pageCount = pageCount
	return nil
}
