package memory

import (
	"sync"
	"sync/atomic"
	"testing"

	"quorate/internal/harness/require"
)

func TestConcurrentReservationsFillTheBudgetExactly(t *testing.T) {
	const limitBytes, sizeBytes = 10_000, 10
	budget := NewBudget(limitBytes)
	var grantedBytes atomic.Int64
	var clients sync.WaitGroup
	for range 8 {
		clients.Go(func() {
			for grantedBytes.Load() <= limitBytes && budget.TryAcquire(sizeBytes) {
				grantedBytes.Add(sizeBytes)
			}
		})
	}
	clients.Wait()
	if grantedBytes.Load() != limitBytes || budget.UsedBytes() != limitBytes {
		t.Fatalf("granted %d bytes and counted %d, expected %d", grantedBytes.Load(), budget.UsedBytes(), limitBytes)
	}
	budget.Release(sizeBytes)
	if budget.TryAcquire(sizeBytes+1) || !budget.TryAcquire(sizeBytes) {
		t.Errorf("Release(%d) did not make exactly that size available", sizeBytes)
	}
}

func TestPlanStaysWithinItsTotal(t *testing.T) {
	const fixedBytes = 64 << 20
	for totalBytes := int64(512 << 20); totalBytes <= 1<<40; totalBytes *= 2 {
		plan, err := NewPlan(totalBytes, fixedBytes, 0)
		require.NoError(t, err)
		plannedBytes := fixedBytes + programBytes + plan.CacheBytes + plan.RequestBytes + int64(plan.ConnectionCount)*connectionBytes
		if plan.CacheBytes <= 0 || plannedBytes > totalBytes {
			t.Errorf("%+v plans %d bytes, expected a cache and at most TotalBytes", plan, plannedBytes)
		}
		if _, err := NewPlan(totalBytes, fixedBytes, plan.CacheBytes+plan.RequestBytes); err == nil {
			t.Errorf("totalBytes %d: a cache that leaves no memory for requests was accepted", totalBytes)
		}
	}
}
