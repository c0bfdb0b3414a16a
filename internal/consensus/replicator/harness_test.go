package replicator

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
)

// testCluster is the Network and the Disk of the replicators in a synctest bubble. Messages move
// only when the test delivers them.
type testCluster struct {
	members map[string]*Replicator
	leader  *Replicator
	stop    context.CancelFunc

	mutex     sync.Mutex
	queued    []raft.Envelope
	diskError error
}

func (c *testCluster) Send(address string, message raft.Message) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queued = append(c.queued, raft.Envelope{Address: address, Message: message})
}

func (*testCluster) Flush() {}

func (c *testCluster) Persist([]raft.Write) error { return c.diskError }

// runWithCluster calls test with a three-node cluster whose leader can serve reads.
func runWithCluster(t *testing.T, test func(*testing.T, *testCluster)) {
	names := []string{"n1", "n2", "n3"}
	runWithNodes(t, names, names, test)
}

func runWithNodes(t *testing.T, names, join []string, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		c := &testCluster{members: map[string]*Replicator{}, stop: stop}
		for index, name := range names {
			self := &membership.Process{NodeID: membership.NodeID(name), Lineage: membership.Lineage{{byte(1 + index)}}, Addresses: membership.Addresses{Peer: name}}
			core, err := replica.New(replica.Config{Config: raft.Config{
				Self: self, Join: join, BootstrapExpect: len(join), Random: rand.New(rand.NewPCG(uint64(index), 0)), Now: time.Now(),
			}})
			if err != nil {
				t.Fatal(err)
			}
			member := New(core, c, c)
			c.members[name] = member
			go func() { _ = member.Run(ctx) }()
		}
		c.runFor(2 * time.Second)
		for _, member := range c.members {
			if member.State().IsServing {
				c.leader = member
			}
		}
		if c.leader == nil || c.leader.State().CanExecute {
			t.Fatal("expected a serving leader that cannot read before it has applied its first entry")
		}
		c.applyCommitted()
		test(t, c)
	})
}

// deliverOnce delivers the queued messages, but not their replies, and reports whether there were any.
func (c *testCluster) deliverOnce() bool {
	synctest.Wait()
	c.mutex.Lock()
	envelopes := c.queued
	c.queued = nil
	c.mutex.Unlock()
	for _, envelope := range envelopes {
		c.members[envelope.Address].update(func(core *replica.Replica) { core.Step(&envelope.Message) })
	}
	return len(envelopes) > 0
}

func (c *testCluster) runFor(duration time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		if !c.deliverOnce() {
			time.Sleep(tickInterval)
		}
	}
	synctest.Wait()
}

// applyCommitted returns the leader's newly committed entries and reports them as applied.
func (c *testCluster) applyCommitted() (entries []raft.Entry) {
	c.leader.update(func(core *replica.Replica) {
		entries = core.TakeCommitted(1 << 30)
		core.ReportApplied(core.State().Commit)
	})
	return entries
}

var errPending = errors.New("the call has not returned")

// startCall runs call until it blocks. getResult returns its error, or errPending.
func startCall(call func() error) (getResult func() error) {
	result := errPending
	go func() { result = call() }()
	synctest.Wait()
	return func() error {
		synctest.Wait()
		return result
	}
}

func (c *testCluster) startRead() func() error {
	return startCall(func() error { return c.leader.ConfirmRead(context.Background()) })
}

func (c *testCluster) startProposal(term raft.Term, command []byte) func() error {
	return startCall(func() error { return c.leader.Propose(context.Background(), term, command) })
}

func expectError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error = %v, expected %v", actual, expected)
	}
}
