package snapshot

import (
	"errors"
	"fmt"
	"slices"

	"quorate/internal/storage/pagestore"
)

var (
	errUnreadablePage   = errors.New("the source cannot read a page")
	errUnverifiedDamage = errors.New("a record that the source has not verified is invalid")
)

// groupHistory is what the answers that were not stored have left of a group. Copies share heldPages, which never changes.
type groupHistory struct {
	// needsVerification asks sources to verify their records, so that they find and name their damaged pages.
	needsVerification bool
	// heldPages is nil, or has the pages of the last answer. The next source is asked only for those that are unreadable.
	heldPages []pagestore.StoredPage
}

func (h *groupHistory) encodeRequest(group *pagestore.IncomingGroup) *message {
	hashes := group.LocalHashes()
	for position, held := range h.heldPages {
		if len(held.Record) > 0 {
			hashes[position] = held.Hash
		}
	}
	if h.needsVerification {
		return encodeHashes(kindHashes, group.Group, hashes)
	}
	return encodeHashes(kindUnverifiedHashes, group.Group, hashes)
}

func encodeHashes(kind messageKind, group pagestore.Group, hashes []pagestore.Hash) *message {
	encoded := newMessage(kind)
	encoded.content = appendGroup(encoded.content, group)
	for _, hash := range hashes {
		encoded.content = appendHash(encoded.content, hash)
	}
	return encoded
}

// verifyAnswer gives group the pages of reply, which alias it, and returns the number of their records. It accepts lost
// pages only if isLastSource is set. With errUnreadablePage, it updates h for the next request.
func (h *groupHistory) verifyAnswer(group *pagestore.IncomingGroup, reply *message, isLastSource bool) (recordCount int64, err error) {
	if err := decompressPages(reply); err != nil {
		return 0, err
	}
	pages, err := decodePages(reply.payload(), group.Group)
	if err != nil {
		return 0, err
	}
	for position, held := range h.heldPages {
		if len(held.Record) > 0 && held.Hash == pages[position].Hash {
			pages[position] = held
		}
	}
	if slices.ContainsFunc(pages, func(page pagestore.StoredPage) bool { return page.IsUnreadable && (!page.IsLost || !isLastSource) }) {
		for position := range pages {
			pages[position].Record = slices.Clone(pages[position].Record)
		}
		h.heldPages = pages
		return 0, errUnreadablePage
	}
	recordCount = countRecords(pages)
	if err = group.SetPages(pages); err != nil && !h.needsVerification {
		err = fmt.Errorf("%w: %w", errUnverifiedDamage, err)
	}
	return recordCount, err
}

func countRecords(pages []pagestore.StoredPage) (recordCount int64) {
	for _, page := range pages {
		if len(page.Record) > 0 {
			recordCount++
		}
	}
	return recordCount
}
