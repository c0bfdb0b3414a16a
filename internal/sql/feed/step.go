package feed

import (
	"quorate/internal/query/change"
	"quorate/internal/sql/database"
	"quorate/internal/sql/fileformat"
	"quorate/internal/storage/changeset"
	"quorate/internal/storage/pagestore"
)

// Step is one changeset.
type Step struct {
	Index            uint64
	UnixMilliseconds int64
	// Before and After must stay pinned while the step is decoded.
	Before, After *pagestore.Version
	// Targets has the operations of the changeset.
	Targets []changeset.Target
	// Slots are those of Before. The decoder recognizes an unchanged slice by its address.
	Slots []change.Slot
}

// version is the SQLite file of one version of the store.
type version struct {
	*fileformat.File
	pages       *database.LivePages
	state       database.State
	redirection *database.Redirection
}

func openVersion(source *database.Database, pinned *pagestore.Version) (opened version, err error) {
	if opened.pages, opened.state, err = source.OpenLivePages(pinned); err != nil {
		return opened, err
	}
	opened.redirection = opened.pages.Redirection()
	opened.File, err = fileformat.Open(opened.pages)
	return opened, err
}

// appendChangedPages appends at least each page of before that differs in after. A long write stores pages in earlier changesets,
// but no tree has those until it ends.
func appendChangedPages(changed []uint32, before, after *version, targets []changeset.Target) []uint32 {
	liveSpace, lowestCount := after.state.LiveSpace(), min(before.pages.PageCount(), after.pages.PageCount())
	if liveSpace != before.state.LiveSpace() { // A restore has replaced the file.
		lowestCount = 0
	}
	for _, target := range targets {
		switch {
		case target.Space == liveSpace && target.IsResize:
			lowestCount = min(lowestCount, target.Number)
		case target.Space == liveSpace:
			changed = append(changed, target.Number)
		case target.Space == after.state.StagingSpace() && !target.IsResize:
			if number, isRedirected := after.redirection.FindLivePage(target.Number); isRedirected {
				changed = append(changed, number)
			}
		}
	}
	for number := lowestCount; number < before.pages.PageCount(); number++ {
		changed = append(changed, number)
	}
	// A redirection ends once the live pages equal their staged copies, so only its start changes pages.
	if after.redirection != nil && !after.redirection.IsSameAs(before.redirection) {
		for number := range after.redirection.Pages.EachSet() {
			changed = append(changed, uint32(number))
		}
	}
	return changed
}
