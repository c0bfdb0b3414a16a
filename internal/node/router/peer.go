package router

import (
	"context"
	"encoding/json"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/node/traffic"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// Peer serves the requests and calls that one other node forwards.
type Peer struct{ *Router }

// ForPeer returns the Peer of origin.
func (r *Router) ForPeer(origin *membership.Process) Peer {
	return Peer{&Router{member: r.member, origin: origin}}
}

// HandleCall is a forward.CallHandler.
func (p Peer) HandleCall(ctx context.Context, method string, request json.RawMessage) (any, error) {
	handle, found := p.handlers[method]
	if !found {
		return nil, query.NewError(query.ClassInvalid, "unknown peer method %q", method)
	}
	return handle(ctx, p.Router, request)
}

// Query implements service.Database.
func (p Peer) Query(ctx context.Context, request *query.Request, results query.ResultWriter) error {
	startTime := timeutil.ReadMonotonicClock()
	analyzeStatements(request.Statements)
	err := p.Router.Query(ctx, request, results)
	p.recordRequest(false, startTime, err)
	return err
}

// Execute implements service.Database.
func (p Peer) Execute(ctx context.Context, request *query.Request, results query.ResultWriter) (uint64, error) {
	startTime := timeutil.ReadMonotonicClock()
	analyzeStatements(request.Statements)
	index, err := p.Router.Execute(ctx, request, results)
	p.recordRequest(true, startTime, err)
	return index, err
}

// analyzeStatements sets Statement.Analysis, which the encoding of a forwarded request omits.
func analyzeStatements(statements []query.Statement) {
	for index := range statements {
		statements[index].Analysis = syntax.GetAnalysis(&statements[index])
	}
}

// recordRequest counts a forwarded request. Package activity counts those of this node's own clients.
func (p Peer) recordRequest(isWrite bool, startTime time.Duration, err error) {
	p.Traffic.RecordCall(traffic.Call{Latency: timeutil.ReadMonotonicClock() - startTime, IsWrite: isWrite, IsForwarded: true, HasFailed: err != nil})
}
