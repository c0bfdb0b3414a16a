package generator

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// DelayThreshold is the latency above which a request counts as delayed.
	DelayThreshold = 10 * time.Millisecond
	// quietPeriod ends a disturbance: no request that is scheduled within it is delayed.
	quietPeriod = 200 * time.Millisecond
	// Delayed requests are grouped by their scheduled time. The last bucket takes all later ones.
	delayBucketWidth, delayBucketCount = 20 * time.Millisecond, 1000
)

// Disturbance is the effect of one fault on the clients. Its times are in milliseconds since the fault.
type Disturbance struct {
	// TargetClients covers the requests on the connections that the fault's target had, and on their replacements.
	TargetClients Delays `json:"target_clients"`
	OtherClients  Delays `json:"other_clients"`
	// LaterCount is the number of delayed requests between the disturbance and the next fault.
	LaterCount int64 `json:"later_delayed_requests"`
	// Reconnection is the time at which the last of the target's broken connections was replaced.
	Reconnection float64 `json:"reconnection_ms"`
	// DialLag is the generator's own longest delay in starting one of those connections.
	DialLag float64 `json:"dial_lag_ms"`
}

// Delays describes the requests of a disturbance whose latency exceeded DelayThreshold.
type Delays struct {
	Count int64 `json:"delayed_requests"`
	// End is the time at which the last of them ended.
	End float64 `json:"end_ms"`
}

// Fault collects the delays from its start until that of the next fault. It is safe for concurrent use.
type Fault struct {
	start                                time.Duration
	addresses                            []string
	buckets                              [delayBucketCount]struct{ target, other delayBucket }
	disconnection, reconnection, dialLag atomicMaximum

	mutex  sync.Mutex
	stalls []Event
}

type delayBucket struct {
	count atomic.Int64
	end   atomicMaximum
}

type atomicMaximum struct{ atomic.Int64 }

func (m *atomicMaximum) raiseTo(value time.Duration) {
	for current := m.Load(); int64(value) > current && !m.CompareAndSwap(current, int64(value)); {
		current = m.Load()
	}
}

func (m *atomicMaximum) getMilliseconds() float64 { return ToMilliseconds(time.Duration(m.Load())) }

// BeginFault must directly precede a fault of the servers at addresses.
func (r *Run) BeginFault(addresses ...string) *Fault {
	fault := &Fault{addresses: addresses}
	fault.start = r.GetElapsed()
	r.fault.Store(fault)
	return fault
}

// affects reports whether slot has, or has lost, a connection to the target. f may be nil.
func (f *Fault) affects(slot *slot) bool {
	return f != nil && (slot.fault == f || slot.connection != nil && slices.Contains(f.addresses, slot.connection.address))
}

// recordRequest takes a request that ended at time now. f may be nil.
func (f *Fault) recordRequest(ended *request, now time.Duration) {
	if f == nil || now-ended.scheduledAt <= DelayThreshold || now < f.start {
		return
	}
	buckets := &f.buckets[min(max(ended.scheduledAt-f.start, 0)/delayBucketWidth, delayBucketCount-1)]
	bucket := &buckets.other
	if ended.fault == f {
		bucket = &buckets.target
	}
	bucket.count.Add(1)
	bucket.end.raiseTo(now - f.start)
}

// GetDisturbance is complete once the run has stopped.
func (f *Fault) GetDisturbance() Disturbance {
	d := Disturbance{Reconnection: f.reconnection.getMilliseconds(), DialLag: f.dialLag.getMilliseconds()}
	for index := range f.buckets {
		buckets := &f.buckets[index]
		if ToMilliseconds(time.Duration(index)*delayBucketWidth-quietPeriod) > max(d.TargetClients.End, d.OtherClients.End) {
			d.LaterCount += buckets.target.count.Load() + buckets.other.count.Load()
			continue
		}
		d.TargetClients.addBucket(&buckets.target)
		d.OtherClients.addBucket(&buckets.other)
	}
	return d
}

func (d *Delays) addBucket(bucket *delayBucket) {
	d.Count, d.End = d.Count+bucket.count.Load(), max(d.End, bucket.end.getMilliseconds())
}
