package httpapi

import (
	"context"

	"github.com/valyala/fasthttp"

	"quorate/api"
)

// operation returns the JSON document that answers an administration request.
type operation func(ctx context.Context, request *fasthttp.RequestCtx, parameters *urlParameters) (any, error)

func newDocumentHandler(run operation) handler {
	return func(request *fasthttp.RequestCtx, _ api.Role) error {
		var parameters urlParameters
		if err := parameters.parse(request.QueryArgs()); err != nil {
			return err
		}
		ctx, cancel := parameters.applyTimeout(getRoundTrip(request).context)
		defer cancel()
		document, err := run(ctx, request, &parameters)
		if err != nil {
			return err
		}
		return writeDocument(request, document, parameters.pretty)
	}
}

// newReportHandler serves the result of a call that changes nothing.
func newReportHandler[Report any](fetch func(context.Context) (Report, error)) handler {
	return newDocumentHandler(func(ctx context.Context, _ *fasthttp.RequestCtx, _ *urlParameters) (any, error) {
		report, err := fetch(ctx)
		if err != nil {
			return nil, convertError(err, false)
		}
		return report, nil
	})
}

// newListHandler serves an empty list as [], never as null.
func newListHandler[Element any](fetch func(context.Context) ([]Element, error)) handler {
	return newReportHandler(func(ctx context.Context) ([]Element, error) {
		elements, err := fetch(ctx)
		return append([]Element{}, elements...), err
	})
}

// newChangeHandler passes the request's JSON body to apply and answers {}.
func newChangeHandler[Change any](apply func(context.Context, Change) error) handler {
	return newDocumentHandler(func(ctx context.Context, request *fasthttp.RequestCtx, _ *urlParameters) (any, error) {
		var change Change
		if err := readDocument(request, &change); err != nil {
			return nil, err
		}
		return struct{}{}, apply(ctx, change)
	})
}

func (s *Server) createCluster(ctx context.Context, _ struct{}) error {
	return s.node.CreateCluster(ctx)
}

type memberRemoval struct {
	NodeID string `json:"id"`
}

func (s *Server) removeMember(ctx context.Context, removal memberRemoval) error {
	return s.node.ChangeMembers(ctx, api.MemberChange{Operation: api.OperationRemove, NodeID: removal.NodeID})
}

type leadershipTransfer struct {
	NodeID string `json:"node_id"`
}

func (s *Server) transferLeadership(ctx context.Context, transfer leadershipTransfer) error {
	return s.node.TransferLeadership(ctx, transfer.NodeID)
}

type userChange struct {
	api.User
	Password string `json:"password"`
}

func (s *Server) putUser(ctx context.Context, change userChange) error {
	return s.node.PutUser(ctx, change.User, change.Password)
}

func (s *Server) deleteUser(ctx context.Context, request *fasthttp.RequestCtx, _ *urlParameters) (any, error) {
	return struct{}{}, s.node.DeleteUser(ctx, string(request.QueryArgs().Peek("name")))
}
