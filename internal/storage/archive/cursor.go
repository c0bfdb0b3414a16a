package archive

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"quorate/internal/platform/codec"
)

// maxCursorCount leaves room for the histories of two archives during a change of the URL.
const maxCursorCount = 8

// Cursor is a cluster's position in one history. The leader commits it to the log before each upload, so every log
// that holds a Cursor also holds the entries that the history has up to ClaimedIndex.
type Cursor struct {
	// HistoryKey is the result of History.GetKey.
	HistoryKey uint64
	// TimelineID is that of the log that writes the history. A clone or an old image of the disks begins another timeline.
	TimelineID uint64
	// The history has the entries up to ArchivedIndex, and may have those up to ClaimedIndex. ArchivedIndex is 0
	// until the history's bridge is complete.
	ArchivedIndex, ClaimedIndex uint64
}

// Cursors is immutable. It holds the last Cursor of each recent history, and the most recent one last.
type Cursors []Cursor

// GetKey identifies h among the histories of all archives, whose names can be equal. It is 0 if the head is damaged.
func (h *History) GetKey() uint64 {
	if h.HeadError != nil {
		return 0
	}
	return xxh3.HashString(fmt.Sprint(h.ID, " ", h.Head.StartIndex, h.Head.StartTime.UnixMilli()))
}

// FindCursor returns the Cursor of history.
func (c Cursors) FindCursor(history *History) (_ Cursor, found bool) {
	key := history.GetKey()
	for _, cursor := range c {
		if cursor.HistoryKey == key {
			return cursor, true
		}
	}
	return Cursor{}, false
}

// WithCursor returns the result of applying the log entry at entryIndex, which holds cursor. An entry that directly follows
// ClaimedIndex claims itself, so an idle cluster needs no further cursor to archive it.
func (c Cursors) WithCursor(cursor Cursor, entryIndex uint64) Cursors {
	if entryIndex == cursor.ClaimedIndex+1 {
		cursor.ClaimedIndex = entryIndex
	}
	others := slices.DeleteFunc(slices.Clone(c), func(other Cursor) bool { return other.HistoryKey == cursor.HistoryKey })
	return append(others[max(len(others)+1-maxCursorCount, 0):], cursor)
}

// AppendTo appends the encoding of c.
func (c Cursors) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(c)))
	for _, cursor := range c {
		buffer = appendUints(buffer, cursor.HistoryKey, cursor.TimelineID, cursor.ArchivedIndex, cursor.ClaimedIndex)
	}
	return buffer
}

// ReadCursors is the inverse of Cursors.AppendTo.
func ReadCursors(reader *codec.Reader) (cursors Cursors) {
	for range reader.ReadCount() {
		cursors = append(cursors, Cursor{reader.ReadUint(), reader.ReadUint(), reader.ReadUint(), reader.ReadUint()})
	}
	return cursors
}
