package archive

import (
	"context"
	"slices"
)

// listSegmentNames returns the names in directory from minimumIndex on. A store returns 1,000 names for each request, and a busy
// week has over a million, so it divides the indexes that remain after the first request among concurrent listings.
func (h *History) listSegmentNames(ctx context.Context, directory string, minimumIndex uint64) ([]string, error) {
	names, hasMore, err := h.archive.listPage(ctx, directory, formatIndex(minimumIndex))
	if err != nil || !hasMore {
		return names, err
	}
	type nameRange struct{ after, before string }
	ranges := []nameRange{{after: names[len(names)-1]}}
	if fields := parseNumbers(ranges[0].after, segmentFieldCount); fields != nil && fields[0] < h.Head.LastIndex {
		for step, count := (h.Head.LastIndex-fields[0])/parallelRequestCount, uint64(1); step > 0 && count < parallelRequestCount; count++ {
			limit := formatIndex(fields[0] + count*step) // No name equals it.
			ranges = append(ranges, nameRange{after: limit})
			ranges[count-1].before = limit
		}
	}
	err = fetchInOrder(ctx, ranges, func(ctx context.Context, listed nameRange) (inRange []string, _ error) {
		for {
			page, hasMore, err := h.archive.listPage(ctx, directory, listed.after)
			if end, _ := slices.BinarySearch(page, listed.before); listed.before != "" && end < len(page) {
				page, hasMore = page[:end], false
			}
			if inRange = append(inRange, page...); err != nil || !hasMore {
				return inRange, err
			}
			listed.after = page[len(page)-1]
		}
	}, func(_ nameRange, inRange []string) error {
		names = append(names, inRange...)
		return nil
	})
	return names, err
}
