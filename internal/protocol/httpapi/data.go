package httpapi

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/valyala/fasthttp"

	"quorate/api"
	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

type dataEndpoint int

const (
	endpointQuery dataEndpoint = iota
	endpointExecute
	endpointRequest
)

func (s *Server) newDataHandler(endpoint dataEndpoint) handler {
	return func(request *fasthttp.RequestCtx, role api.Role) error {
		exchange := s.beginExchange(request)
		defer exchange.finish()
		err := exchange.readRequest(request)
		exchange.isWrite = endpoint == endpointExecute || (endpoint == endpointRequest && containsWrite(exchange.request.Statements))
		if err == nil && exchange.isWrite {
			err = checkRole(role, api.RoleDML)
		}
		if err != nil || s.addLeaderHint(request, exchange.parameters.redirect) {
			return err
		}
		exchange.respond(request)
		return nil
	}
}

func containsWrite(statements []query.Statement) bool {
	return slices.ContainsFunc(statements, func(statement query.Statement) bool { return statement.Analysis.MayWrite })
}

// readOptions reads the query string and the headers.
func (e *exchange) readOptions(request *fasthttp.RequestCtx) error {
	if err := e.parameters.parse(request.QueryArgs()); err != nil {
		return err
	}
	key := request.Request.Header.Peek("Idempotency-Key")
	if len(key) > query.MaxIdempotencyKeyBytes {
		return query.NewError(query.ClassInvalid, "the Idempotency-Key has %d bytes, more than %d", len(key), query.MaxIdempotencyKeyBytes)
	}
	e.request = query.Request{
		Atomic: e.parameters.transaction, IdempotencyKey: codec.AliasString(key), StatementTimeout: e.parameters.statementTimeout,
		BlockingTimeout: e.parameters.blockingTimeout, Batched: e.parameters.batched,
	}
	if text := request.Request.Header.Peek(api.RetrySinceHeader); len(text) > 0 {
		index, err := strconv.ParseUint(string(text), 10, 64)
		if err != nil || len(key) == 0 {
			return query.NewError(query.ClassInvalid, "%s is %.100q, expected a log index and an Idempotency-Key", api.RetrySinceHeader, text)
		}
		e.request.RetrySinceIndex = max(index, 1)
	}
	return nil
}

func (e *exchange) readRequest(request *fasthttp.RequestCtx) error {
	if err := e.readOptions(request); err != nil {
		return err
	}
	if !request.IsPost() {
		e.body = append(e.body, request.QueryArgs().Peek("q")...)
	} else if err := e.readBody(request); err != nil {
		return err
	}
	return e.decodeStatements(!request.IsPost() || isPlainText(request))
}

func (e *exchange) decodeStatements(allowsSQLText bool) (err error) {
	if err := e.reserveBytes(bodyCopyCount*len(e.body) + estimateDecodedBytes(e.body)); err != nil {
		return err
	}
	e.decoder.isPostgres = e.parameters.isPostgres()
	e.request.Statements, err = e.decoder.decodeBody(e.body, allowsSQLText)
	if err == nil && e.parameters.split && !e.parameters.isPostgres() {
		err = e.splitScript()
	}
	if err == nil && e.parameters.isPostgres() {
		err = e.preparePostgresRequest()
	} else if err == nil {
		err = e.analyzeWithinTimeout()
	}
	if err == nil && e.isDatabaseCommand() {
		err = e.preparePostgresRequest()
	}
	if err != nil || e.request.Atomic || len(e.request.Statements) < 2 {
		return err
	}
	// The statements after BEGIN or SAVEPOINT must not commit one by one.
	e.request.Atomic = slices.ContainsFunc(e.request.Statements, opensTransaction)
	if key := e.parameters.unknownKey; key != "" && !e.request.Atomic && containsWrite(e.request.Statements) {
		return query.NewError(query.ClassInvalid, "unknown URL parameter %.100q; the flag that makes a request atomic is transaction", key)
	}
	return nil
}

func opensTransaction(statement query.Statement) bool {
	return statement.Analysis.OpensTransaction
}

// analyzeWithinTimeout calls analyzeStatements. For a large body, it deducts that time from the timeout of the request.
func (e *exchange) analyzeWithinTimeout() error {
	if len(e.body) < syntax.MinTimedTextBytes {
		return analyzeStatements(context.Background(), e.request.Statements, 0)
	}
	ctx, cancel := e.parameters.applyTimeout(e.roundTrip.context)
	defer cancel()
	err := analyzeStatements(ctx, e.request.Statements, e.request.StatementTimeout)
	if deadline, found := ctx.Deadline(); found {
		e.parameters.timeout = max(time.Until(deadline), time.Nanosecond)
	}
	return err
}

// analyzeStatements completes the decoded statements of a request. A request has no session, so it may
// not read a counter that it has not set.
func analyzeStatements(ctx context.Context, statements []query.Statement, statementTimeout time.Duration) error {
	const format = "statement %d calls %s before any %s of its request, and no request sees the counters of another: " +
		"send both in one request, or use %s of the earlier response"
	hasInserted, hasChangedRows := false, false
	for index := range statements {
		analysis, err := syntax.AnalyzeContext(ctx, statements[index].SQL, statementTimeout)
		if err != nil {
			return err
		}
		statements[index].Analysis, statements[index].EnforcesTypes = analysis, true
		if analysis.NeedsLastInsertID && !hasInserted {
			return query.NewError(query.ClassInvalid, format, index+1, "last_insert_rowid()", "INSERT", "last_insert_id")
		}
		if analysis.NeedsChangeCount && !hasChangedRows {
			return query.NewError(query.ClassInvalid, format, index+1, "changes()", "INSERT, UPDATE or DELETE", "rows_affected")
		}
		hasInserted, hasChangedRows = hasInserted || analysis.InsertsRows, hasChangedRows || analysis.ChangesRows
	}
	return nil
}

// isPlainText decides whether a body may be SQL text. curl's default content type does not
// qualify: curl -d @FILE deletes line breaks, so a comment would hide the rest of the script.
func isPlainText(request *fasthttp.RequestCtx) bool {
	return hasPrefixFold(request.Request.Header.ContentType(), "text/plain")
}

// addLeaderHint names the leader in the response of any other node. It reports whether it has
// answered the request with a redirect.
func (s *Server) addLeaderHint(request *fasthttp.RequestCtx, redirects bool) bool {
	leaderURL := s.findLeaderURL()
	if leaderURL == "" {
		return false
	}
	request.Response.Header.Set("X-Quorate-Leader", leaderURL)
	if redirects {
		request.SetStatusCode(http.StatusMovedPermanently)
		request.Response.Header.Set("Location", leaderURL+string(request.Path())+"?"+string(request.URI().QueryString()))
		request.Response.Header.Set("Cache-Control", "no-store")
	}
	return redirects
}
