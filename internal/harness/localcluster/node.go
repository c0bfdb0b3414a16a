package localcluster

import (
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"quorate/api"
)

// Node is one data directory on one host, and the process that may be running on it. A fault kills
// the process and leaves the node stopped unless stated, so faults can be combined before Start.
type Node struct {
	// ID is the node ID, which a clone shares with its original.
	ID string
	// DataDirectory is the node's --data-dir.
	DataDirectory string
	// LogPath is the file to which each of the node's processes appends its output.
	LogPath string
	// BinaryPath, if set, replaces Options.BinaryPath from the next Start on.
	BinaryPath string

	cluster       *Cluster
	processorList string // Empty if the node may use all processors.
	// mutex serializes the operations that change the process, the host or the disk.
	mutex   sync.Mutex
	host    atomic.Pointer[string]
	process atomic.Pointer[Process] // Nil before Start and after a requested stop.
}

// Host returns the IP address of the node's current host.
func (n *Node) Host() string { return *n.host.Load() }

// HTTPAddress returns the address of the HTTP listener.
func (n *Node) HTTPAddress() string { return net.JoinHostPort(n.Host(), httpPort) }

// PeerAddress returns the address of the peer listener.
func (n *Node) PeerAddress() string { return net.JoinHostPort(n.Host(), peerPort) }

// PostgresAddress returns the address of the PostgreSQL protocol listener.
func (n *Node) PostgresAddress() string { return net.JoinHostPort(n.Host(), postgresPort) }

// RuntimeDirectory returns the tmpfs directory of the node's current host.
func (n *Node) RuntimeDirectory() string { return filepath.Join(n.cluster.runtimeDirectory, n.Host()) }

// URL returns the base URL of the HTTP interface, without credentials.
func (n *Node) URL() string {
	if n.cluster.options.Secure {
		return "https://" + n.HTTPAddress()
	}
	return "http://" + n.HTTPAddress()
}

// PostgresURL returns a connection string, with the credentials that the cluster requires.
func (n *Node) PostgresURL() string {
	user, parameters := url.User(api.DefaultUser), url.Values{"sslmode": {"disable"}}
	if n.cluster.options.Secure {
		user = url.UserPassword(api.DefaultUser, n.cluster.password)
		parameters = url.Values{"sslmode": {"verify-ca"}, "sslrootcert": {n.cluster.CAPath()}}
	}
	return (&url.URL{Scheme: "postgres", User: user, Host: n.PostgresAddress(), Path: "quorate", RawQuery: parameters.Encode()}).String()
}

// ReadLogTail returns the last lineCount lines of the node's log, or why it cannot be read.
func (n *Node) ReadLogTail(lineCount int) string {
	content, err := os.ReadFile(n.LogPath)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}

// buildArguments returns the command line. Like DNS names, the --join addresses follow the initial
// voters when they move.
func (n *Node) buildArguments() []string {
	options := n.cluster.options
	advertise := options.AdvertisePeerAddress
	if advertise == nil {
		advertise = func(listenAddress string) string { return listenAddress }
	}
	arguments := []string{
		"serve", "--node-id", n.ID, "--data-dir", n.DataDirectory, "--runtime-dir", n.RuntimeDirectory(),
		"--http-addr", n.HTTPAddress(), "--postgres-addr", n.PostgresAddress(),
		"--peer-addr", n.PeerAddress(), "--advertise-peer-addr", advertise(n.PeerAddress()),
	}
	if options.NodeCount > 1 {
		var joinAddresses []string
		joined := n.cluster.Nodes()
		if !n.cluster.joinsAllNodes.Load() {
			joined, arguments = joined[:options.NodeCount], append(arguments, "--bootstrap-expect", strconv.Itoa(options.NodeCount))
		}
		for _, node := range joined {
			joinAddresses = append(joinAddresses, advertise(node.PeerAddress()))
		}
		arguments = append(arguments, "--cluster-name", options.ClusterName, "--join", strings.Join(joinAddresses, ","))
	}
	if options.Secure {
		arguments = append(arguments, "--cluster-secret-file", n.cluster.SecretPath(), "--admin-password-file", n.cluster.PasswordPath())
	}
	return append(arguments, options.ServeArguments...)
}
