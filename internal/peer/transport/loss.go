package transport

import (
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// SegmentCounts are totals of the TCP segments with data that this process has sent on its message connections.
// They restart with a connection.
type SegmentCounts struct {
	// LostCount omits the retransmissions that the peer has reported as duplicates, so it can fall.
	SentCount, LostCount int64
}

// segmentSource is the current socket of an outbox, for other goroutines than the one that has its claim.
type segmentSource struct{ socket atomic.Pointer[socket] }

func (s *segmentSource) addCounts(counts *SegmentCounts) {
	current := s.socket.Load()
	if current == nil {
		return
	}
	_ = current.raw.Control(func(descriptor uintptr) { // A closed socket adds nothing.
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			counts.SentCount += int64(info.Data_segs_out)
			counts.LostCount += int64(info.Total_retrans) - int64(info.Dsack_dups)
		}
	})
}

// CountSegments returns the counts of the connections to address.
func (t *Transport) CountSegments(address string) (counts SegmentCounts) {
	t.mutex.Lock()
	outboxes := [...]*outbox{t.outboxes[outboxKey{address, StreamControl}], t.outboxes[outboxKey{address, StreamBulk}]}
	t.mutex.Unlock()
	for _, found := range outboxes {
		if found != nil {
			found.segments.addCounts(&counts)
		}
	}
	return counts
}
