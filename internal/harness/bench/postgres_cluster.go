package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"quorate/internal/harness/localcluster"
)

const (
	postgresPort = "4003"
	// unprivilegedID is the user and group "nobody". PostgreSQL refuses to run as root.
	unprivilegedID = 65534
	// spareConnectionCount covers administration, and connections of the previous case that are closing.
	spareConnectionCount = 300
)

// postgresSettings tune PostgreSQL for short transactions on data that fits in memory. Durability
// keeps its defaults.
var postgresSettings = []string{
	"port=" + postgresPort, "unix_socket_directories=", "shared_buffers=4GB", "wal_buffers=64MB", "max_wal_size=2GB",
	"wal_keep_size=1GB", "wal_compression=lz4", "checkpoint_timeout=30min", "maintenance_work_mem=1GB", "work_mem=32MB",
	"random_page_cost=1.1", "jit=off",
}

// PostgresOptions describe a local PostgreSQL: one primary and streaming standbys, where a commit
// waits until a majority of the servers has flushed it.
type PostgresOptions struct {
	// Prefix is the directory that contains bin/postgres.
	Prefix string
	// Settings are name=value pairs that override postgresSettings.
	Settings []string
	// connectionCount is the largest number of clients.
	connectionCount int
}

// postgresLauncher runs PostgreSQL's programs for one set of hosts.
type postgresLauncher struct {
	system   *system
	hosts    *localcluster.Cluster
	password string
}

func (s *system) startPostgres(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, s.options.RecoveryTimeout)
	defer cancel()
	hostOptions := s.options.Cluster
	hostOptions.Secure = false
	hosts, err := s.createHosts(hostOptions)
	if err != nil {
		return err
	}
	launcher, primary, standbys := postgresLauncher{s, hosts, rand.Text()}, hosts.Nodes()[0], hosts.Nodes()[1:]
	if keptPassword, err := os.ReadFile(hosts.PasswordPath()); err == nil {
		launcher.password = string(keptPassword)
	}
	s.options.printProgress("Starting PostgreSQL with %d standbys in %s", len(standbys), hosts.Directory())
	if err := launcher.startPrimary(ctx, primary); err != nil {
		return fmt.Errorf("start the PostgreSQL primary: %w", err)
	}
	for _, standby := range standbys {
		if err := launcher.startServer(ctx, standby, "pg_basebackup", "--write-recovery-conf", "--checkpoint=fast",
			"--host="+primary.Host(), "--port="+postgresPort, "--dbname=application_name="+standby.ID); err != nil {
			return fmt.Errorf("start PostgreSQL standby %s: %w", standby.ID, err)
		}
	}
	return s.waitForPostgresStandbys(ctx)
}

func (l postgresLauncher) startPrimary(ctx context.Context, primary *localcluster.Node) error {
	if os.Geteuid() == 0 {
		if err := os.Chown(l.hosts.Directory(), unprivilegedID, unprivilegedID); err != nil {
			return err
		}
	}
	if err := os.Chmod(l.hosts.Directory(), 0o700); err != nil {
		return err
	}
	// Only the directory's owner can reach the file.
	if err := os.WriteFile(l.hosts.PasswordPath(), []byte(l.password), 0o644); err != nil {
		return err
	}
	if err := l.startServer(ctx, primary, "initdb", "--auth=scram-sha-256",
		"--pwfile="+l.hosts.PasswordPath(), "--locale=C", "--encoding=UTF8"); err != nil {
		return err
	}
	url := fmt.Sprintf("postgres://postgres:%s@%s:%s/postgres?sslmode=disable", l.password, primary.Host(), postgresPort)
	if err := localcluster.WaitUntil(ctx, nil, func() error { return l.system.connectPostgres(ctx, url) }); err != nil {
		return fmt.Errorf("%w; its log ends with:\n%s", err, primary.ReadLogTail(10))
	}
	return nil
}

// startServer creates the data directory with the given program, unless an earlier run has kept it,
// and then starts the server.
func (l postgresLauncher) startServer(ctx context.Context, node *localcluster.Node, program string, arguments ...string) error {
	if _, err := os.Stat(node.DataDirectory); err != nil {
		arguments = append(arguments, "--pgdata="+node.DataDirectory, "--username=postgres", "--no-sync")
		if output, err := l.buildCommand(ctx, node, program, arguments).CombinedOutput(); err != nil {
			return fmt.Errorf("run %s: %w\n%s", program, err, output)
		}
	}
	options := l.system.options
	settings := []string{
		"listen_addresses=" + node.Host(), fmt.Sprintf("max_connections=%d", options.Postgres.connectionCount+spareConnectionCount),
		// The primary's address changes between runs. The password comes from the environment.
		fmt.Sprintf("primary_conninfo=host=%s port=%s user=postgres application_name=%s", l.hosts.Nodes()[0].Host(), postgresPort, node.ID),
	}
	if quorum := options.Cluster.NodeCount / 2; quorum > 0 {
		settings = append(settings, fmt.Sprintf("synchronous_standby_names=ANY %d (*)", quorum))
	}
	arguments = []string{"-D", node.DataDirectory}
	for _, setting := range slices.Concat(postgresSettings, settings, options.Postgres.Settings) {
		arguments = append(arguments, "-c", setting)
	}
	process, err := localcluster.StartProcess(l.buildCommand(context.Background(), node, "postgres", arguments), node.LogPath)
	stopSignal := syscall.SIGQUIT
	if options.Cluster.Persistent {
		stopSignal = syscall.SIGINT // A shutdown checkpoint spares the next run a recovery.
	}
	if err == nil {
		l.system.closers = append(l.system.closers, func() error { return process.Stop(context.Background(), stopSignal) })
	}
	return err
}

func (l postgresLauncher) buildCommand(ctx context.Context, node *localcluster.Node, program string, arguments []string) *exec.Cmd {
	command := node.BuildCommand(ctx, filepath.Join(l.system.options.Postgres.Prefix, "bin", program), arguments...)
	command.Dir, command.Env = l.hosts.Directory(), append(os.Environ(), "PGPASSWORD="+l.password)
	if os.Geteuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: unprivilegedID, Gid: unprivilegedID}}
	}
	return command
}

// waitForPostgresStandbys waits until every standby counts toward commits and has replayed the log.
func (s *system) waitForPostgresStandbys(ctx context.Context) error {
	return localcluster.WaitUntil(ctx, nil, func() error {
		rows, err := s.database.Query(ctx,
			"SELECT 1 FROM pg_stat_replication WHERE sync_state = 'quorum' AND replay_lsn >= pg_current_wal_flush_lsn()")
		if expected := s.options.Cluster.NodeCount - 1; len(rows) != expected {
			return errors.Join(fmt.Errorf("%d of %d standbys are synchronous and current", len(rows), expected), err)
		}
		return err
	})
}
