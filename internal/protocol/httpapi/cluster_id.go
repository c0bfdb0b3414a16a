package httpapi

import (
	"github.com/valyala/fasthttp"

	"quorate/api"
	"quorate/internal/platform/codec"
)

// checkClusterID refuses a request that is meant for another cluster. A client can hold the address of a
// member for longer than that member does.
func (s *Server) checkClusterID(request *fasthttp.RequestCtx) error {
	expected := codec.AliasString(request.Request.Header.Peek(api.ClusterIDHeader))
	if cached := s.clusterID.Load(); expected == "" || cached != nil && *cached == expected {
		return nil
	}
	actual := s.node.GetStatus().ClusterID
	if actual != expected {
		return newFailure(kindUnavailable, "not executed: this node is not a member of the cluster %.100q", expected)
	}
	s.clusterID.Store(&actual)
	return nil
}
