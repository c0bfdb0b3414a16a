package statemachine

import (
	"quorate/internal/consensus/raft"
	"quorate/internal/storage/changeset"
)

// versionPermit says that every member supported version while the node led term.
type versionPermit struct {
	term    raft.Term
	version uint64
}

// GetClusterVersion returns the newest entry format that has committed, or at which the cluster was created.
// It never decreases.
func (m *Machine) GetClusterVersion() uint64 {
	return max(m.clusterVersion.Load(), changeset.FirstFormat)
}

func (d *localDatabase) raiseClusterVersion(version uint64) {
	if version > d.position.clusterVersion {
		d.position.clusterVersion = version
		d.machine.clusterVersion.Store(version)
	}
}

// PermitClusterVersion lets the leader of term use the entry format version.
func (m *Machine) PermitClusterVersion(term raft.Term, version uint64) {
	m.versionPermit.Store(&versionPermit{term, version})
}

func (m *Machine) chooseEntryFormat(term raft.Term) uint64 {
	if permit := m.versionPermit.Load(); permit != nil && permit.term == term {
		return max(permit.version, m.GetClusterVersion())
	}
	return m.GetClusterVersion()
}

// IsLegacy reports whether the node holds data of release 0.1.0 or 0.2.0 and has applied no changeset.
func (m *Machine) IsLegacy() bool {
	return m.Database.Catalog().IsLegacy || m.hasLegacyEntries.Load() && m.clusterVersion.Load() == 0
}
