// Package membership defines identities, the membership view and its quorum rule. It performs no I/O.
package membership

import "encoding/hex"

// ClusterID is drawn at bootstrap. The zero value means that the cluster is not yet known.
type ClusterID [16]byte

// NodeID is the durable identity that the operator chooses. An address is only a route to it.
type NodeID string

// Incarnation names one unbroken history of a node. The zero value names none.
type Incarnation [16]byte

// Lineage lists the incarnations that a disk has had, oldest first. The last is the current one.
type Lineage []Incarnation

// Addresses are the advertised HOST:PORT routes to a process, and the zone that they lead to.
type Addresses struct {
	Peer, HTTP, Postgres string
	// Zone names a failure domain, or is empty. Safety does not depend on it.
	Zone string
}

// String returns 32 hexadecimal digits.
func (c ClusterID) String() string { return hex.EncodeToString(c[:]) }

// String returns 32 hexadecimal digits.
func (i Incarnation) String() string { return hex.EncodeToString(i[:]) }
