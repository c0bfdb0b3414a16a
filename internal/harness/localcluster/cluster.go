// Package localcluster runs a cluster of `quorate serve` processes on one Linux machine and
// injects the faults that operators cause: crashes, reboots, wipes, restores, clones and moves.
//
// A host is one loopback address and one runtime directory in tmpfs. Each cluster reserves a /24
// of 127.0.0.0/8, so many clusters coexist. All methods are safe for concurrent use.
package localcluster

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Options are the parameters of New and Start.
type Options struct {
	// BinaryPath is the quorate executable.
	BinaryPath string
	// NodeCount is the number of initial voters, which are named n1, n2 and so on. One node is
	// a standalone database.
	NodeCount int
	// ClusterName defaults to "local".
	ClusterName string
	// Directory is the parent of the cluster's temporary directory. It defaults to os.TempDir.
	Directory string
	// Persistent stores data and logs in Directory itself, and makes Close keep them.
	Persistent bool
	// Subnet is the first three octets of the hosts' addresses, such as "127.0.0". It defaults
	// to a random unreserved subnet.
	Subnet string
	// ServeArguments are appended to each node's command line.
	ServeArguments []string
	// Environment holds NAME=value pairs that are added to each node's environment, which inherits
	// no QUORATE_ variable.
	Environment []string
	// ChooseEnvironment, if set, returns further pairs at each start of a node.
	ChooseEnvironment func(nodeID string) []string
	// ProcessorLists, if set, restricts node n to the processors of element n modulo its length, such as "0,1,2".
	ProcessorLists []string
	// Secure turns on mutual TLS between peers, and TLS and a password for clients.
	Secure bool
	// AdvertisePeerAddress, if set, maps the address on which a node listens for peers to the
	// address that peers dial, such as that of a proxy. It is called at each start of a node, for
	// that node and for each --join address, and must not call methods of the cluster.
	AdvertisePeerAddress func(listenAddress string) string
}

// Cluster is a set of nodes and the hosts, directories and images that they use.
type Cluster struct {
	options          Options
	directory        string
	runtimeDirectory string
	subnet           *subnet
	password         string
	tlsConfig        *tls.Config
	httpClient       *http.Client
	joinsAllNodes    atomic.Bool

	mutex sync.Mutex
	nodes []*Node // Invariant: append-only; the first options.NodeCount are the initial voters.
}

// New creates a cluster whose nodes are all stopped. The caller must call Close.
func New(options Options) (*Cluster, error) {
	if options.NodeCount < 1 || options.NodeCount > hostCount {
		return nil, fmt.Errorf("node count %d is outside the range 1 to %d", options.NodeCount, hostCount)
	}
	options.ClusterName = cmp.Or(options.ClusterName, "local")
	cluster := &Cluster{options: options}
	if err := cluster.allocateResources(); err != nil {
		return nil, errors.Join(fmt.Errorf("create local cluster: %w", err), cluster.Close())
	}
	return cluster, nil
}

// JoinAllNodes puts the added nodes on the join list too, from each node's next start. The cluster must exist by then.
func (c *Cluster) JoinAllNodes() { c.joinsAllNodes.Store(true) }

func (c *Cluster) allocateResources() (err error) {
	if c.subnet, err = reserveSubnet(c.options.Subnet); err != nil {
		return err
	}
	if c.directory, err = createDirectory(c.options); err != nil {
		return err
	}
	if c.runtimeDirectory, err = os.MkdirTemp("/dev/shm", "quorate-cluster-"); err != nil {
		return err
	}
	if err = c.prepareCredentials(); err != nil {
		return err
	}
	c.httpClient = &http.Client{Transport: &http.Transport{TLSClientConfig: c.tlsConfig.Clone(), IdleConnTimeout: 10 * time.Second}}
	for number := 1; number <= c.options.NodeCount && err == nil; number++ {
		_, err = c.AddNode(fmt.Sprintf("n%d", number))
	}
	return err
}

func createDirectory(options Options) (string, error) {
	directory, err := filepath.Abs(cmp.Or(options.Directory, os.TempDir()))
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return "", err
	}
	if options.Persistent {
		return directory, nil
	}
	return os.MkdirTemp(directory, "quorate-cluster-")
}

// AddNode creates a stopped node with an empty disk on a new host. nodeID may already be in use.
func (c *Cluster) AddNode(nodeID string) (*Node, error) {
	host, err := c.subnet.allocateHost()
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	name := nodeID
	if slices.ContainsFunc(c.nodes, func(node *Node) bool { return node.ID == nodeID }) {
		name = fmt.Sprintf("%s-clone%d", nodeID, len(c.nodes))
	}
	dataDirectory := filepath.Join(c.directory, name)
	node := &Node{ID: nodeID, DataDirectory: dataDirectory, LogPath: dataDirectory + ".log", cluster: c}
	node.host.Store(&host)
	if lists := c.options.ProcessorLists; len(lists) > 0 {
		node.processorList = lists[len(c.nodes)%len(lists)]
	}
	c.nodes = append(c.nodes, node)
	return node, nil
}

// Nodes returns all nodes, stopped ones and clones included, in the order of their creation.
func (c *Cluster) Nodes() []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.nodes)
}

// GetNode returns the first node that was created with nodeID, or nil.
func (c *Cluster) GetNode(nodeID string) *Node {
	for _, node := range c.Nodes() {
		if node.ID == nodeID {
			return node
		}
	}
	return nil
}

// URLs returns the base URL of each node's HTTP interface.
func (c *Cluster) URLs() []string {
	var urls []string
	for _, node := range c.Nodes() {
		urls = append(urls, node.URL())
	}
	return urls
}

// Directory returns the directory that holds the data directories, logs and images.
func (c *Cluster) Directory() string { return c.directory }

// StartNodes starts each node that is not running.
func (c *Cluster) StartNodes() error {
	var failures []error
	for _, node := range c.Nodes() {
		failures = append(failures, node.Start())
	}
	return errors.Join(failures...)
}

// KillNodes sends SIGKILL to all nodes at once and waits until they have exited.
func (c *Cluster) KillNodes() {
	var group sync.WaitGroup
	for _, node := range c.Nodes() {
		group.Go(node.Kill)
	}
	group.Wait()
}

// Close kills all nodes, removes the cluster's files and releases its subnet.
func (c *Cluster) Close() error {
	c.KillNodes()
	err := os.RemoveAll(c.runtimeDirectory)
	if !c.options.Persistent {
		err = errors.Join(err, os.RemoveAll(c.directory))
	}
	if c.subnet != nil {
		c.subnet.release()
	}
	return err
}
