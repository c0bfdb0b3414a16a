package main

import (
	"iter"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/query"
	"quorate/internal/workload"
)

// load yields requests, each with its scheduled send time.
type load struct {
	name     string
	requests iter.Seq2[*query.Request, time.Time]
}

func listLoads(ledger *workload.Ledger, o options) []load {
	skewed := ledger.NewSource(0, workload.Mixes["writes"], o.seed)
	uniform := ledger.NewSource(1, workload.Mixes["uniform-writes"], o.seed)
	const ratedInterval = time.Second / workload.RatedWriteRate
	return []load{
		{"skewed-max", generateFreight(skewed, 0, o.duration)},
		{"uniform-max", generateFreight(uniform, 0, o.duration)},
		{"skewed-rated", generateFreight(skewed, ratedInterval, o.duration)},
		{"uniform-rated", generateFreight(uniform, ratedInterval, o.duration)},
		{"bulk-update", func(yield func(*query.Request, time.Time) bool) {
			yield(newRequest("UPDATE shipments SET updated_at = updated_at + 3600000000"), time.Now())
		}},
	}
}

// generateFreight schedules one write per interval. An interval of 0 sends as fast as writes complete.
func generateFreight(source *workload.Source, interval, duration time.Duration) iter.Seq2[*query.Request, time.Time] {
	return func(yield func(*query.Request, time.Time) bool) {
		scheduled := time.Now()
		for end := scheduled.Add(duration); scheduled.Before(end); scheduled = scheduled.Add(interval) {
			if interval == 0 {
				scheduled = time.Now()
			}
			// time.Sleep would round up to a millisecond. The loop repeats an interrupted call.
			for delay := time.Until(scheduled); delay > 0; delay = time.Until(scheduled) {
				_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(delay))), nil)
			}
			if !yield(buildRequest(source.IssueOperation(source.DrawKind())), scheduled) {
				return
			}
		}
	}
}

func buildRequest(operation workload.Operation) *query.Request {
	request := &query.Request{Atomic: true}
	for _, template := range operation.Kind.GetStatements(workload.DialectSQLite) {
		statement := query.Statement{SQL: template.SQL}
		for _, parameter := range template.Parameters {
			value := query.NewTextBytes(operation.AppendParameter(nil, parameter))
			if !parameter.IsText() {
				integer, _ := strconv.ParseInt(string(value.Bytes()), 10, 64) // AppendParameter formatted it.
				value = query.NewInteger(integer)
			}
			statement.Parameters = append(statement.Parameters, value)
		}
		request.Statements = append(request.Statements, statement)
	}
	return request
}
