package history

import "fmt"

// Receipt is a row that a long transaction inserts. Number is one more than the counter of Client, which the
// transaction locks and increments. The server generates ID and Token.
type Receipt struct {
	Client, Number, ID int64
	Token              string
}

// ReceiptCall is a transaction whose client has received its Receipt.
type ReceiptCall struct {
	Call
	Receipt Receipt
}

// CheckReceipts returns an error unless stored, which is in the order of Number, holds each acknowledged
// receipt once and as its client saw it, no refused one, and consecutive numbers for each client.
func CheckReceipts(calls []ReceiptCall, stored []Receipt) error {
	unmatched, lastNumbers := map[Receipt]Call{}, map[int64]int64{}
	for _, call := range calls {
		unmatched[call.Receipt] = call.Call
	}
	for _, receipt := range stored {
		lastNumbers[receipt.Client]++
		switch call, found := unmatched[receipt]; {
		case !found:
			return fmt.Errorf("%w: no client received the stored receipt %+v", ErrViolation, receipt)
		case call.Outcome == NotExecuted:
			return fmt.Errorf("%w: receipt %+v of the refused call %+v is stored", ErrViolation, receipt, call)
		case receipt.Number != lastNumbers[receipt.Client]:
			return fmt.Errorf("%w: receipt %+v does not have the number %d", ErrViolation, receipt, lastNumbers[receipt.Client])
		}
		delete(unmatched, receipt)
	}
	for receipt, call := range unmatched {
		if call.Outcome == Acknowledged {
			return fmt.Errorf("%w: receipt %+v of the acknowledged call %+v is not stored", ErrViolation, receipt, call)
		}
	}
	return nil
}
