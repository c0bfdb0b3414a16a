package sqlstate

import (
	"testing"

	"quorate/internal/query"
	"quorate/internal/storage/diskspace"
)

func TestOnlyAFullDiskHasItsOwnCodeAmongTheLimits(t *testing.T) {
	var budget diskspace.GrowthBudget
	budget.Reset("n1", 0, 1<<20, 0)
	if actual := ConvertError(budget.AdmitGrowth(1 << 30)); actual.Code != DiskFull {
		t.Errorf("code of %q = %s, expected %s", actual.Message, actual.Code, DiskFull)
	}
	if actual := ConvertError(query.NewError(query.ClassLimit, "too large")).Code; actual != ProgramLimitExceeded {
		t.Errorf("code of another limit = %s, expected %s", actual, ProgramLimitExceeded)
	}
}
