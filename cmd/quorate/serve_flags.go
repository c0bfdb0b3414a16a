package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"quorate/internal/consensus/membership"
	"quorate/internal/node/server"
	"quorate/internal/platform/memory"
	"quorate/internal/query"
	"quorate/internal/security"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/pagestore"
)

const defaultDataDirectory = "quorate-data"

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}$`)

type serveFlags struct {
	config                          server.Config
	archive                         serveArchiveFlags
	nodeID                          string
	peerTLS                         security.PeerTLSOptions
	clientTLS                       security.ServerTLSOptions
	adminPasswordFile               string
	logLevel, logFormat             string
	memoryPlan                      memory.Plan
	memoryMiB                       int64
	cacheMiB, maxLogMiB, maxFeedMiB int64
	checkpointRate, snapshotRate    int64
	diskReserveMiB                  uint32
}

func addRuntimeDirectoryFlag(flags *pflag.FlagSet, directory *string) {
	flags.StringVar(directory, "runtime-dir", fmt.Sprintf("/dev/shm/quorate-%d", os.Getuid()), "tmpfs directory for the continuity token")
}

func (f *serveFlags) register(flags *pflag.FlagSet) {
	config, listen := &f.config.Node, &f.config.Listen
	flags.StringVar(&config.ClusterName, "cluster-name", "", "name shared by the nodes of one cluster; omit it for a standalone node")
	flags.StringVar(&f.nodeID, "node-id", "", "durable identity of this node; required in a cluster")
	flags.StringVar(&config.Addresses.Zone, "zone", "", "failure domain of this node, such as a rack; with REGION/ZONE, a node outside the regions of the voters is a replica")
	flags.StringVar(&config.PreferredLeaderZone, "preferred-leader-zone", "", "--zone that leads unless another is faster")
	flags.StringVar(&config.DataDirectory, "data-dir", defaultDataDirectory, "directory for the log and the database")
	addRuntimeDirectoryFlag(flags, &config.RuntimeDirectory)
	f.archive.register(flags)
	f.registerSafeguards(flags)
	flags.StringVar(&listen.HTTP, "http-addr", "127.0.0.1:4001", "listen address for HTTP")
	flags.StringVar(&listen.Peer, "peer-addr", "", "listen address for peers (default: the HTTP port plus 1)")
	flags.StringVar(&listen.Postgres, "postgres-addr", "", "listen address for the PostgreSQL protocol (default: the HTTP port plus 2)")
	flags.StringVar(&config.Addresses.HTTP, "advertise-http-addr", "", "address at which clients reach --http-addr")
	flags.StringVar(&config.Addresses.Peer, "advertise-peer-addr", "", "address at which peers reach --peer-addr")
	flags.StringVar(&config.Addresses.Postgres, "advertise-postgres-addr", "", "address at which clients reach --postgres-addr")
	flags.StringSliceVar(&config.Join, "join", nil, "comma-separated peer addresses of the cluster")
	flags.IntVar(&config.BootstrapExpect, "bootstrap-expect", 0,
		"for disposable clusters on loopback addresses: create one whenever this many nodes, all of --join, are empty")
	flags.StringSliceVar(&config.DiscardedClusterIDs, "discard-cluster", nil, "`IDS` of lost clusters that an empty one of the same name may replace")
	flags.BoolVar(&config.AcceptDataLoss, "accept-data-loss", false, "start a standalone node whose log is damaged or was rolled back")

	flags.StringVar(&f.peerTLS.SecretFile, "cluster-secret-file", "", "file with the cluster's secret, from which TLS certificates derive")
	flags.StringVar(&f.peerTLS.PreviousSecretFile, "previous-secret-file", "", "file with the secret that peers may still use during a rotation")
	flags.StringVar(&f.peerTLS.CAFile, "peer-ca-file", "", "PEM file with your own CA for peers")
	flags.StringVar(&f.peerTLS.CertificateFile, "peer-cert-file", "", "PEM file with this node's certificate from --peer-ca-file")
	flags.StringVar(&f.peerTLS.KeyFile, "peer-key-file", "", "PEM file with the key of --peer-cert-file")
	flags.StringVar(&f.clientTLS.CertificateFile, "tls-cert-file", "", "PEM file with the certificate that clients see")
	flags.StringVar(&f.clientTLS.KeyFile, "tls-key-file", "", "PEM file with the key of --tls-cert-file")
	flags.StringSliceVar(&f.clientTLS.Hosts, "tls-host", nil, "further host names for the certificate that derives from the secret")
	flags.StringVar(&f.adminPasswordFile, "admin-password-file", "", "file with the initial password of the user quorate")
	flags.BoolVar(&config.IsInsecure, "insecure", false, "allow listeners outside loopback without TLS and passwords")

	flags.Int64Var(&f.memoryMiB, "memory-mib", 0, "all memory of the node (default: the cgroup's limit, or else half of the host's memory)")
	flags.Int64Var(&f.cacheMiB, "cache-mib", 0, "the page cache's share of --memory-mib (default: what requests do not need)")
	flags.Int64Var(&f.maxLogMiB, "max-log-mib", 1024, "log retained for absent or slow members")
	flags.Int64Var(&f.maxFeedMiB, "max-feed-mib", 4096, "changes retained for consumers of the change feed that are behind")
	flags.Int64Var(&f.checkpointRate, "checkpoint-mib-per-second",
		pagestore.DefaultCheckpointBytesPerSecond>>20, "disk write rate of checkpoints")
	flags.Int64Var(&f.snapshotRate, "snapshot-mib-per-second", 0,
		"highest rate of one snapshot transfer, after compression (default: as fast as the latency of clients allows)")
	flags.DurationVar(&config.Tuning.CheckpointInterval, "checkpoint-interval", 2*time.Second, "mean time between checkpoints")
	flags.DurationVar(&config.Tuning.Writer.BlockingTimeout, "blocking-timeout", writer.DefaultBlockingTimeout,
		"how long a write may keep other writes waiting before it is rolled back; 0 is unlimited")
	flags.DurationVar(&config.Tuning.Writer.IdempotencyRetention, "idempotency-retention", writer.DefaultIdempotencyRetention,
		"how long an idempotency key is retained at 8,000 keyed writes per second")
	flags.DurationVar(&config.ElectionTimeout, "election-timeout", 500*time.Millisecond, "longest silence after which a leader is replaced")
	flags.DurationVar(&f.config.DrainTimeout, "drain-timeout", server.DefaultDrainTimeout, "longest time for which the node serves its clients after SIGTERM")
	flags.Uint32Var(&f.diskReserveMiB, "disk-reserve-mib", 0,
		"free space below which the database may not grow (default: a tenth of the volume, from 256 to 2048)")
	flags.IntVar(&f.config.MaxConnections, "max-connections", 16384, "client connections for each protocol")
	flags.DurationVar(&f.config.SlowQueryThreshold, "slow-query-threshold", time.Second, "log requests that take this long; 0 logs none")
	flags.BoolVar(&f.config.LogsLiterals, "log-literals", false, "keep the literals of SQL in the slow query log and the audit log")
	flags.StringVar(&f.config.AuditLogFile, "audit-log-file", "",
		"file to which audit records are appended as JSON (default: the node's log and DATA_DIR/audit.log)")
	flags.StringVar(&f.logLevel, "log-level", "info", "debug, info, warn or error")
	flags.StringVar(&f.logFormat, "log-format", "text", "text or json")
}

// buildConfig validates the flags and fills in what derives from them.
func (f *serveFlags) buildConfig() (server.Config, error) {
	f.config.Node.Version = version
	for _, step := range []func() error{
		f.resolveIdentity, f.resolveAddresses, f.resolveTuning, f.resolveWriter, f.resolveMemory,
		f.resolveSecurity, f.resolveArchive, f.resolveSafeguards, f.resolveLogger,
	} {
		if err := step(); err != nil {
			return server.Config{}, err
		}
	}
	return f.config, nil
}

func (f *serveFlags) resolveIdentity() error {
	config := &f.config.Node
	switch {
	case len(config.Join) == 0 && (config.ClusterName != "" || config.BootstrapExpect != 0):
		return errors.New("--cluster-name and --bootstrap-expect need --join; omit all three for a standalone node")
	case len(config.Join) == 0:
		f.nodeID = cmp.Or(f.nodeID, "n1")
	case config.AcceptDataLoss:
		return errors.New("--accept-data-loss is for a standalone node; a member repairs itself from its peers. " +
			"If every disk was rolled back, run `quorate recover --force` on one of them")
	case !namePattern.MatchString(config.ClusterName):
		return fmt.Errorf("--join needs a --cluster-name that matches %s, got %q", namePattern, config.ClusterName)
	}
	if !namePattern.MatchString(f.nodeID) {
		return fmt.Errorf("--node-id must match %s, got %q", namePattern, f.nodeID)
	}
	if zone := config.Addresses.Zone; zone != "" && slices.ContainsFunc(strings.SplitN(zone, membership.RegionSeparator, 2), func(part string) bool { return !namePattern.MatchString(part) }) {
		return fmt.Errorf("--zone must be ZONE or REGION/ZONE, each of which must match %s, got %q", namePattern, zone)
	}
	config.NodeID = membership.NodeID(f.nodeID)
	for index, address := range config.Join {
		config.Join[index] = strings.TrimSpace(address)
		if _, _, err := parseAddress("--join", config.Join[index]); err != nil {
			return err
		}
	}
	return nil
}

func (f *serveFlags) resolveTuning() error {
	const minInterval, maxMiB = 100 * time.Millisecond, pagestore.MaxCacheBytes >> 20
	config := &f.config.Node
	for _, size := range []struct {
		flagName           string
		mebibytes, minimum int64
		bytes              *int64
	}{
		{"--max-log-mib", f.maxLogMiB, 1, &config.Tuning.MaxLogBytes},
		{"--max-feed-mib", f.maxFeedMiB, 16, &config.MaxFeedBytes},
		{"--checkpoint-mib-per-second", f.checkpointRate, 1, &config.Tuning.CheckpointBytesPerSecond},
		{"--snapshot-mib-per-second", f.snapshotRate, 0, &config.Tuning.SnapshotBytesPerSecond},
	} {
		if size.mebibytes < size.minimum || size.mebibytes > maxMiB {
			return fmt.Errorf("%s is %d, expected %d to %d", size.flagName, size.mebibytes, size.minimum, maxMiB)
		}
		*size.bytes = size.mebibytes << 20
	}
	if f.config.DrainTimeout < 0 || f.config.DrainTimeout > 24*time.Hour {
		return fmt.Errorf("--drain-timeout is %s, expected 0 to 24h", f.config.DrainTimeout)
	}
	if f.config.MaxConnections < 1 {
		return fmt.Errorf("--max-connections is %d, expected at least 1", f.config.MaxConnections)
	}
	if min(config.ElectionTimeout, config.Tuning.CheckpointInterval) < minInterval {
		return fmt.Errorf("--election-timeout (%s) and --checkpoint-interval (%s) must be at least %s",
			config.ElectionTimeout, config.Tuning.CheckpointInterval, minInterval)
	}
	return nil
}

func (f *serveFlags) resolveWriter() error {
	const minRetention, maxRetention = time.Second, time.Hour
	options := &f.config.Node.Tuning.Writer
	if options.BlockingTimeout < 0 {
		return fmt.Errorf("--blocking-timeout is %s, expected 0 or more", options.BlockingTimeout)
	}
	options.BlockingTimeout = cmp.Or(options.BlockingTimeout, query.NoTimeout)
	if retention := options.IdempotencyRetention; retention < minRetention || retention > maxRetention {
		return fmt.Errorf("--idempotency-retention is %s, expected %s to %s", retention, minRetention, maxRetention)
	}
	return nil
}

func (f *serveFlags) resolveLogger() error {
	var level slog.Level
	if err := level.UnmarshalText([]byte(f.logLevel)); err != nil {
		return fmt.Errorf("--log-level: %w", err)
	}
	var newFormatter func(io.Writer) slog.Handler
	switch options := (&slog.HandlerOptions{Level: level}); f.logFormat {
	case "text":
		newFormatter = func(output io.Writer) slog.Handler { return slog.NewTextHandler(output, options) }
	case "json":
		newFormatter = func(output io.Writer) slog.Handler { return slog.NewJSONHandler(output, options) }
	default:
		return fmt.Errorf("--log-format %q is not text or json", f.logFormat)
	}
	f.config.Node.Logger = slog.New(standardError.NewHandler(newFormatter)).With("node", f.nodeID)
	slog.SetDefault(f.config.Node.Logger)
	return nil
}
