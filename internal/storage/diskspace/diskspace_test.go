package diskspace

import (
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

func TestGrowthBudgetChargesTheLogAndTheCheckpoint(t *testing.T) {
	var budget GrowthBudget
	budget.Reset("n2", 100, 400, 0)
	for _, step := range []struct {
		growthBytes int64
		isAdmitted  bool
	}{{51, false}, {30, true}, {30, false}, {20, true}, {1, false}, {0, true}, {-8, true}} {
		if refusal := budget.AdmitGrowth(step.growthBytes); (refusal == nil) != step.isAdmitted {
			t.Fatalf("AdmitGrowth(%d) = %v, expected isAdmitted = %t", step.growthBytes, refusal, step.isAdmitted)
		}
	}
}

func TestRefusalIsRetryableIfAnotherLeaderHasSpace(t *testing.T) {
	var budget GrowthBudget
	for _, test := range []struct {
		headroomBytes, surplusBytes, earlierBytes int64
		needsTransfer                             bool
	}{{-400, 500, 0, true}, {-400, 0, 0, false}, {-400, 300, 0, false}, {50, 500, 50, true}, {50, 100, 50, false}} {
		budget.Reset("n1", test.headroomBytes, 400, test.surplusBytes)
		refusal := budget.AdmitWrite(1, test.earlierBytes, true)
		needsTransfer := budget.Reset("n1", 0, 400, 0)
		if refusal == nil || (refusal == ErrNeedsTransfer) != test.needsTransfer || needsTransfer != test.needsTransfer {
			t.Errorf("%+v: AdmitWrite = %v, Reset = %t", test, refusal, needsTransfer)
		}
	}
}

func TestTemporaryFilesShareOneBudget(t *testing.T) {
	directory := t.TempDir()
	usage, err := MeasureUsage(directory)
	require.NoError(t, err)
	var first, second TemporaryAllocation
	defer second.Release()
	fileBytes := usage.HeadroomBytes() * 2 / 5
	require.NoError(t, first.Grow(directory, fileBytes))
	if err := second.Grow(directory, fileBytes); query.GetClass(err) != query.ClassLimit {
		t.Fatalf("second allocation of %d bytes: error = %v, expected ClassLimit", fileBytes, err)
	}
	first.Release()
	require.NoError(t, second.Grow(directory, fileBytes))
}

func TestLongTransactionLeavesRoomForItsLogEntries(t *testing.T) {
	var budget GrowthBudget
	var writtenBytes int64
	for budget.Reset("n1", 0, 400, 0); budget.AdmitWrite(1, writtenBytes, false) == nil; {
		writtenBytes++
		if writtenBytes%10 == 0 {
			budget.Reset("n1", -writtenBytes, 400, 0)
		}
	}
	if writtenBytes < 140 || writtenBytes > 160 {
		t.Fatalf("the transaction wrote %d bytes, expected about half of the 300 available", writtenBytes)
	}
	if refusal := budget.AdmitWrite(1, 0, false); refusal != nil {
		t.Fatalf("the next transaction was refused: %v", refusal)
	}
}
