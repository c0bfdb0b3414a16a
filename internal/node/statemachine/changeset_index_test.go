package statemachine

import "testing"

func TestIndexRunsGiveTheExactIndexOrNone(t *testing.T) {
	const changesetCount, runLength = 9000, 3
	getIndex := func(number uint64) uint64 { return number + 1 + number/runLength*5 }
	var runs indexRuns
	for number := uint64(1); number <= changesetCount; number++ {
		runs.recordChangeset(number, getIndex(number))
	}
	for number := uint64(1); number <= changesetCount; number++ {
		isRetained := number > changesetCount-400*runLength
		if actual := runs.findLogIndex(number); actual != getIndex(number) && (isRetained || actual != 0) {
			t.Fatalf("index of changeset %d = %d, expected %d", number, actual, getIndex(number))
		}
	}
	if len(runs.encoded) > maxIndexRunBytes {
		t.Errorf("the runs have %d bytes, expected at most %d", len(runs.encoded), maxIndexRunBytes)
	}
}
