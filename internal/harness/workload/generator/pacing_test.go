package generator

import "testing"

func TestThreadsPollOnlyIfProcessorsAreSpare(t *testing.T) {
	for _, test := range []struct {
		processorCount, rate, expectedCount int
		expectedPacing                      string
	}{
		{32, 68000, 4, PacingPoll}, {32, 8000, 1, PacingPoll}, {15, 68000, 6, PacingSleep},
		{32, 0, 11, PacingSleep}, {32, 300000, 11, PacingSleep}, {2, 68000, 1, PacingSleep},
	} {
		options := Options{Rate: float64(test.rate), ConnectionCount: 2000}
		if options.chooseThreads(test.processorCount); options.ThreadCount != test.expectedCount || options.Pacing != test.expectedPacing {
			t.Errorf("%+v: thread count = %d, pacing = %q", test, options.ThreadCount, options.Pacing)
		}
	}
}
