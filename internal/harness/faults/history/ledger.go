package history

import (
	"fmt"
	"slices"
	"sync"
)

// AccountCount is the number of accounts in a Ledger. Each starts with the balance 0.
const AccountCount = 8

// Transfer moves Amount between two accounts and increments its client's counter. A client repeats it
// under one idempotency key until it is acknowledged, and only then starts the next.
type Transfer struct {
	Client, Source, Destination int
	// Sequence counts the client's transfers from 1.
	Sequence, Amount int64
}

// Ledger checks that transfers run exactly once and are never lost, in constant memory however long a
// run is. It is safe for concurrent use, and the zero value is ready.
type Ledger struct {
	mutex     sync.Mutex
	balances  [AccountCount]int64
	sequences map[int]int64
}

// RecordTransfer checks the counter that an acknowledged attempt of transfer returned.
func (l *Ledger) RecordTransfer(transfer Transfer, counter int64) error {
	if counter != transfer.Sequence {
		return fmt.Errorf("%w: transfer %+v returned counter %d, so a transfer was lost or ran twice", ErrViolation, transfer, counter)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.sequences == nil {
		l.sequences = map[int]int64{}
	}
	if transfer.Sequence > l.sequences[transfer.Client] {
		l.sequences[transfer.Client] = transfer.Sequence
		l.balances[transfer.Source] -= transfer.Amount
		l.balances[transfer.Destination] += transfer.Amount
	}
	return nil
}

// CheckAudit checks the balances and its own counter as client read them in one transaction.
func (l *Ledger) CheckAudit(client int, hasPendingTransfer bool, counter int64, balances []int64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if expected := l.sequences[client]; counter != expected && (!hasPendingTransfer || counter != expected+1) {
		return fmt.Errorf("%w: client %d read counter %d after %d acknowledged transfers", ErrViolation, client, counter, expected)
	}
	var total int64
	for _, balance := range balances {
		total += balance
	}
	if total != 0 {
		return fmt.Errorf("%w: balances %v have the sum %d, expected 0", ErrViolation, balances, total)
	}
	return nil
}

// CheckFinalBalances checks the balances once no transfer is pending.
func (l *Ledger) CheckFinalBalances(balances []int64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !slices.Equal(balances, l.balances[:]) {
		return fmt.Errorf("%w: final balances are %v, expected %v", ErrViolation, balances, l.balances)
	}
	return nil
}
