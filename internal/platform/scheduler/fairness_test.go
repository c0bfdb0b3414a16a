package scheduler

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestClientTaskRunsWhilePeerTasksAreAlwaysReady(t *testing.T) {
	var isDone atomic.Bool
	var started, peers sync.WaitGroup
	for range 4*getPool().maxWorkerCount + 64 {
		started.Add(1)
		peers.Go(func() {
			Run(PriorityPeer, func() {
				for started.Done(); !isDone.Load(); {
					Yield()
				}
			})
		})
	}
	started.Wait()
	timeout := time.AfterFunc(20*time.Second, func() { isDone.Store(true) })
	defer timeout.Stop()
	Run(PriorityClient, func() {
		if isDone.Swap(true) {
			t.Error("the client task ran only after the peer tasks had ended")
		}
	})
	peers.Wait()
}
