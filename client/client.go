// Package client is the Go client of Quorate's HTTP API.
//
// A Client sends writes to the leader, spreads reads over the nodes, fails over between them, and retries
// writes under an idempotency key so that they run at most once. Every error of a request is an *Error, and
// IsOutcomeUnknown tells whether the request may have changed anything.
package client

import (
	"cmp"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"quorate/api"
)

// DefaultRetryTimeout is the default of Options.RetryTimeout.
const DefaultRetryTimeout = 30 * time.Second

const (
	dialTimeout           = 3 * time.Second
	tlsHandshakeTimeout   = 10 * time.Second
	idleConnectionTimeout = time.Minute // Below the server's, so that the client closes first.
	maxIdleConnections    = 4096
)

// Options configures a Client.
type Options struct {
	// URLs are the HTTP addresses of one or more nodes, such as https://db1.example.com:4001. An
	// address without a scheme uses https if TLSConfig is set and http otherwise.
	URLs []string
	// ClusterName, if set, is the --cluster-name that a node must have. Otherwise the client keeps to
	// the cluster that answers its first request.
	ClusterName string
	// Database, if set, is a PostgreSQL database. Statements are then in PostgreSQL's dialect, with the parameters
	// $1, $2, and numerics and times arrive as strings. Begin is not available: use a PostgreSQL driver for that.
	Database string
	// User defaults to api.DefaultUser. Credentials are sent only if Password is set.
	User     string
	Password string
	// TLSConfig is used for https URLs. If it is nil, the system's root certificates are trusted.
	TLSConfig *tls.Config
	// RetryTimeout is the time after a request's start at which no further attempt begins. A
	// context limits the whole request.
	RetryTimeout time.Duration
	// DisableRetries sends each request once and generates no idempotency keys.
	DisableRetries bool
	// DisableLeaderTracking restricts requests to URLs, whose nodes forward what they cannot answer.
	// Otherwise the client also uses the addresses of the leader and the voters that the nodes name.
	DisableLeaderTracking bool
	// DisableReadSpreading sends reads where writes go, instead of to the nodes in turn.
	DisableReadSpreading bool
}

// Client is a pool of connections to one cluster. It is safe for concurrent use.
type Client struct {
	options        Options
	transport      *http.Transport
	router         *router
	livenessProbes singleflight.Group // Keyed by node URL.
	lastCommit     atomic.Pointer[observedCommit]
	unresolved     unresolvedWrites
	keys           keySource
	discovery      backgroundTask
	cluster        atomic.Pointer[clusterIdentity] // nil until a node has named its cluster.
}

// New validates options and returns a Client. It opens no connection.
func New(options Options) (*Client, error) {
	if len(options.URLs) == 0 {
		return nil, errors.New("create client: Options.URLs is empty")
	}
	nodeURLs := make([]string, len(options.URLs))
	for index, address := range options.URLs {
		nodeURL, err := normalizeURL(address, options.TLSConfig != nil)
		if err != nil {
			return nil, err
		}
		nodeURLs[index] = nodeURL
	}
	options.User = cmp.Or(options.User, api.DefaultUser)
	options.RetryTimeout = cmp.Or(options.RetryTimeout, DefaultRetryTimeout)
	client := &Client{
		options: options,
		transport: &http.Transport{
			DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
			TLSClientConfig:     options.TLSConfig,
			TLSHandshakeTimeout: tlsHandshakeTimeout,
			IdleConnTimeout:     idleConnectionTimeout,
			MaxIdleConnsPerHost: maxIdleConnections,
			DisableCompression:  true,
		},
	}
	client.router = newRouter(nodeURLs, client.startReadinessCheckIfDue)
	client.lastCommit.Store(&observedCommit{})
	return client, nil
}

// Close closes the idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }
