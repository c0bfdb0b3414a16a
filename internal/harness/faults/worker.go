package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"quorate/internal/harness/faults/history"
	"quorate/internal/harness/localcluster"
)

// clientsPerSimpleQueryClient is odd, so that such clients have both kinds of timeout of recordCall.
const clientsPerSimpleQueryClient = 3

// worker is one client. It makes one call at a time.
type worker struct {
	*trial
	index      int
	random     *rand.Rand
	sessions   map[*localcluster.Node]*session
	connection connectionKind
	// usesSimpleQueries never changes, because a retry under an idempotency key must send the same text.
	usesSimpleQueries bool
	// valueCount makes written values unique.
	valueCount int

	transfer          history.Transfer
	transferProtocol  protocol
	isTransferPending bool
}

func (t *trial) newWorker(index int) *worker {
	return &worker{
		trial: t, index: index, random: rand.New(rand.NewPCG(t.seed, uint64(1+index))), sessions: map[*localcluster.Node]*session{},
	}
}

func (w *worker) closeSessions() {
	for _, open := range w.sessions {
		open.closeConnections()
	}
}

// computeCallInterval returns the minimum time between the calls of one client.
func (o Options) computeCallInterval() time.Duration {
	return time.Second * time.Duration(o.ClientCount) / time.Duration(o.CallsPerSecond)
}

// generateLoad returns once t.isStopping is set and the worker's last transfer is acknowledged.
func (t *trial) generateLoad(ctx context.Context, index int) error {
	w := t.newWorker(index)
	w.usesSimpleQueries = index%clientsPerSimpleQueryClient == 0
	defer w.closeSessions()
	operations := []func(context.Context) error{
		w.accessRegister, w.accessRegister, w.accessRegister, w.accessLists, w.accessLists, w.accessLists, w.sendTransfer, w.auditLedger,
	}
	ticker := time.NewTicker(t.options.computeCallInterval())
	defer ticker.Stop()
	for ; ctx.Err() == nil && (!t.isStopping.Load() || w.isTransferPending); <-ticker.C {
		if err := chooseElement(w.random, operations)(ctx); err != nil {
			return err
		}
	}
	return nil
}

func chooseElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

func (w *worker) generateValue() string {
	w.valueCount++
	return fmt.Sprintf("%d.%d", w.index, w.valueCount)
}

// getSession returns a session with one of the running processes, which include clones and removed or
// paused nodes. The same selector gives the same process while they do not change.
func (w *worker) getSession(selector int) (*localcluster.Node, *session, error) {
	nodes := w.listRunningNodes()
	node := nodes[selector%len(nodes)]
	if existing := w.sessions[node]; existing != nil && existing.postgresURL == node.PostgresURL() {
		return node, existing, nil
	} else if existing != nil {
		existing.closeConnections()
	}
	options := w.getApplicationOptions()
	options.Database = w.connection.database
	created, err := newSession(node, options)
	if err == nil {
		created.kind, created.usesSimpleQueries = w.connection, w.usesSimpleQueries
		w.sessions[node] = created
	}
	return node, created, err
}

// listRunningNodes returns the initial nodes if none is running.
func (t *trial) listRunningNodes() []*localcluster.Node {
	nodes := slices.DeleteFunc(t.cluster.Nodes(), func(node *localcluster.Node) bool { return !node.IsRunning() })
	if len(nodes) == 0 {
		return t.voters
	}
	return nodes
}

// recordCall times and classifies send. Workers mostly keep to one node each, so that some still write
// to the majority while others wait on a deposed leader. A few calls are abandoned in mid-flight.
func (w *worker) recordCall(
	ctx context.Context, selector int, route protocol, send func(context.Context, *session) error,
) (history.Call, error) {
	node, target, err := w.getSession(selector)
	if err != nil {
		return history.Call{}, err
	}
	timeout := 200*time.Millisecond + chooseDuration(w.random, 3*time.Second)
	if w.random.IntN(100) == 0 {
		timeout = chooseDuration(w.random, 3*time.Millisecond)
	} else if w.index%2 == 0 { // These clients outwait the server, and so receive its errors.
		timeout = 10 * time.Second
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	call := history.Call{Route: string(route) + " " + node.ID + " " + node.Host(), Start: w.readClock()}
	err = send(ctx, target)
	call.End = w.readClock()
	var isExpected bool
	if call.Outcome, isExpected = classifyError(err); !isExpected {
		return call, fmt.Errorf("%w: a valid request through %s failed: %w", history.ErrViolation, call.Route, err)
	}
	if err != nil {
		call.Error = err.Error()
	}
	w.counters.addCount(formatCallCounter(route, call.Outcome), 1)
	return call, nil
}

func chooseDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}
