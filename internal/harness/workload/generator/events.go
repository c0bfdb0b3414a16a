package generator

import (
	"fmt"
	"slices"
	"time"
)

const (
	// EventPeriod is the time after a fault in which its write stalls are listed.
	EventPeriod = 500 * time.Millisecond
	// minListedStall exceeds the usual time between two acknowledged writes under load.
	minListedStall = 5 * time.Millisecond
)

// Event is one step of the recovery from a fault.
type Event struct {
	// Time is in milliseconds since the fault.
	Time        float64 `json:"time_ms"`
	Source      string  `json:"source"`
	Description string  `json:"description"`
}

func newClientEvent(milliseconds float64, format string, arguments ...any) Event {
	return Event{Time: milliseconds, Source: "clients", Description: fmt.Sprintf(format, arguments...)}
}

// recordStall takes the time between a write that was acknowledged at now and the one before. f may be nil.
func (f *Fault) recordStall(stall, now time.Duration) {
	if f == nil || stall < minListedStall || now-f.start > EventPeriod {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.stalls = append(f.stalls, newClientEvent(ToMilliseconds(now-f.start), "write answered after a stall of %.0f ms", ToMilliseconds(stall)))
}

// ListEvents returns what the clients observed, in no order. The run must have stopped.
func (f *Fault) ListEvents() []Event {
	d := f.GetDisturbance()
	return slices.DeleteFunc(append([]Event{
		newClientEvent(f.disconnection.getMilliseconds(), "last connection to the target closed"),
		newClientEvent(d.Reconnection, "last connection replaced, with a dial lag of %.0f ms", d.DialLag),
		newClientEvent(d.TargetClients.End, "backlog of the target's clients drained: %d requests", d.TargetClients.Count),
		newClientEvent(d.OtherClients.End, "backlog of the other clients drained: %d requests", d.OtherClients.Count),
	}, f.stalls...), func(event Event) bool { return event.Time <= 0 })
}
