package sequence

import (
	"math"
	"math/rand/v2"
	"sync"
	"testing"
)

// testWriter commits at once, until it is deposed.
type testWriter struct {
	mutex     sync.Mutex
	allocator Allocator
	row       Row
	isDeposed bool
}

func startTestWriter(row Row) *testWriter {
	w := &testWriter{row: row}
	w.allocator.StartEpoch(w)
	w.allocator.AddCounter(row)
	return w
}

func (w *testWriter) LoadSequence(uint32) error { return nil }

func (w *testWriter) StoreSequences() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isDeposed {
		return errNoEpoch
	}
	for _, row := range w.allocator.TakeChanges(nil) {
		w.row = row
	}
	return nil
}

func (w *testWriter) depose() Row {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isDeposed = true
	return w.row
}

func TestNoRevealedValueRepeatsAcrossEpochs(t *testing.T) {
	for seed, increment := range []int64{1, -1, 7, -1000} {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		valueRange := Range{Increment: increment, Min: math.MinInt64, Max: math.MaxInt64}
		writer, isRevealed := startTestWriter(Row{Storage: 1}), map[int64]bool{}
		for range 20000 {
			change := writer.allocator.DrawValue(1, valueRange)
			var err error
			switch choice := random.IntN(100); {
			case choice == 0:
				writer = startTestWriter(writer.depose())
				continue
			case choice < 20:
				err = writer.StoreSequences()
			default:
				err = writer.allocator.ProtectChange(change)
			}
			if err != nil || isRevealed[change.Value] {
				t.Fatalf("seed %d: value %d is repeated, or failed with %v", seed, change.Value, err)
			}
			isRevealed[change.Value] = true
		}
	}
}

func TestWritesWithoutReservationLeaveNoGap(t *testing.T) {
	valueRange := Range{Increment: 1, Min: 1, Max: 100}
	writer := startTestWriter(Row{Storage: 1, State: State{LastValue: 1}, ReservedValue: 1})
	for expected := int64(1); expected <= 3; expected++ {
		if actual := writer.allocator.DrawValue(1, valueRange).Value; actual != expected || writer.StoreSequences() != nil {
			t.Fatalf("value = %d, expected %d", actual, expected)
		}
		writer = startTestWriter(writer.depose())
	}
}

func TestSetStateIsStoredAlthoughAReservationExists(t *testing.T) {
	valueRange := Range{Increment: 1, Min: 1, Max: math.MaxInt64}
	writer := startTestWriter(Row{Storage: 1, State: State{LastValue: 1}, ReservedValue: 1})
	allocator := &writer.allocator
	if allocator.ProtectChange(allocator.DrawValue(1, valueRange)) != nil || allocator.ProtectChange(allocator.SetState(1, State{5000, true})) != nil {
		t.Fatal("a reservation failed")
	}
	if row := writer.depose(); row.ReservedValue < 5000 {
		t.Fatalf("stored row = %+v, expected a reserved value of at least 5000", row)
	}
}

func TestAdvanceStopsOrCyclesAtTheBounds(t *testing.T) {
	for _, test := range []struct {
		valueRange     Range
		last, expected int64
		isExhausted    bool
	}{
		{Range{1, 1, math.MaxInt64, false}, math.MaxInt64, math.MaxInt64, true},
		{Range{math.MaxInt64, math.MinInt64, math.MaxInt64, false}, -1, math.MaxInt64 - 1, false},
		{Range{math.MinInt64, math.MinInt64, math.MaxInt64, false}, -1, -1, true},
		{Range{3, 1, 8, true}, 7, 1, false},
		{Range{-3, 1, 8, true}, 2, 8, false},
	} {
		state := State{LastValue: test.last, IsCalled: true}
		if hasValue := state.Advance(test.valueRange); hasValue == test.isExhausted || state.LastValue != test.expected {
			t.Errorf("%+v: value = %d, found = %t", test, state.LastValue, hasValue)
		}
	}
}
