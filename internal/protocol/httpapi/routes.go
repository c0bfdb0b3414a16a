package httpapi

import (
	"encoding/json"
	"expvar"
	"net/http"
	"slices"
	"strings"

	"github.com/valyala/fasthttp"
	"github.com/valyala/fasthttp/fasthttpadaptor"
	"github.com/valyala/fasthttp/pprofhandler"

	"quorate/api"
	"quorate/internal/platform/codec"
	"quorate/internal/platform/descriptor"
	"quorate/internal/platform/scheduler"
	"quorate/internal/protocol/console"
	"quorate/internal/service"
)

const (
	contentTypeJSON = "application/json"
	profilePath     = "/debug/pprof/"
	// rolePublic marks a route that reveals no data, so that it needs no access check.
	rolePublic api.Role = ""
)

// handler sets the response or returns an error. role is that of the authenticated user.
type handler func(request *fasthttp.RequestCtx, role api.Role) error

type route struct {
	method, path string
	requiredRole api.Role
	handle       handler
}

func (s *Server) buildRoutes() map[string][]route {
	serveConsole := adaptHandler(fasthttpadaptor.NewFastHTTPHandlerFunc(console.ServeAsset))
	routes := []route{
		{http.MethodPost, "/db/query", api.RoleRead, s.newDataHandler(endpointQuery)},
		{http.MethodGet, "/db/query", api.RoleRead, s.newDataHandler(endpointQuery)},
		{http.MethodPost, "/db/execute", api.RoleDML, s.newDataHandler(endpointExecute)},
		{http.MethodPost, "/db/request", api.RoleRead, s.newDataHandler(endpointRequest)},
		{http.MethodPost, "/db/import", api.RoleDML, s.serveImport},
		{http.MethodGet, "/db/backup", api.RoleBackup, s.serveBackup},
		{http.MethodPost, "/db/load", api.RoleAdmin, s.serveLoad},
		{http.MethodPost, "/boot", api.RoleAdmin, s.serveLoad},

		{http.MethodGet, "/livez", rolePublic, newDocumentHandler(checkLiveness)},
		{http.MethodGet, "/readyz", rolePublic, newDocumentHandler(s.checkReadiness)},
		{http.MethodGet, "/status", api.RoleMonitor, newDocumentHandler(s.getStatus)},
		{http.MethodGet, "/status/history", api.RoleMonitor, newDocumentHandler(s.getStatusHistory)},
		{http.MethodGet, "/nodes", api.RoleMonitor, newDocumentHandler(s.getNodes)},

		{http.MethodPost, "/cluster/init", api.RoleAdmin, newChangeHandler(s.createCluster)},
		{http.MethodGet, "/cluster/members", api.RoleMonitor, newReportHandler(s.node.GetMembers)},
		{http.MethodPost, "/cluster/members", api.RoleAdmin, newChangeHandler(s.node.ChangeMembers)},
		{http.MethodDelete, "/remove", api.RoleAdmin, newChangeHandler(s.removeMember)},
		{http.MethodGet, "/cluster/history", api.RoleMonitor, newListHandler(s.node.GetHistory)},
		{http.MethodPost, "/cluster/leader", api.RoleAdmin, newChangeHandler(s.transferLeadership)},
		{http.MethodPost, "/cluster/verify", api.RoleAdmin, newReportHandler(s.node.VerifyReplicas)},
		{http.MethodGet, "/cluster/users", api.RoleAdmin, newListHandler(s.node.ListUsers)},
		{http.MethodPut, "/cluster/users", api.RoleAdmin, newChangeHandler(s.putUser)},
		{http.MethodDelete, "/cluster/users", api.RoleAdmin, newDocumentHandler(s.deleteUser)},

		{http.MethodGet, "/", rolePublic, serveConsole},
		{http.MethodGet, "/console", rolePublic, serveConsole},
		{http.MethodGet, console.AssetPath, rolePublic, serveConsole},
		{http.MethodGet, profilePath, api.RoleAdmin, adaptHandler(pprofhandler.PprofHandler)},
		{http.MethodGet, "/debug/vars", api.RoleAdmin, adaptHandler(fasthttpadaptor.NewFastHTTPHandler(expvar.Handler()))},
	}
	if metrics := s.options.MetricsHandler; metrics != nil {
		routes = append(routes, route{http.MethodGet, "/metrics", api.RoleMonitor, adaptHandler(fasthttpadaptor.NewFastHTTPHandler(metrics))})
	}
	if s.hrana != nil {
		routes = append(routes, s.buildHranaRoutes()...)
	}
	if s.options.Queries != nil {
		routes = append(routes, buildQueryRoutes(s.options.Queries)...)
	}
	if s.options.Jobs != nil {
		routes = append(routes, buildJobRoutes(s.options.Jobs)...)
	}
	if s.options.Changes != nil {
		routes = append(routes, s.buildChangeRoutes()...)
	}
	routesByPath := make(map[string][]route)
	for _, route := range routes {
		routesByPath[route.path] = append(routesByPath[route.path], route)
	}
	return routesByPath
}

// adaptHandler is for handlers that take milliseconds, such as that of the metrics. A follower may have only one
// worker, and a scraper reaches all followers at once, so keeping the worker would delay every quorum.
func adaptHandler(handle fasthttp.RequestHandler) handler {
	return func(request *fasthttp.RequestCtx, _ api.Role) error {
		scheduler.ReleaseWorker()
		handle(request)
		return nil
	}
}

func (s *Server) handleRequest(request *fasthttp.RequestCtx) {
	isRetrieval := request.IsGet() || request.IsHead()
	if isRetrieval { // No cache stores the response to another method, and no page can embed it.
		request.Response.Header.Set("Cache-Control", "no-store")
		request.Response.Header.Set("X-Content-Type-Options", "nosniff")
	}
	if err := s.dispatchRequest(request, getRoundTrip(request).connection); err != nil {
		requestFailure := convertError(err, !isRetrieval)
		s.recordRefusal(request, requestFailure)
		writeFailure(request, requestFailure)
	}
}

func (s *Server) dispatchRequest(request *fasthttp.RequestCtx, connection *connection) error {
	s.updateDrainState(request, connection)
	if connection.isSurplus {
		request.SetConnectionClose()
		if !isAdministrationPath(string(request.Path())) {
			return newFailure(kindUnavailable, "the node has reached its limit of %d HTTP connections",
				min(s.connections.limit, descriptor.GetBudget().ClientConnectionCount))
		}
	}
	if err := s.checkClusterID(request); err != nil {
		return err
	}
	route, err := s.findRoute(request)
	if err != nil {
		return err
	}
	if route.requiredRole == rolePublic {
		return route.handle(request, rolePublic)
	}
	connection.client.Protocol = service.ProtocolHTTP
	if isHranaRequest(request) {
		connection.client.Protocol = service.ProtocolHrana
	}
	if err := s.checkBrowser(request); err != nil {
		return err
	}
	hasCurrentUsers := s.node.HasCurrentUsers()
	role, err := s.authenticate(request, hasCurrentUsers)
	if err != nil {
		return err
	}
	if err := checkRole(role, route.requiredRole); err != nil {
		return err
	}
	if connection.recheckRole = nil; !hasCurrentUsers {
		connection.recheckRole = s.newRoleCheck(request, role)
	}
	if connection.isSurplus {
		connection.isAdministering.Store(true)
	}
	s.addClusterHeaders(request)
	return route.handle(request, role)
}

// isAdministrationPath reports whether a connection beyond the limit may request path.
func isAdministrationPath(path string) bool {
	return slices.Contains([]string{"/livez", "/readyz", "/status", "/nodes", "/metrics"}, path) ||
		strings.HasPrefix(path, "/cluster/") || strings.HasPrefix(path, "/debug/")
}

func (s *Server) findRoute(request *fasthttp.RequestCtx) (*route, error) {
	method, path := codec.AliasString(request.Method()), codec.AliasString(request.Path())
	if method == http.MethodHead {
		method = http.MethodGet
	}
	for _, prefix := range [...]string{profilePath, console.AssetPath} {
		if strings.HasPrefix(path, prefix) {
			path = prefix
		}
	}
	routes := s.routes[path]
	if len(routes) == 0 {
		return nil, newFailure(kindNotFound, "there is no endpoint %.100q", path)
	}
	for index := range routes {
		if routes[index].method == method {
			return &routes[index], nil
		}
	}
	var methods []string
	for _, route := range routes {
		methods = append(methods, route.method)
	}
	request.Response.Header.Set("Allow", strings.Join(methods, ", "))
	return nil, newFailure(kindWrongMethod, "%s accepts %s, not %.20s", path, strings.Join(methods, " or "), method)
}

func writeFailure(request *fasthttp.RequestCtx, requestFailure *failure) {
	// A challenge would make a browser prompt for credentials and then cache them.
	if requestFailure.failureKind == kindUnauthenticated && len(request.Request.Header.Peek("Sec-Fetch-Site")) == 0 {
		request.Response.Header.Set("WWW-Authenticate", `Basic realm="quorate", charset="UTF-8"`)
	}
	request.SetStatusCode(requestFailure.status)
	request.SetContentType(contentTypeJSON)
	body := requestFailure.appendFields([]byte("{"), &urlParameters{})
	if isHranaRequest(request) {
		body = requestFailure.appendHranaFields(body)
	}
	request.SetBody(append(body, '}', '\n'))
}

func writeDocument(request *fasthttp.RequestCtx, document any, isPretty bool) error {
	request.SetContentType(contentTypeJSON)
	encoder := json.NewEncoder(request)
	if isPretty {
		encoder.SetIndent("", indentation)
	}
	return encoder.Encode(document)
}
