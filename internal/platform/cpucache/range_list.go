package cpucache

import "unsafe"

// maxRangeBytes is the part of one range that a RangeList prefetches.
const maxRangeBytes = 384

// RangeList holds the first few ranges of memory that are added to it, for another goroutine to prefetch.
type RangeList struct {
	addresses [10]unsafe.Pointer
	lengths   [10]uint16
	count     uint8
}

// IsFull reports whether l ignores further ranges.
func (l *RangeList) IsFull() bool { return int(l.count) == len(l.addresses) }

func (l *RangeList) addRange(address unsafe.Pointer, length uintptr) {
	if length > 0 && !l.IsFull() {
		l.addresses[l.count], l.lengths[l.count] = address, uint16(min(length, maxRangeBytes))
		l.count++
	}
}

// AddSlice adds the elements of values to list.
func AddSlice[Value any](list *RangeList, values []Value) {
	list.addRange(unsafe.Pointer(unsafe.SliceData(values)), uintptr(len(values))*unsafe.Sizeof(values[0]))
}

// AddString adds the bytes of text.
func (l *RangeList) AddString(text string) {
	l.addRange(unsafe.Pointer(unsafe.StringData(text)), uintptr(len(text)))
}

// Prefetch is like PrefetchValue for each range.
func (l *RangeList) Prefetch() {
	for index, address := range l.addresses[:l.count] {
		prefetchRange(address, uintptr(l.lengths[index]))
	}
}
