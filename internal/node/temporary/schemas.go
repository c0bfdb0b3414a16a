// Package temporary removes the temporary schemas of PostgreSQL sessions that have ended.
//
// A node drops the schema of a connection that it closes. In case it cannot, each node reports its sessions with such a
// schema to the leader several times in each lease, and the leader drops the schemas that nobody has reported for a
// lease. A new leader waits for a whole lease, so nothing is stored. No result depends on a clock: the statements of a
// session whose schema is gone fail.
package temporary

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replicator"
	"quorate/internal/node/router"
	"quorate/internal/platform/timeutil"
	"quorate/internal/postgres/engine"
	"quorate/internal/query"
)

// DefaultLease is the silence after which a leader drops the temporary schemas of a node. A leader must last as long.
const DefaultLease = 10 * time.Second

const reportsPerLease = 10

// Config holds the parts of a node that a Service uses.
type Config struct {
	Replicator *replicator.Replicator
	Router     *router.Router
	// Lease must be the same on all nodes. 0 selects DefaultLease.
	Lease time.Duration
}

type schemaKey struct {
	database  string
	sessionID uint64
}

// Service implements service.TemporarySchemas.
type Service struct {
	Config
	report   router.LeaderCall[[]uint64, struct{}]
	released chan schemaKey

	mutex sync.Mutex
	// retained holds the sessions of this node.
	retained map[uint64]bool
	// contactTimes has, on the leader of term, the time at which each session was last reported, or else first found.
	term         raft.Term
	contactTimes map[uint64]time.Duration
}

// New registers the peer method of a Service.
func New(config Config) *Service {
	const maxReleasedCount = 1024
	config.Lease = cmp.Or(config.Lease, DefaultLease)
	s := &Service{Config: config, released: make(chan schemaKey, maxReleasedCount), retained: map[uint64]bool{}, contactTimes: map[uint64]time.Duration{}}
	s.report = router.RegisterLeaderMethod(config.Router, "temporary-schemas-v1", router.Idempotent, s.handleReport)
	return s
}

// RetainSchema implements service.TemporarySchemas.
func (s *Service) RetainSchema(sessionID uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.retained[sessionID] = true
}

// ReleaseSchema implements service.TemporarySchemas.
func (s *Service) ReleaseSchema(database string, sessionID uint64) {
	s.mutex.Lock()
	delete(s.retained, sessionID)
	s.mutex.Unlock()
	select {
	case s.released <- schemaKey{database, sessionID}:
	default: // Its lease ends.
	}
}

// RunCommitActions implements service.TemporarySchemas.
func (s *Service) RunCommitActions(ctx context.Context, database string, sessionID uint64) ([]query.SettingChange, error) {
	return s.discardObjects(ctx, schemaKey{database, sessionID}, true)
}

func (s *Service) discardObjects(ctx context.Context, key schemaKey, endsTransaction bool) ([]query.SettingChange, error) {
	var results query.Collector
	request := query.Request{Statements: []query.Statement{engine.NewTemporaryDiscard(key.database, key.sessionID, endsTransaction)}}
	if _, err := s.Router.Execute(ctx, &request, &results); err != nil {
		return nil, err
	}
	outcome := results.Results[0].Outcome
	if outcome.Error != nil {
		return nil, outcome.Error
	}
	return cmp.Or(outcome.Effects, &query.Effects{}).SettingChanges, nil
}

// Run reports and drops schemas until ctx ends. The next round of the leader repairs any failure.
func (s *Service) Run(ctx context.Context) error {
	var group sync.WaitGroup
	group.Go(func() {
		for timeutil.Sleep(ctx, s.Lease/reportsPerLease) {
			s.reportSessions(ctx)
		}
	})
	ticker := time.NewTicker(s.Lease / reportsPerLease)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case key := <-s.released:
			_, _ = s.discardObjects(ctx, key, false)
		case <-ticker.C:
			for _, key := range s.listExpiredSchemas(ctx) {
				_, _ = s.discardObjects(ctx, key, false)
			}
		case <-ctx.Done():
		}
	}
	group.Wait()
	return nil
}

func (s *Service) reportSessions(ctx context.Context) {
	s.mutex.Lock()
	sessionIDs := slices.Collect(maps.Keys(s.retained))
	s.mutex.Unlock()
	if len(sessionIDs) > 0 {
		ctx, cancel := context.WithTimeout(ctx, s.Lease/reportsPerLease)
		defer cancel()
		_, _ = s.report(ctx, sessionIDs)
	}
}

func (s *Service) handleReport(_ context.Context, sessionIDs []uint64) (struct{}, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, sessionID := range sessionIDs {
		s.contactTimes[sessionID] = timeutil.ReadMonotonicClock()
	}
	return struct{}{}, nil
}

func (s *Service) listExpiredSchemas(ctx context.Context) (expired []schemaKey) {
	state := s.Replicator.State()
	if !state.CanExecute {
		return nil
	}
	var results query.Collector
	if err := s.Router.Query(ctx, &query.Request{Statements: []query.Statement{engine.NewTemporarySchemaQuery()}}, &results); err != nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.term != state.Term {
		s.term = state.Term
		clear(s.contactTimes)
	}
	now, contactTimes := timeutil.ReadMonotonicClock(), map[uint64]time.Duration{}
	for _, row := range results.Results[0].Rows {
		key := schemaKey{string(row[0].Bytes()), uint64(row[1].Integer())}
		if contactTimes[key.sessionID] = cmp.Or(s.contactTimes[key.sessionID], now); now-contactTimes[key.sessionID] > s.Lease {
			expired = append(expired, key)
		}
	}
	s.contactTimes = contactTimes
	return expired
}
