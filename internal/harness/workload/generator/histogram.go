package generator

import (
	"math"
	"math/bits"
	"time"
)

// subBucketBits gives each power of two 64 buckets, so a bucket is at most 1.6% wide.
const subBucketBits = 6

// Histogram counts durations of up to 71 minutes with a resolution of one microsecond.
type Histogram struct {
	counts  [(33 - subBucketBits) << subBucketBits]int64
	total   int64
	maximum time.Duration
}

// Distribution summarizes a histogram in milliseconds. Percentiles are rounded up.
type Distribution struct {
	Count   int64   `json:"count"`
	P50     float64 `json:"p50_ms"`
	P99     float64 `json:"p99_ms"`
	P999    float64 `json:"p999_ms"`
	Maximum float64 `json:"max_ms"`
}

// ToMilliseconds converts duration, which it rounds to microseconds.
func ToMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

// AddDuration counts one duration.
func (h *Histogram) AddDuration(duration time.Duration) {
	microseconds := uint32(min(max(duration.Microseconds(), 0), math.MaxUint32))
	shift := max(bits.Len32(microseconds)-subBucketBits-1, 0)
	h.counts[shift<<subBucketBits+int(microseconds>>shift)]++
	h.total++
	h.maximum = max(h.maximum, duration)
}

// AddHistogram counts the durations of other.
func (h *Histogram) AddHistogram(other *Histogram) {
	for index, count := range &other.counts {
		h.counts[index] += count
	}
	h.total += other.total
	h.maximum = max(h.maximum, other.maximum)
}

// GetDistribution returns the count, the percentiles and the maximum.
func (h *Histogram) GetDistribution() Distribution {
	return Distribution{h.total, h.getQuantile(0.5), h.getQuantile(0.99), h.getQuantile(0.999), ToMilliseconds(h.maximum)}
}

func (h *Histogram) getQuantile(fraction float64) (milliseconds float64) {
	remaining, index := int64(math.Ceil(fraction*float64(h.total))), 0
	for ; remaining > h.counts[index]; index++ {
		remaining -= h.counts[index]
	}
	shift := max(index>>subBucketBits-1, 0)
	upperBound := time.Duration((index-shift<<subBucketBits+1)<<shift-1) * time.Microsecond
	return ToMilliseconds(min(upperBound, h.maximum))
}
