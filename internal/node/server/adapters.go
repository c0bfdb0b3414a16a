package server

import (
	"context"
	"crypto/tls"
	"net"

	"github.com/prometheus/client_golang/prometheus"

	"quorate/internal/node"
	"quorate/internal/node/access"
	"quorate/internal/node/activity"
	"quorate/internal/node/statemachine"
	"quorate/internal/protocol/drain"
	"quorate/internal/protocol/httpapi"
	"quorate/internal/protocol/pgwire"
	"quorate/internal/security"
	"quorate/internal/security/audit"
	"quorate/internal/service"
)

type adapter interface {
	Serve(listener net.Listener) error
	Drain(ctx context.Context, plan drain.Plan) error
	GetDrainState() *drain.State
	Shutdown(ctx context.Context) error
}

// newAdapters returns the HTTP and the PostgreSQL server. Their requests pass the access rules and
// the statement registry before they reach member.
func newAdapters(member *node.Node, auditLog *audit.Log, config Config) []adapter {
	logger := config.Node.Logger
	var served service.Node = member
	if len(config.Node.DiscardedClusterIDs) > 0 {
		served = restoreGuard{member, member.GetLocalSchemaVersion}
	}
	registry := activity.NewRegistry(served, member, activity.Options{
		NodeID: string(config.Node.NodeID), SlowThreshold: config.SlowQueryThreshold, LogsLiterals: config.LogsLiterals, Logger: logger,
		GetLongWrite: member.GetLongWrite, ListJobs: member.ListLocalJobs, RecordCall: member.RecordClientCall,
	})
	guarded := &access.Node{Node: registry, Queries: registry, Jobs: member, Audit: auditLog, LogsLiterals: config.LogsLiterals}
	changes := access.Changes{Changes: member.Changes, Node: guarded}
	collectors := append(auditLog.Collectors(), registry.NewCollector())
	if config.ClientTLS != nil {
		collectors = append(collectors, newExpiryGauge(config.ClientTLS))
	}
	logins := security.NewLoginLimiter(member)
	return []adapter{
		httpapi.NewServer(guarded, httpapi.Options{
			TLSConfig: config.ClientTLS, MetricsHandler: member.NewMetricsHandler(collectors...), Logger: logger, Audit: auditLog, Logins: logins,
			MaxConnections: config.MaxConnections, LoopbackOnly: config.IsLoopbackOnly, Streams: member, Queries: guarded, Jobs: guarded, Changes: changes,
		}),
		pgwire.NewServer(guarded, pgwire.Options{
			TLSConfig: config.ClientTLS, Logger: logger, Audit: auditLog, Logins: logins, MaxConnections: config.MaxConnections,
			Notifications: member.Notifications, TemporarySchemas: member.TemporarySchemas,
			Changes: changes, AdvisoryLocks: member.AdvisoryLocks, TemporaryDirectory: statemachine.GetTemporaryDirectory(config.Node.DataDirectory),
		}),
	}
}

func newExpiryGauge(clientTLS *tls.Config) prometheus.Collector {
	options := prometheus.GaugeOpts{
		Name: "tls_certificate_expiry_timestamp_seconds", Help: "Unix time at which the certificate that clients see expires.",
	}
	return prometheus.NewGaugeFunc(options, func() float64 {
		certificate, err := clientTLS.GetCertificate(nil)
		if err != nil {
			return 0
		}
		return float64(certificate.Leaf.NotAfter.Unix())
	})
}
