package writer

import "quorate/internal/sql/idempotency"

// FindKeyRecord returns what is stored under idempotencyKey, or nil.
func (h *Head) FindKeyRecord(idempotencyKey string) (*idempotency.Record, error) {
	record, err := h.executor.keys.Find(idempotency.NewKey(idempotencyKey))
	if err != nil {
		return nil, storeError{err}
	}
	return record, nil
}
