package generator

import "testing"

func TestThreadsPollOnlyIfProcessorsAreSpare(t *testing.T) {
	for _, test := range []struct {
		processorCount int
		rate           float64
		expectedPacing string
		expectedCount  int
	}{
		{32, 68000, PacingPoll, 6}, {17, 68000, PacingPoll, 6}, {32, 8000, PacingPoll, 1},
		{2, 8000, PacingSleep, 1}, {32, 0, PacingSleep, 11}, {32, 300000, PacingSleep, 11}, {32, 1000, PacingSleep, 11},
	} {
		options := Options{Rate: test.rate, ConnectionCount: 2000}
		if options.chooseThreads(test.processorCount); options.Pacing != test.expectedPacing || options.ThreadCount != test.expectedCount {
			t.Errorf("%+v: %d threads with pacing %s", test, options.ThreadCount, options.Pacing)
		}
	}
}
