package bench

import (
	"math"
	"reflect"
	"testing"
	"time"
)

func TestStagesCountEachPeriodOnceAcrossARestartAndAnElection(t *testing.T) {
	monitor := &stageMonitor{previous: map[string]nodeMetrics{}, stages: map[stageKey]*stageHistogram{}, hostPeriods: map[string]time.Duration{}}
	addScrape := func(identity string, isLeader bool, fastCount, slowCount float64) {
		counts := map[float64]float64{1: fastCount, 2: fastCount + slowCount, math.Inf(1): fastCount + slowCount}
		monitor.addScrape("n1", nodeMetrics{
			processSample: processSample{identity: identity}, isLeader: isLeader,
			stages: map[string]stageHistogram{"queue": {counts, fastCount + 2*slowCount}},
		})
	}
	addScrape("first", true, 500, 500)
	addScrape("first", true, 600, 500)
	addScrape("second", false, 0, 40)
	addScrape("second", false, 0, 100)
	expected := []Stage{
		{"queue", "leader", 10, 1000, 500, 990, map[string]float64{"n1": 990}},
		{"queue", "follower", 10, 2000, 1500, 1990, map[string]float64{"n1": 1990}},
	}
	if actual := monitor.summarizeStages(10 * time.Second); !reflect.DeepEqual(actual, expected) {
		t.Errorf("stages = %+v, expected %+v", actual, expected)
	}
}
