package writer

import (
	"time"

	"quorate/api"
	"quorate/internal/query"
)

// admitKeyTime returns the refusal of key, which the table does not hold, or nil if its write has never run.
func (e *executor) admitKeyTime(key string) error {
	if !api.IsTimedKey(key) {
		return nil
	}
	keyTime, watermark := api.ParseKeyTime(key), e.keys.GetWatermark()
	if keyTime == 0 {
		return query.NewKeyTimeError("idempotency key %q does not have the form %sMILLISECONDS-TEXT, with 13 digits", key, api.TimedKeyPrefix)
	}
	if keyTime <= watermark {
		return query.NewExpiredKeyError(keyTime, watermark)
	}
	// Such a key would later raise the watermark above the present, and so above every new key.
	if now := time.Now(); keyTime > uint64(now.Add(api.MaxKeyClockLead).UnixMilli()) {
		return query.NewKeyTimeError("the time %d of the idempotency key is more than %s ahead of the leader's, %d; check the clocks",
			keyTime, api.MaxKeyClockLead, now.UnixMilli())
	}
	e.keys.AdmitKeyTime(keyTime)
	return nil
}

// SetMaxKeyTime precedes Finish. It states a bound on the times of the keys whose writes the restored database holds.
func (r Restore) SetMaxKeyTime(keyTime uint64) { r.executor.keys.AdmitKeyTime(keyTime) }
