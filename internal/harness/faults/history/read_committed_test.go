package history

import (
	"errors"
	"strings"
	"testing"
)

func TestCheckReadCommitted(t *testing.T) {
	read := func(key, start int64, observed string) LockingStep {
		return LockingStep{Step: Step{Key: key, Observed: &observed}, Start: start, End: start + 1}
	}
	lock := func(key, start int64, observed string) LockingStep {
		step := read(key, start, observed)
		step.HoldsLock = true
		return step
	}
	add := func(key, start int64, appended string) LockingStep {
		return LockingStep{Step: Step{Key: key, Appended: appended}, Start: start, End: start + 1, HoldsLock: true}
	}
	end := func(outcome Outcome, commitStart int64, steps ...LockingStep) LockingTransaction {
		return LockingTransaction{Call: Call{Start: steps[0].Start, End: commitStart + 1, Outcome: outcome}, Steps: steps, CommitStart: commitStart}
	}
	overwrite := lock(1, 20, "")
	overwrite.Appended = "b"
	type transactions = []LockingTransaction
	for _, test := range []struct {
		name, expectedText string
		transactions       transactions
		finalLists         map[int64]string
	}{
		{"non-repeatable read", "", transactions{end(Acknowledged, 30, read(1, 0, ""), read(1, 20, "a ")), end(Acknowledged, 10, add(1, 5, "a"))}, map[int64]string{1: "a "}},
		{"lock of a failed transaction", "", transactions{end(NotExecuted, 30, add(1, 0, "a"), read(1, 2, "a ")), end(Acknowledged, 10, add(1, 5, "b"))}, map[int64]string{1: "b "}},
		{"stale statement", "stale read", transactions{end(NotExecuted, 30, read(2, 0, ""), read(1, 20, "")), end(Acknowledged, 10, add(1, 5, "a"))}, map[int64]string{1: "a "}},
		{"read that goes back", "follows the read", transactions{end(Unknown, 5, add(1, 0, "a")), end(Acknowledged, 30, read(1, 10, "a "), read(1, 20, ""))}, map[int64]string{1: "a "}},
		{"dirty read", "precedes the commit", transactions{end(Acknowledged, 30, add(1, 0, "a")), end(Acknowledged, 10, read(1, 5, "a "))}, map[int64]string{1: "a "}},
		{"aborted read", "not a prefix", transactions{end(NotExecuted, 30, add(1, 0, "a")), end(Acknowledged, 10, read(1, 5, "a "))}, nil},
		{"intermediate read", "only a part", transactions{end(Unknown, 5, add(1, 0, "a"), add(1, 2, "b")), end(Acknowledged, 20, read(1, 10, "a "))}, map[int64]string{1: "a b "}},
		{"missing own write", "own elements", transactions{end(Acknowledged, 10, add(1, 0, "a"), read(1, 5, ""))}, map[int64]string{1: "a "}},
		{"partial commit", "lost write", transactions{end(Unknown, 10, add(1, 0, "a"), add(2, 5, "b"))}, map[int64]string{1: "a "}},
		{"outdated locked read", "was appended to", transactions{end(Unknown, 10, add(1, 0, "a")), end(Acknowledged, 30, overwrite)}, map[int64]string{1: "a b "}},
		{"two holders", "was granted", transactions{end(Acknowledged, 30, lock(1, 0, "")), end(Acknowledged, 10, add(1, 5, "a"))}, map[int64]string{1: "a "}},
	} {
		err := CheckReadCommitted(test.transactions, test.finalLists)
		if test.expectedText == "" && err != nil || test.expectedText != "" && (!errors.Is(err, ErrViolation) || !strings.Contains(err.Error(), test.expectedText)) {
			t.Errorf("%s: error = %v, expected one with %q", test.name, err, test.expectedText)
		}
	}
}
