package httpapi

import (
	"net/url"

	"github.com/valyala/fasthttp"

	"quorate/api"
	"quorate/internal/platform/codec"
	"quorate/internal/query"
)

// checkClusterID refuses a request that is meant for another cluster. A client can hold the address of a
// member for longer than that member does.
func (s *Server) checkClusterID(request *fasthttp.RequestCtx) error {
	expected := codec.AliasString(request.Request.Header.Peek(api.ClusterIDHeader))
	if cached := s.cluster.Load(); expected == "" || cached != nil && cached.id == expected {
		return nil
	}
	if s.loadClusterIdentity().id != expected {
		return query.NewError(query.ClassUnavailable, "%s %.100q", api.WrongClusterMessage, expected).WithReason(query.ReasonWrongCluster)
	}
	return nil
}

type clusterIdentity struct{ id, escapedName string }

var absentCluster clusterIdentity

// loadClusterIdentity caches its result once the node belongs to a cluster.
func (s *Server) loadClusterIdentity() *clusterIdentity {
	status := s.node.GetStatus()
	if status.ClusterID == "" {
		return &absentCluster
	}
	identity := &clusterIdentity{id: status.ClusterID, escapedName: url.QueryEscape(status.ClusterName)}
	s.cluster.Store(identity)
	return identity
}

// addClusterHeaders identifies the cluster to a client whose request names none.
func (s *Server) addClusterHeaders(request *fasthttp.RequestCtx) {
	if len(request.Request.Header.Peek(api.ClusterIDHeader)) > 0 {
		return
	}
	identity := s.cluster.Load()
	if identity == nil {
		identity = s.loadClusterIdentity()
	}
	if identity.id != "" {
		request.Response.Header.Set(api.ClusterIDHeader, identity.id)
		request.Response.Header.Set(api.ClusterNameHeader, identity.escapedName)
	}
}
