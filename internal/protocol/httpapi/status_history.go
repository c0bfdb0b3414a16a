package httpapi

import (
	"cmp"
	"context"
	"strconv"

	"github.com/valyala/fasthttp"

	"quorate/internal/query"
)

func (s *Server) getStatusHistory(_ context.Context, request *fasthttp.RequestCtx, _ *urlParameters) (any, error) {
	text := cmp.Or(string(request.QueryArgs().Peek("since")), "0")
	sinceUnixMilliseconds, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return nil, query.NewError(query.ClassInvalid, "the URL parameter since is %.100q, expected Unix milliseconds", text)
	}
	return s.node.GetStatusHistory(sinceUnixMilliseconds), nil
}
