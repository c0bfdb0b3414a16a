package audit

import (
	"quorate/internal/query"
	"quorate/internal/service"
)

// BeginOperation durably records the start of an operation. The caller passes its result to recordOutcome once.
func (l *Log) BeginOperation(event Event, client service.Client, details ...any) (recordOutcome func(error)) {
	l.RecordStart(event, client, details...)
	l.Sync()
	return func(err error) { l.RecordEvent(event, client, append(details, "outcome", DescribeOutcome(err))...) }
}

// DescribeOutcome returns only the class of err, because its text can quote values.
func DescribeOutcome(err error) string {
	if err == nil {
		return "ok"
	}
	return query.GetClass(err).Name()
}
