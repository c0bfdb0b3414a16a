package pagestore

import (
	"context"
	"errors"
	"fmt"
)

// ErrInvalidTransfer is wrapped by errors about received pages. It implies no local damage.
var ErrInvalidTransfer = errors.New("invalid page transfer")

// Import replaces the content of a store by that of another store's Export. Each group passes through
// InspectGroup, IncomingGroup.SetPages and StoreGroup; then Install publishes the result. Checkpoints
// wait until Close. Only InspectGroup is safe for concurrent use.
type Import struct {
	store       *Store
	description Description
	unlock      func()
	// sources are the local tables whose pages can be reused, in order of preference.
	sources []*table
	// editor extends the staging table, which shares no node with another table, so that an import
	// also repairs damaged nodes. It is nil after Install or an error of StoreGroup.
	editor       *editor
	storedCounts PageCounts
}

// IncomingGroup is a group whose local pages have been verified.
type IncomingGroup struct {
	Group
	localEntries []storedBlock // Empty for a page that is unwritten or unreadable.
	pages        []StoredPage
}

// BeginImport starts to import the version with description. The caller must close the import.
func (s *Store) BeginImport(ctx context.Context, description Description) (*Import, error) {
	unlock, err := s.lockDiskUrgently(ctx) // The sender paces a transfer.
	if err != nil {
		return nil, err
	}
	if err := s.removeUnusedSegments(ctx); err != nil {
		unlock()
		return nil, err
	}
	staging := s.staging
	if staging == nil {
		staging = &table{}
	}
	s.staging = nil
	if description.PageCounts.IsLarge() {
		s.segments.stepBytes = largeImportStepBytes
	}
	latest := s.latest.Load()
	return &Import{
		store:       s,
		description: description,
		unlock:      unlock,
		sources:     []*table{staging.bypassDeltaCache(), latest.base.bypassDeltaCache()},
		// Cancellation must not prevent Close from keeping the received pages.
		editor: s.newEditor(context.WithoutCancel(ctx), staging, latest.sequence+1),
	}, nil
}

// InspectGroup reads and verifies the local copies of the pages of group. A page that cannot be read,
// for whatever reason, counts as absent and is therefore transferred.
func (i *Import) InspectGroup(group Group) *IncomingGroup {
	incoming := &IncomingGroup{Group: group, localEntries: make([]storedBlock, group.PageCount)}
	block := make([]byte, PageSize)
	for _, source := range i.sources {
		entries, err := i.store.readLeaf(source, group)
		if err != nil {
			continue
		}
		reader := source.openBatchReader(entries, uncachedGapBytes)
		for position, stored := range entries {
			if !stored.isEmpty() && incoming.localEntries[position].isEmpty() && reader.readBlock(source, stored, block) == nil {
				incoming.localEntries[position] = storedBlock{stored, reader.header.base}
			}
		}
		reader.release()
	}
	return incoming
}

// LocalHashes returns the hash of the intact local copy of each page, or 0 if there is none.
func (g *IncomingGroup) LocalHashes() []Hash {
	hashes := make([]Hash, len(g.localEntries))
	for position, stored := range g.localEntries {
		hashes[position] = stored.hash
	}
	for position, page := range g.pages {
		if len(page.Record) > 0 {
			hashes[position] = page.Hash
		}
	}
	return hashes
}

// SetPages verifies the sender's answer to LocalHashes and keeps pages until StoreGroup. They count
// as local copies if the exchange is repeated with another sender, whose answer then takes precedence.
func (g *IncomingGroup) SetPages(pages []StoredPage) error {
	if len(pages) != g.PageCount {
		return fmt.Errorf("%w: group has %d pages, expected %d", ErrInvalidTransfer, len(pages), g.PageCount)
	}
	block := make([]byte, PageSize)
	for position, page := range pages {
		if len(page.Record) == 0 && g.pages != nil && page.Hash == g.pages[position].Hash {
			pages[position] = g.pages[position]
			continue
		}
		if len(page.Record) == 0 && (page.Hash == 0 || page.Hash == g.localEntries[position].hash) {
			continue
		}
		if err := decodeRecord(page.Record, page.Hash, block); err != nil {
			return fmt.Errorf("%w: %v: %w", ErrInvalidTransfer, g.getKey(position), err)
		}
	}
	g.pages = pages
	return nil
}

// StoreGroup writes the received pages of group. The groups of a space must be stored in order.
func (i *Import) StoreGroup(group *IncomingGroup) error {
	if expectedNumber := i.storedCounts[group.Space]; group.FirstNumber != expectedNumber {
		return fmt.Errorf("%w: group starts at %v, expected page %d", ErrInvalidTransfer, group.getKey(0), expectedNumber)
	}
	for position, page := range group.pages {
		var err error
		switch key := group.getKey(position); {
		case len(page.Record) > 0:
			err = i.editor.storeRecord(key, page.Hash, page.Record)
		case page.Hash == 0:
			err = i.editor.setEntry(0, key, storedBlock{})
		default:
			err = i.editor.setEntry(0, key, group.localEntries[position])
		}
		if err != nil {
			i.editor = nil
			return fmt.Errorf("import %v: %w", group.getKey(position), err)
		}
		i.storedCounts[group.Space]++
	}
	return nil
}

// Install atomically makes the imported version the last checkpoint and the latest version. It
// discards the unpublished changes of the writer, which must be idle. Pinned versions stay valid.
func (i *Import) Install(ctx context.Context) error {
	if i.storedCounts != i.description.PageCounts {
		return fmt.Errorf("%w: stored %v pages, expected %v", ErrInvalidTransfer, i.storedCounts, i.description.PageCounts)
	}
	s := i.store
	i.editor.result.sequence = s.writer.pending.sequence
	err := i.finishStaging()
	if err == nil {
		err = s.commitCheckpoint(ctx, checkpoint{i.description, s.staging})
	}
	if err != nil {
		return fmt.Errorf("install index %d: %w", i.description.Index, err)
	}
	s.staging = nil
	s.writer.publishCheckpoint(s.durable)
	return nil
}

// finishStaging makes the editor's table the staging table.
func (i *Import) finishStaging() (err error) {
	tableEditor := i.editor
	i.editor = nil
	if err := tableEditor.truncateSpaces(i.description.PageCounts); err != nil {
		return err
	}
	i.store.staging, err = tableEditor.finishTable()
	return err
}

// Close ends the import. Without Install, the stored groups remain available to the next import,
// until the store is closed or checkpoints a later commit.
func (i *Import) Close() error {
	defer i.unlock()
	i.store.segments.stepBytes = writeStepBytes
	if i.editor == nil {
		return nil
	}
	return i.finishStaging()
}

// publishCheckpoint publishes installed, whose table has the pending sequence.
func (w *Writer) publishCheckpoint(installed checkpoint) {
	w.Rollback()
	for space := range Space(SpaceCount) {
		w.discardPages(space, 0)
	}
	w.store.mutex.Lock()
	w.pending.pageCounts = installed.description.PageCounts
	w.pending.base, w.pending.baseLimits = installed.table, installed.description.PageCounts
	w.store.mutex.Unlock()
	w.store.publishChange(w.sealChange(), &label{installed.description.Index, installed.description.Metadata})
}
