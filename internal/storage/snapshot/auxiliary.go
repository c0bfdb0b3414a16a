package snapshot

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"quorate/internal/storage/pagestore"
)

// auxiliaryTimeoutDivisor shortens the idle timeout of an auxiliary source, so that the receiver
// abandons a silent one before the primary source's timeout expires.
const auxiliaryTimeoutDivisor = 5

// Dialer connects to a source. ctx limits only the call.
type Dialer func(ctx context.Context) (net.Conn, error)

// auxiliarySource sends one stripe of its own checkpoint, whatever its index. The receiver offers those
// pages to the primary source as local copies, so they are used only where the checkpoints agree.
type auxiliarySource struct {
	stream    *stream
	hasFailed atomic.Bool
}

// abandon leaves the rest of the stripe to the primary source.
func (a *auxiliarySource) abandon() {
	a.hasFailed.Store(true)
	_ = a.stream.connection.Close()
}

// connectAuxiliaries gives a stripe to each auxiliary source that answers. The primary source has the last.
func (r *receiver) connectAuxiliaries(pageCounts pagestore.PageCounts) {
	timeout := r.stream.idleTimeout / auxiliaryTimeoutDivisor
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	connections := make([]net.Conn, len(r.options.AuxiliarySources))
	var dialers sync.WaitGroup
	for index, dial := range r.options.AuxiliarySources {
		dialers.Go(func() {
			if connection, err := dial(ctx); err == nil {
				connections[index] = connection
			}
		})
	}
	dialers.Wait()
	for _, connection := range connections {
		if connection != nil {
			r.auxiliaries = append(r.auxiliaries, &auxiliarySource{stream: newStream(connection, timeout, rate.Inf)})
		}
	}
	for index, source := range r.auxiliaries {
		context.AfterFunc(r.ctx, source.abandon)
		stripeRequest := newMessage(kindRequest)
		stripeRequest.content = appendRequest(stripeRequest.content, request{stripe: stripe{index, len(r.auxiliaries) + 1, pageCounts}})
		if source.stream.sendMessage(r.ctx, stripeRequest) != nil {
			source.abandon()
		}
	}
}

// findAuxiliary returns the working auxiliary source of group, or nil.
func (r *receiver) findAuxiliary(group pagestore.Group) *auxiliarySource {
	index := findStripeIndex(group, len(r.auxiliaries)+1)
	if index == len(r.auxiliaries) || r.auxiliaries[index].hasFailed.Load() {
		return nil
	}
	return r.auxiliaries[index]
}

// askAuxiliary turns step into a stage that runs it with the group's auxiliary source and never fails.
func (r *receiver) askAuxiliary(step transferStep) func(*transferredGroup) (*transferredGroup, error) {
	return func(group *transferredGroup) (*transferredGroup, error) {
		if source := r.findAuxiliary(group.Group); source != nil && step(group, source.stream) != nil {
			source.abandon()
		}
		return group, nil
	}
}
