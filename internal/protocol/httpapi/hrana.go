package httpapi

import (
	"cmp"
	"net/http"
	"strings"
	"unicode/utf8"

	"github.com/valyala/fasthttp"

	"quorate/api"
	"quorate/internal/platform/codec"
	"quorate/internal/protocol/hrana"
	"quorate/internal/protocol/jsontext"
	"quorate/internal/query"
	"quorate/internal/service"
)

// StreamService is what transactions that span several HTTP requests need from a node.
type StreamService interface {
	service.Relay
	service.CommitResolver
}

func (s *Server) buildHranaRoutes() []route {
	reportSupport := func(*fasthttp.RequestCtx, api.Role) error { return nil } // Status 200 is the whole answer.
	return []route{
		{http.MethodGet, "/v2", rolePublic, reportSupport},
		{http.MethodGet, "/v3", rolePublic, reportSupport},
		{http.MethodPost, "/v2/pipeline", api.RoleRead, s.newHranaHandler(false)},
		{http.MethodPost, "/v3/pipeline", api.RoleRead, s.newHranaHandler(false)},
		{http.MethodPost, "/v3/cursor", api.RoleRead, s.newHranaHandler(true)},
		{http.MethodPost, "/db/resolve", api.RoleDML, s.serveResolve},
	}
}

// newHranaHandler serves the pipeline or the cursor endpoint of libSQL's protocol.
func (s *Server) newHranaHandler(isCursor bool) handler {
	return func(request *fasthttp.RequestCtx, role api.Role) error {
		e := s.beginExchange(request)
		defer e.finish()
		if err := e.readStreamOptions(request); err != nil {
			return err
		}
		if err := e.readBody(request); err != nil {
			return err
		}
		if err := e.reserveBytes(bodyCopyCount*len(e.body) + hrana.EstimateDecodedBytes(e.body)); err != nil {
			return err
		}
		ctx, cancel := e.parameters.applyTimeout(e.roundTrip.context)
		defer cancel()
		s.addLeaderHint(request, false)
		request.SetContentType(contentTypeJSON)
		e.hranaCall = hrana.Call{
			IsCursor: isCursor, Body: e.body, Options: e.request, Socket: e.roundTrip.socket,
			User: api.User{Name: e.roundTrip.client.User, Role: role}, ClientAddress: e.roundTrip.client.Address,
		}
		body, err := s.hrana.Serve(ctx, &e.hranaCall, e.encoder.buffer[:0], e.roundTrip.sendChunk)
		e.hranaCall = hrana.Call{}
		if err == nil {
			e.encoder.buffer = body
			request.Response.SetBodyRaw(body)
		}
		return err
	}
}

// readStreamOptions is readOptions for a request whose key can travel between nodes as a JSON string.
func (e *exchange) readStreamOptions(request *fasthttp.RequestCtx) error {
	err := e.readOptions(request)
	if err == nil && e.parameters.isPostgres() {
		return query.NewError(query.ClassInvalid, "libSQL's protocol serves only the database %s, not %.64q", query.DefaultDatabase, e.parameters.database)
	}
	if err == nil && !utf8.ValidString(e.request.IdempotencyKey) {
		return errInvalidUTF8
	}
	return err
}

func isHranaRequest(request *fasthttp.RequestCtx) bool {
	path := codec.AliasString(request.Path())
	return strings.HasPrefix(path, "/v2/") || strings.HasPrefix(path, "/v3/")
}

// appendHranaFields appends the members from which a libSQL client reads the failure of a request.
func (f *failure) appendHranaFields(buffer []byte) []byte {
	buffer = jsontext.AppendString(appendKey(buffer, "message"), f.message)
	return jsontext.AppendString(appendKey(buffer, "code"), cmp.Or(hrana.GetErrorCode(f.cause), strings.ToUpper(f.class)))
}

// serveResolve decides the outcome of a COMMIT that was sent with the request's Idempotency-Key.
func (s *Server) serveResolve(request *fasthttp.RequestCtx, _ api.Role) error {
	e := s.beginExchange(request)
	defer e.finish()
	if err := e.readStreamOptions(request); err != nil {
		return err
	}
	ctx, cancel := e.parameters.applyTimeout(e.roundTrip.context)
	defer cancel()
	hasCommitted, err := s.options.Streams.ResolveCommit(ctx, e.request.IdempotencyKey, e.request.RetrySinceIndex)
	if err != nil {
		return err
	}
	return writeDocument(request, api.CommitOutcome{Committed: hasCommitted}, e.parameters.pretty)
}
