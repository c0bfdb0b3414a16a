package history

import (
	"errors"
	"testing"
)

func TestCheckClaimsRejectsEachFalseOutcome(t *testing.T) {
	for _, test := range []struct {
		outcome     Outcome
		rowID       string
		isViolation bool
	}{
		{Acknowledged, "stored", false}, {Acknowledged, "absent", true},
		{NotExecuted, "stored", true}, {NotExecuted, "absent", false},
		{Unknown, "stored", false}, {Unknown, "absent", false},
	} {
		claims := []Claim{{Call{Outcome: Acknowledged}, "stored"}, {Call{Outcome: test.outcome}, test.rowID}}
		if err := CheckClaims(claims, []string{"stored"}); errors.Is(err, ErrViolation) != test.isViolation {
			t.Errorf("case %+v: error = %v", test, err)
		}
	}
}
