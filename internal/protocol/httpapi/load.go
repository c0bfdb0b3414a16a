package httpapi

import (
	"bytes"
	"io"
	"math"
	"strings"

	"github.com/valyala/fasthttp"

	"quorate/api"
	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// serveLoad runs a plain script as one atomic write, as rqlite clients expect. Anything else (a
// SQLite file, a dump, any body with the overwrite flag) replaces the database.
func (s *Server) serveLoad(request *fasthttp.RequestCtx, _ api.Role) error {
	exchange := s.beginExchange(request)
	defer exchange.finish()
	source, err := exchange.readLoadRequest(request)
	if err == nil && source == nil {
		exchange.respond(request)
		return nil
	}
	if err != nil {
		return err
	}
	ctx, cancel := exchange.parameters.applyTimeout(exchange.roundTrip.context)
	defer cancel()
	warnings, err := s.node.Restore(ctx, source, exchange.parameters.overwrite)
	if err != nil {
		return err
	}
	document := object{"results": []object{{}}}
	if len(warnings) > 0 {
		document["warnings"] = warnings
	}
	return writeDocument(request, document, exchange.parameters.pretty)
}

// readLoadRequest returns the source of a restore, or nil after it has prepared e.request.
func (e *exchange) readLoadRequest(request *fasthttp.RequestCtx) (io.Reader, error) {
	if err := e.readOptions(request); err != nil {
		return nil, err
	}
	if !isPlainText(request) || e.parameters.overwrite || request.Request.Header.ContentLength() > maxBodyBytes {
		body, err := openBody(request, math.MaxInt)
		return &body, err
	}
	body, err := openBody(request, maxBodyBytes)
	if err == nil {
		err = e.bufferBody(&body)
	}
	script := strings.TrimPrefix(codec.AliasString(e.body), byteOrderMark)
	switch isDatabase := strings.HasPrefix(script, "SQLite format 3\x00") || isDump(script); {
	case err == nil && isDatabase:
		return bytes.NewReader(e.body), nil
	case err == nil:
	case isDatabase && (query.GetClass(err) == query.ClassLimit || query.GetClass(err) == query.ClassOverloaded || query.GetClass(err) == query.ClassCanceled):
		// The limits of size, memory and time are those of buffering, which a restore does not need.
		return io.MultiReader(bytes.NewReader(e.body), &body), nil
	default:
		return nil, err
	}
	e.isWrite, e.request.Atomic = true, true
	return nil, e.decodeStatements(true)
}

// isDump reports whether script starts with PRAGMA or BEGIN, as the output of SQLite's .dump does.
// Such a script needs a connection of its own, so it cannot run as a write request.
func isDump(script string) bool {
	verb := syntax.SQLite.Summarize(script).Verb
	return verb == query.VerbPragma || verb == query.VerbBegin
}
