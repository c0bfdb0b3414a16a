package history

import (
	"errors"
	"testing"
)

func TestCheckReceipts(t *testing.T) {
	acknowledged, refused, unknown, stale := Receipt{0, 1, 5, "a"}, Receipt{0, 2, 6, "b"}, Receipt{0, 2, 7, "c"}, Receipt{0, 1, 8, "d"}
	calls := []ReceiptCall{
		{Call{Outcome: Acknowledged}, acknowledged}, {Call{Outcome: NotExecuted}, refused}, {Call{Outcome: Unknown}, unknown}, {Call{Outcome: Unknown}, stale},
	}
	for name, test := range map[string]struct {
		stored  []Receipt
		isValid bool
	}{
		"unknown absent": {[]Receipt{acknowledged}, true},
		"unknown stored": {[]Receipt{acknowledged, unknown}, true},
		"lost":           {nil, false},
		"refused stored": {[]Receipt{acknowledged, refused}, false},
		"other key":      {[]Receipt{{0, 1, 9, "a"}}, false},
		"stored twice":   {[]Receipt{acknowledged, acknowledged}, false},
		"lost update":    {[]Receipt{acknowledged, stale}, false},
	} {
		if err := CheckReceipts(calls, test.stored); errors.Is(err, ErrViolation) == test.isValid {
			t.Errorf("%s: error = %v, expected isValid = %t", name, err, test.isValid)
		}
	}
}
