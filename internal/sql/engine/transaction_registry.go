package engine

import (
	"maps"
	"slices"
	"sync"

	"quorate/internal/sql/query"
	"quorate/internal/sql/session"
)

// maxIdleTransactionViews bounds the connections kept for later transactions.
const maxIdleTransactionViews = 256

// transactionRegistry tracks the open transactions and recycles their connections.
type transactionRegistry struct {
	mutex     sync.Mutex
	open      map[*Transaction]struct{}
	idleViews []*view
}

// add registers t and gives it a view.
func (r *transactionRegistry) add(t *Transaction) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if t.engine.isClosed.Load() {
		return errClosed
	}
	if limit := t.engine.options.MaxTransactions; len(r.open) >= limit {
		return query.NewError(query.ClassOverloaded, "too many open transactions, the limit is %d", limit)
	}
	r.open[t] = struct{}{}
	if last := len(r.idleViews) - 1; last >= 0 {
		t.view, r.idleViews = r.idleViews[last], r.idleViews[:last]
		t.view.poll = t.checkCanceled
	} else {
		t.view = newView(t.engine, session.ModeSpeculative, t.checkCanceled)
	}
	return nil
}

// remove takes back the detached view of t.
func (r *transactionRegistry) remove(t *Transaction) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.open, t)
	if t.view.poll = nil; len(r.idleViews) < maxIdleTransactionViews && !t.engine.isClosed.Load() {
		r.idleViews = append(r.idleViews, t.view)
	} else {
		t.view.close()
	}
	t.view = nil
}

func (r *transactionRegistry) close() {
	r.mutex.Lock()
	open, idleViews := slices.Collect(maps.Keys(r.open)), r.idleViews
	r.idleViews = nil
	r.mutex.Unlock()
	for _, t := range open {
		t.abort(errClosed)
	}
	for _, idleView := range idleViews {
		idleView.close()
	}
}
