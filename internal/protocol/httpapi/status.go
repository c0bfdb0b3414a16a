package httpapi

import (
	"context"
	"runtime"
	"time"

	"github.com/valyala/fasthttp"

	"quorate/api"
	"quorate/internal/platform/timeutil"
)

const (
	defaultSyncTimeout = 30 * time.Second
	syncPollInterval   = 10 * time.Millisecond
)

type object = map[string]any

// statusDocument adds the keys that rqlite clients read.
type statusDocument struct {
	api.Status
	Build   object `json:"build"`
	HTTP    object `json:"http"`
	Node    object `json:"node"`
	Runtime object `json:"runtime"`
	Store   object `json:"store"`
}

type nodeDocument struct {
	NodeID      string `json:"id"`
	URL         string `json:"api_addr"`
	PeerAddress string `json:"addr"`
	Voter       bool   `json:"voter"`
	Reachable   bool   `json:"reachable"`
	Leader      bool   `json:"leader"`
}

// findMember returns the zero Member if status does not list nodeID.
func findMember(status *api.Status, nodeID string) api.Member {
	for _, member := range status.Members {
		if member.NodeID == nodeID {
			return member.Member
		}
	}
	return api.Member{}
}

func (s *Server) getStatus(_ context.Context, request *fasthttp.RequestCtx, _ *urlParameters) (any, error) {
	status := s.node.GetStatus()
	request.Response.Header.Set("X-RQLITE-VERSION", status.Version) // rqlite-go-http reads the version here.
	raftState := "Follower"
	if status.State == api.StateLeader {
		raftState = "Leader"
	}
	return statusDocument{
		Status:  status,
		Build:   object{"version": status.Version},
		HTTP:    object{"bind_addr": request.LocalAddr().String(), "max_connections": s.connections.limit},
		Node:    object{"current_time": time.Now().UTC()},
		Runtime: object{"version": runtime.Version(), "GOMAXPROCS": runtime.GOMAXPROCS(0), "num_goroutine": runtime.NumGoroutine()},
		Store: object{
			"node_id": status.NodeID,
			"ready":   status.Ready,
			"leader":  object{"node_id": status.Leader, "addr": findMember(&status, status.Leader).PeerAddress},
			"raft":    object{"state": raftState},
		},
	}, nil
}

func (s *Server) getNodes(_ context.Context, request *fasthttp.RequestCtx, parameters *urlParameters) (any, error) {
	status := s.node.GetStatus()
	nodes, nodesByID := []nodeDocument{}, object{}
	for _, member := range status.Members {
		node := nodeDocument{
			NodeID:      member.NodeID,
			URL:         s.formatURL(member.HTTPAddress),
			PeerAddress: member.PeerAddress,
			Voter:       member.Role == api.MemberVoter,
			Reachable:   member.Reachable,
			Leader:      member.NodeID == status.Leader,
		}
		if node.Voter || parameters.nonVoters {
			nodes, nodesByID[node.NodeID] = append(nodes, node), node
		}
	}
	if string(request.QueryArgs().Peek("ver")) == "2" {
		return object{"nodes": nodes}, nil
	}
	return nodesByID, nil
}

func checkLiveness(context.Context, *fasthttp.RequestCtx, *urlParameters) (any, error) {
	return object{"live": true}, nil
}

func (s *Server) checkReadiness(ctx context.Context, request *fasthttp.RequestCtx, parameters *urlParameters) (any, error) {
	if parameters.noLeader {
		return checkLiveness(ctx, request, parameters)
	}
	if s.drain.IsDraining() {
		return nil, newFailure(kindUnavailable, "the node is not ready: it is shutting down")
	}
	if status := s.node.GetStatus(); !status.Ready && !status.IsReadyStandby() {
		// The endpoint needs no credentials, so it omits Status.Reason, which names members.
		return nil, newFailure(kindUnavailable, "the node is not ready: its state is %s, and /status gives the reason", status.State)
	}
	if parameters.healthy && s.drain.IsShedding() {
		return nil, newFailure(kindUnavailable, "the node is ready, but slower than the others")
	}
	if parameters.sync {
		if parameters.timeout == 0 {
			parameters.timeout = defaultSyncTimeout
		}
		ctx, cancel := parameters.applyTimeout(ctx)
		defer cancel()
		if !s.waitUntilApplied(ctx) {
			return nil, newFailure(kindUnavailable, "the node has not applied the commit index within %v", parameters.timeout)
		}
	}
	s.drain.ExtendLease(parameters.lease)
	return object{"ready": true}, nil
}

// waitUntilApplied waits for the latest commit index that the leader has announced to this node.
func (s *Server) waitUntilApplied(ctx context.Context) bool {
	for commitIndex := s.node.GetStatus().CommitIndex; s.node.GetStatus().AppliedIndex < commitIndex; {
		if !timeutil.Sleep(ctx, syncPollInterval) {
			return false
		}
	}
	return true
}
