package activity

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strings"

	"quorate/api"
	"quorate/internal/query"
)

// maxReportedCount bounds the entries of one report.
const maxReportedCount = 1000

// The operations of a broadcast. They are part of the peer protocol.
const (
	operationRunning    = "running"
	operationSlow       = "slow"
	operationStatistics = "statistics"
	operationCancel     = "cancel"
)

type broadcastRequest struct {
	Operation, QueryID string
}

// memberReport is the answer to a broadcast, or the union of all answers.
type memberReport[Entry any] struct {
	api.QueryReport[Entry]
	LongWrite string
	Jobs      []api.Job
}

func compareAge(a, b api.Query) int     { return cmp.Compare(b.Seconds, a.Seconds) }
func compareRecency(a, b api.Query) int { return b.StartTime.Compare(a.StartTime) }

// ListRunningQueries implements service.Queries.
func (r *Registry) ListRunningQueries(ctx context.Context) (api.QueryReport[api.Query], error) {
	report, err := gatherReports[api.Query](ctx, r, broadcastRequest{Operation: operationRunning})
	sorted := sortReport(report.QueryReport, compareAge)
	for _, job := range report.Jobs {
		markExecutingWrite(sorted.Queries, job.SQL)
	}
	markBlockedWrites(sorted.Queries, report.LongWrite)
	return sorted, err
}

// markExecutingWrite takes the oldest waiting write that starts with sql for the one that is running.
func markExecutingWrite(oldestFirst []api.Query, sql string) {
	isMatch := func(listed api.Query) bool {
		return listed.WaitingFor == api.WaitCommit && strings.HasPrefix(listed.SQL, sql)
	}
	if index := slices.IndexFunc(oldestFirst, isMatch); index >= 0 {
		oldestFirst[index].WaitingFor = api.WaitExecution
	}
}

// markBlockedWrites does nothing if longWrite, which occupies the writer, is empty.
func markBlockedWrites(oldestFirst []api.Query, longWrite string) {
	if longWrite == "" {
		return
	}
	markExecutingWrite(oldestFirst, longWrite)
	for index := range oldestFirst {
		if oldestFirst[index].WaitingFor == api.WaitCommit {
			oldestFirst[index].WaitingFor = api.WaitWriter
		}
	}
}

// ListSlowQueries implements service.Queries.
func (r *Registry) ListSlowQueries(ctx context.Context) (api.QueryReport[api.Query], error) {
	report, err := gatherReports[api.Query](ctx, r, broadcastRequest{Operation: operationSlow})
	return sortReport(report.QueryReport, compareRecency), err
}

// ListQueryStatistics implements service.Queries.
func (r *Registry) ListQueryStatistics(ctx context.Context) (api.QueryReport[api.QueryStatistics], error) {
	report, err := gatherReports[api.QueryStatistics](ctx, r, broadcastRequest{Operation: operationStatistics})
	report.Queries = mergeStatistics(report.Queries)
	return sortReport(report.QueryReport, compareTotalTime), err
}

// CancelQuery implements service.Queries.
func (r *Registry) CancelQuery(ctx context.Context, queryID string) error {
	canceled, err := gatherReports[string](ctx, r, broadcastRequest{operationCancel, queryID})
	if err != nil || len(canceled.Queries) > 0 {
		return err
	}
	nodeID := queryID[:max(0, strings.LastIndexByte(queryID, '-'))]
	if cause, found := canceled.NodeErrors[nodeID]; found {
		return query.NewError(query.ClassOutcomeUnknown, "node %s did not confirm the cancellation: %s", nodeID, cause)
	}
	return query.NewError(query.ClassInvalid, "no running query has the ID %.100q; it may have ended", queryID)
}

func gatherReports[Entry any](ctx context.Context, r *Registry, request broadcastRequest) (memberReport[Entry], error) {
	merged := memberReport[Entry]{QueryReport: api.QueryReport[Entry]{Queries: []Entry{}, NodeErrors: map[string]string{}}}
	encoded, err := json.Marshal(request)
	if err != nil {
		return merged, err
	}
	for _, reply := range r.broadcaster.Broadcast(ctx, encoded) {
		var report memberReport[Entry]
		if err := cmp.Or(reply.Err, json.Unmarshal(reply.Body, &report)); err != nil {
			merged.NodeErrors[reply.NodeID] = err.Error()
			continue
		}
		merged.Queries = append(merged.Queries, report.Queries...)
		merged.OmittedCount += report.OmittedCount
		merged.LongWrite = cmp.Or(merged.LongWrite, report.LongWrite)
		merged.Jobs = append(merged.Jobs, report.Jobs...)
	}
	return merged, nil
}

// sortReport keeps the first maxReportedCount entries.
func sortReport[Entry any](report api.QueryReport[Entry], compare func(a, b Entry) int) api.QueryReport[Entry] {
	slices.SortFunc(report.Queries, compare)
	keptCount := min(len(report.Queries), maxReportedCount)
	report.OmittedCount += len(report.Queries) - keptCount
	report.Queries = report.Queries[:keptCount]
	return report
}

func (r *Registry) handleBroadcast(_ context.Context, encoded json.RawMessage) (any, error) {
	var request broadcastRequest
	if err := json.Unmarshal(encoded, &request); err != nil {
		return nil, query.NewError(query.ClassInvalid, "decode a broadcast: %v", err)
	}
	switch request.Operation {
	case operationRunning:
		running := sortReport(api.QueryReport[api.Query]{Queries: r.listLocalQueries()}, compareAge)
		jobs, _ := r.options.ListJobs() // Without them, their writes are still listed, as api.WaitCommit.
		return memberReport[api.Query]{running, r.options.GetLongWrite(), jobs}, nil
	case operationSlow:
		return api.QueryReport[api.Query]{Queries: r.slowLog.listRecent()}, nil
	case operationStatistics:
		return sortReport(api.QueryReport[api.QueryStatistics]{Queries: r.listLocalStatistics()}, compareTotalTime), nil
	case operationCancel:
		return api.QueryReport[string]{Queries: r.cancelLocalQuery(request.QueryID)}, nil
	}
	return nil, query.NewError(query.ClassInvalid, "unknown broadcast operation %q", request.Operation)
}

// visitEntries calls visit for each listed entry, with the mutex of its shard held.
func (r *Registry) visitEntries(visit func(*entry)) {
	for index := range r.shards {
		s := &r.shards[index]
		s.mutex.Lock()
		for _, e := range s.entries {
			if e.waitingFor != "" {
				visit(e)
			}
		}
		s.mutex.Unlock()
	}
}

func (r *Registry) listLocalQueries() (queries []api.Query) {
	hasLeader := r.GetStatus().Leader != ""
	r.visitEntries(func(e *entry) {
		running := e.describeQuery(e.startTime)
		switch {
		case e.isSending.Load():
			running.WaitingFor = api.WaitClient
		case !hasLeader && e.statements != nil:
			running.WaitingFor = api.WaitLeader
		default:
			running.WaitingFor = e.waitingFor
		}
		queries = append(queries, running)
	})
	return queries
}

func (r *Registry) cancelLocalQuery(queryID string) (canceledIDs []string) {
	r.visitEntries(func(e *entry) {
		if e.formatID() != queryID {
			return
		}
		if e.transaction != nil {
			e.transaction.cancelTransaction()
		}
		if e.client.Cancel != nil {
			e.client.Cancel()
		}
		canceledIDs = append(canceledIDs, queryID)
	})
	return canceledIDs
}
