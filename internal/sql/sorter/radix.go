package sorter

import (
	"math/bits"
	"slices"
)

// minRadixItemCount is the number of items below which comparisons are faster than a distribution.
const minRadixItemCount = 48

// sortItems distributes items by the first eight bits in which their prefixes differ, and sorts each group in turn.
// spare has the length of items.
func (b *Buffer) sortItems(items, spare []item) {
	var highDifference, lowDifference uint64
	if len(items) >= minRadixItemCount {
		for _, next := range items {
			highDifference |= next.prefix.High ^ items[0].prefix.High
			lowDifference |= next.prefix.Low ^ items[0].prefix.Low
		}
	}
	if highDifference|lowDifference == 0 {
		slices.SortFunc(items, b.compareItems)
		return
	}
	usesHigh, difference := highDifference != 0, highDifference
	if !usesHigh {
		difference = lowDifference
	}
	shift := max(bits.Len64(difference)-8, 0)
	getDigit := func(source *item) uint8 {
		if usesHigh {
			return uint8(source.prefix.High >> shift)
		}
		return uint8(source.prefix.Low >> shift)
	}
	var offsets [256]int
	for index := range items {
		offsets[getDigit(&items[index])]++
	}
	for digit, start := 0, 0; digit < len(offsets); digit++ {
		offsets[digit], start = start, start+offsets[digit]
	}
	for index := range items {
		digit := getDigit(&items[index])
		spare[offsets[digit]] = items[index]
		offsets[digit]++
	}
	copy(items, spare)
	start := 0
	for _, end := range offsets {
		if end-start > 1 {
			b.sortItems(items[start:end], spare[start:end])
		}
		start = end
	}
}
