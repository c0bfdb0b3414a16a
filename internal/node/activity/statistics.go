package activity

import (
	"cmp"
	"hash/maphash"
	"maps"
	"slices"

	"quorate/api"
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// maxStatementCount bounds one table. When it is full, the half with the least total time is dropped.
const maxStatementCount = 1000

var hashSeed = maphash.MakeSeed()

// statisticsTable holds the totals of one shard.
type statisticsTable struct {
	totals map[string]*api.QueryStatistics // By normalized SQL.
	// recent is a direct-mapped cache by the hash of the received SQL, which spares its normalization.
	recent [512]struct {
		hash   uint64
		totals *api.QueryStatistics
	}
	buffer []byte
}

func (t *statisticsTable) getTotals(statement *query.Statement) *api.QueryStatistics {
	sql := statement.SQL
	hash := maphash.String(hashSeed, sql[:min(len(sql), syntax.MaxNormalizedInputBytes)])
	if statement.IsPostgres() {
		hash = ^hash
	}
	cached := &t.recent[hash%uint64(len(t.recent))]
	if cached.hash == hash && cached.totals != nil {
		return cached.totals
	}
	t.buffer = AppendNormalized(t.buffer[:0], statement)
	totals := t.totals[string(t.buffer)]
	if totals == nil {
		t.reserveSlot()
		totals = &api.QueryStatistics{SQL: string(t.buffer)}
		t.totals[totals.SQL] = totals
	}
	cached.hash, cached.totals = hash, totals
	return totals
}

func (t *statisticsTable) reserveSlot() {
	if t.totals == nil {
		t.totals = map[string]*api.QueryStatistics{}
	}
	if len(t.totals) < maxStatementCount {
		return
	}
	sorted := slices.SortedFunc(maps.Values(t.totals), func(a, b *api.QueryStatistics) int { return compareTotalTime(*a, *b) })
	for _, evicted := range sorted[maxStatementCount/2:] {
		delete(t.totals, evicted.SQL)
	}
	clear(t.recent[:])
}

func compareTotalTime(a, b api.QueryStatistics) int {
	return cmp.Compare(b.TotalSeconds, a.TotalSeconds)
}

func addCall(totals *api.QueryStatistics, seconds float64, rowCount int64, hasFailed bool) {
	call := api.QueryStatistics{CallCount: 1, RowCount: rowCount, TotalSeconds: seconds, MaxSeconds: seconds}
	if hasFailed {
		call.ErrorCount = 1
	}
	addTotals(totals, &call)
}

func addTotals(sum, addend *api.QueryStatistics) {
	sum.CallCount += addend.CallCount
	sum.ErrorCount += addend.ErrorCount
	sum.RowCount += addend.RowCount
	sum.TotalSeconds += addend.TotalSeconds
	sum.MaxSeconds = max(sum.MaxSeconds, addend.MaxSeconds)
}

// mergeStatistics sums the elements that have the same SQL.
func mergeStatistics(parts []api.QueryStatistics) []api.QueryStatistics {
	merged, indexes := []api.QueryStatistics{}, map[string]int{}
	for _, part := range parts {
		if index, found := indexes[part.SQL]; found {
			addTotals(&merged[index], &part)
		} else {
			indexes[part.SQL] = len(merged)
			merged = append(merged, part)
		}
	}
	return merged
}

func (r *Registry) listLocalStatistics() []api.QueryStatistics {
	var parts []api.QueryStatistics
	for index := range r.shards {
		s := &r.shards[index]
		s.mutex.Lock()
		for _, totals := range s.statistics.totals {
			parts = append(parts, *totals)
		}
		s.mutex.Unlock()
	}
	return mergeStatistics(parts)
}
