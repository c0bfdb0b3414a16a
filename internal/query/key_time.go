package query

// NewExpiredKeyError returns the refusal, with ReasonLateRetry, of a timed key whose time is not above watermark.
func NewExpiredKeyError(keyTime, watermark uint64) error {
	return NewError(ClassOutcomeUnknown, lateRetryPrefix+" or forgotten in a restore: its time is %d, and keys up to %d are not retained",
		keyTime, watermark).WithReason(ReasonLateRetry)
}

// NewKeyTimeError returns an error with ReasonKeyTime.
func NewKeyTimeError(format string, arguments ...any) error {
	return NewError(ClassInvalid, "not executed: "+format, arguments...).WithReason(ReasonKeyTime)
}
