package memory

import "sync/atomic"

// Reservation is a share of Requests that has one owner. The zero value is empty.
type Reservation struct{ sizeBytes int64 }

// RaiseTo reports whether the reservation now has at least totalBytes.
func (r *Reservation) RaiseTo(totalBytes int64) bool {
	if totalBytes <= r.sizeBytes {
		return true
	}
	if !Requests.TryAcquire(totalBytes - r.sizeBytes) {
		return false
	}
	r.sizeBytes = totalBytes
	return true
}

// Resize sets the reservation to totalBytes, even beyond the limit.
func (r *Reservation) Resize(totalBytes int64) {
	if totalBytes != r.sizeBytes {
		Requests.Acquire(totalBytes - r.sizeBytes)
		r.sizeBytes = totalBytes
	}
}

// SharedReservation counts an object against Requests once, for as long as it has a holder. It is safe
// for concurrent use.
type SharedReservation struct{ holderCount atomic.Int32 }

// ChangeHolders adds delta, which is 1 or -1, to the number of holders. sizeBytes must be the same in all calls.
func (r *SharedReservation) ChangeHolders(delta, sizeBytes int) {
	switch count := r.holderCount.Add(int32(delta)); {
	case count == 0:
		Requests.Release(int64(sizeBytes))
	case count == 1 && delta > 0:
		Requests.Acquire(int64(sizeBytes))
	}
}
