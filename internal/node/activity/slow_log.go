package activity

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"quorate/api"
	"quorate/internal/query"
)

const (
	// A stall makes every request slow, so the log has a rate limit.
	slowQueriesPerSecond = 10
	retainedSlowCount    = 100
)

type slowLog struct {
	limiter                     *rate.Limiter
	totalCount, suppressedCount atomic.Int64

	mutex  sync.Mutex
	recent []api.Query // Oldest first.
}

func newSlowLog() slowLog {
	return slowLog{limiter: rate.NewLimiter(slowQueriesPerSecond, retainedSlowCount/2)}
}

// logSlowCall omits the text of an error, which can quote values.
func (r *Registry) logSlowCall(e *entry, duration time.Duration, err error) {
	log := &r.slowLog
	log.totalCount.Add(1)
	if !log.limiter.Allow() {
		log.suppressedCount.Add(1)
		return
	}
	slow := e.describeQuery(e.callStartTime)
	slow.RowCount = e.rowCount
	for _, outcome := range e.outcomes {
		slow.RowCount += outcome.rowCount
		if slow.ErrorClass == "" && outcome.hasFailed {
			slow.ErrorClass = outcome.errorClass.Name()
		}
	}
	if err != nil {
		slow.ErrorClass = query.GetClass(err).Name()
	}
	loggedSQL := slow.SQL
	if r.options.LogsLiterals {
		loggedSQL = joinStatements(e.statements, appendTruncated)
	}
	r.options.Logger.Warn("slow query", "id", slow.ID, "duration", duration, "protocol", slow.Protocol, "user", slow.User,
		"client", slow.ClientAddress, "rows", slow.RowCount, "error_class", slow.ErrorClass, "sql", loggedSQL,
		"suppressed", log.suppressedCount.Swap(0))
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.recent = append(log.recent[max(0, len(log.recent)+1-retainedSlowCount):], slow)
}

func (l *slowLog) listRecent() []api.Query {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.recent)
}
