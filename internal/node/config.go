package node

import (
	cryptorand "crypto/rand"
	"crypto/tls"
	"log/slog"
	"time"

	"quorate/internal/consensus/identity"
	"quorate/internal/consensus/membership"
	"quorate/internal/node/archiver"
	"quorate/internal/node/statemachine"
	"quorate/internal/storage/filesystem"
)

// Config configures Open.
type Config struct {
	Version          string
	ClusterName      string
	NodeID           membership.NodeID
	DataDirectory    string
	RuntimeDirectory string
	Addresses        membership.Addresses
	// Join is empty for a standalone node.
	Join            []string
	BootstrapExpect int
	ElectionTimeout time.Duration
	Tuning          statemachine.Tuning
	Archive         archiver.Options
	PeerTLS         *tls.Config
	PeerCAFile      string // It is empty unless PeerTLS uses an operator's CA.
	// MaxFeedBytes limits the changes that the node retains for the slots of the change feed.
	MaxFeedBytes int64
	// PreferredLeaderZone is the zone that leads unless another is faster. It may be empty.
	PreferredLeaderZone string
	// AcceptDataLoss lets a node serve although its log is known to have lost entries that no peer can supply.
	AcceptDataLoss bool
	// DiscardedClusterIDs names lost clusters of the same name that a bootstrap may replace.
	DiscardedClusterIDs []string
	// LiftedFenceIDs names the successors whose fences this node ignores.
	LiftedFenceIDs []string
	// MaxColdStartAge is the age of the logs above which a cold start needs the archive or an operator. 0 is unlimited.
	MaxColdStartAge time.Duration
	// IsInsecure accepts any peer without PeerTLS, even if clients need credentials.
	IsInsecure bool
	// RequireAuthentication demands credentials even while no user exists.
	RequireAuthentication bool
	// AdminPassword, if set, is the password of api.DefaultUser while no user exists.
	AdminPassword string
	Logger        *slog.Logger
}

func (c *Config) buildIdentityConfig() (identity.Config, error) {
	bootID, err := identity.ReadBootID()
	return identity.Config{
		Disk: filesystem.OS{}, Runtime: filesystem.OS{}, DataDirectory: c.DataDirectory, RuntimeDirectory: c.RuntimeDirectory,
		NodeID: c.NodeID, ClusterName: c.ClusterName, IsStandalone: len(c.Join) == 0, Random: cryptorand.Reader,
		BootID: bootID, AcceptDataLoss: c.AcceptDataLoss,
	}, err
}
