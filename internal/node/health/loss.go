package health

import (
	"slices"

	"quorate/internal/consensus/placement"
	"quorate/internal/peer/transport"
)

const (
	// lossHistoryLength is the number of intervals that a loss rate covers.
	lossHistoryLength = 20
	// minSegmentCount keeps one loss on a new connection from counting as a high rate.
	minSegmentCount = 40
)

// lossSensor has the recent counts for each peer address, oldest first.
type lossSensor map[string][]transport.SegmentCounts

// measureRates runs once in each interval, and returns the next sensor.
func (s lossSensor) measureRates(members []placement.Member, countSegments func(string) transport.SegmentCounts) (lossSensor, map[string]float64) {
	next, rates := make(lossSensor, len(members)), make(map[string]float64, len(members))
	for offset := range members {
		address := members[offset].PeerAddress
		history, current := s[address], countSegments(address)
		if len(history) > 0 && current.SentCount < history[len(history)-1].SentCount { // A connection has ended.
			history = nil
		}
		history = append(slices.Delete(history, 0, max(len(history)-lossHistoryLength, 0)), current)
		next[address] = history
		rates[address] = float64(max(current.LostCount-history[0].LostCount, 0)) / float64(max(current.SentCount-history[0].SentCount, minSegmentCount))
	}
	return next, rates
}
