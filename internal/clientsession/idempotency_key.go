package clientsession

import (
	"context"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/sqlstate"
)

// IdempotencyKeySetting is kept outside settings.Settings so that setting it does not allocate.
const IdempotencyKeySetting = "quorate.idempotency_key"

var (
	errKeyOutsideTransaction = query.NewSQLError(sqlstate.NoActiveTransaction,
		"%s has no effect, because its transaction ended without a statement", IdempotencyKeySetting).
		WithHint("Set the key after BEGIN, or send it in one query or batch with the statements that it covers.")
	errSecondKey = query.NewSQLError(sqlstate.ActiveTransaction, "%s cannot change after a write of its transaction", IdempotencyKeySetting)
)

// idempotencyKey ends with the transaction, because a pooler may then give the connection to another client.
type idempotencyKey struct {
	value   []byte
	isLocal bool
	// isChecked says that the leader has answered a request under the key, which ends the transaction.
	isChecked bool
}

// GetKey returns the value of IdempotencyKeySetting. The string is valid until the key changes.
func (s *Session) GetKey() string { return codec.AliasString(s.key.value) }

func (s *Session) setKey(value string, isLocal bool) error {
	if len(value) > query.MaxIdempotencyKeyBytes {
		return query.NewSQLError(sqlstate.InvalidParameterValue, "idempotency key of %d bytes exceeds the limit of %d bytes",
			len(value), query.MaxIdempotencyKeyBytes)
	}
	if key := s.GetKey(); s.Traits.HasWrite && key != "" && key != value {
		return errSecondKey
	}
	s.key.value, s.key.isLocal = append(s.key.value[:0], value...), isLocal
	return nil
}

// resetKey keeps a key that covers a write.
func (s *Session) resetKey() {
	if !s.Traits.HasWrite {
		s.key.value = s.key.value[:0]
	}
}

// CheckKeyHasEffect precedes a commit. It refuses a key that the client meant for a later transaction.
func (s *Session) CheckKeyHasEffect() error {
	if len(s.key.value) > 0 && !s.Traits.HasStatements && (s.status == StatusIdle || !s.key.isLocal) {
		return errKeyOutsideTransaction
	}
	return nil
}

// RecordKeyCheck says that the leader has answered a request under GetKey.
func (s *Session) RecordKeyCheck() { s.key.isChecked = true }

// NeedsKeyCheck reports whether the transaction has a key that may belong to an earlier one.
func (s *Session) NeedsKeyCheck() bool { return len(s.key.value) > 0 && !s.key.isChecked }

// CheckKeyUnused fails if an earlier transaction has, or may have, run under key. It follows an error that
// IsFinalRefusal, and a commit without a write: a retry may fail, or skip its writes, because it sees those of its first run.
func (s *Session) CheckKeyUnused(ctx context.Context, key string, retrySinceIndex uint64) error {
	return service.CheckKeyUnused(ctx, s.Database, key, retrySinceIndex)
}

// IsFinalRefusal reports whether err tells the client that its transaction has had no effect and that a retry is useless.
func (s *Session) IsFinalRefusal(err error) bool {
	if s.Policy.followsSQLite {
		failure := query.ConvertError(err)
		return !IsBusy(failure) && !failure.Class.IsRetryable()
	}
	failure := sqlstate.ConvertError(err)
	return !failure.IsFatal && !query.GetClass(err).IsRetryable() && failure.Code != sqlstate.OutcomeUnknown && failure.Code != sqlstate.IdempotencyKeyUsed
}
