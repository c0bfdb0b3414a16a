package archive

import (
	"context"
	"slices"
	"time"
)

// listNewestHeads returns the last names in the directory of heads. That is usually one name. A replica of the bucket may never
// receive the deletions, and then gains 172,800 names a day, so a listing that needs several pages becomes a binary search.
func (h *History) listNewestHeads(ctx context.Context) (newest []string, _ error) {
	const nameLimit = 1e16
	// No name after high exists. The names are times, so the search begins with the present.
	low, high, next := uint64(0), uint64(nameLimit), uint64(0)
	for startAfter := ""; ; startAfter = formatIndex(next) {
		names, hasMore, err := h.archive.listPage(ctx, h.joinName(headDirectory), startAfter)
		if err != nil {
			return nil, err
		}
		names = slices.DeleteFunc(names, func(name string) bool { return parseNumbers(name, 1) == nil })
		switch {
		case len(names) > 0 && !hasMore:
			return names, nil
		case len(names) > 0:
			newest, low = names, parseNumbers(names[len(names)-1], 1)[0]
		case next == low:
			return newest, nil
		default:
			high = next
		}
		next = low + (max(high, low)-low)/2
		if now := uint64(time.Now().UnixMicro()); low < now && now < next {
			next = now
		}
	}
}
