package generator

import "testing"

func TestThreadCountFollowsRateWithinAThirdOfTheProcessors(t *testing.T) {
	for _, test := range []struct{ processorCount, rate, expected int }{{32, 68000, 6}, {32, 8000, 1}, {32, 0, 11}, {32, 300000, 11}, {2, 68000, 1}} {
		options := Options{Rate: float64(test.rate), ConnectionCount: 2000}
		if options.chooseThreads(test.processorCount); options.ThreadCount != test.expected {
			t.Errorf("%+v: thread count = %d", test, options.ThreadCount)
		}
	}
}
