package raft

// commitThrough advances the commit index to index.
func (c *Core) commitThrough(index Index) {
	if index > c.log.commit {
		c.log.commit = index
		c.adoptClusterID(c.log.latestView().ClusterID)
	}
}

// TakeCommitted returns the next committed entries, of about maxBytes at most. It returns nil if
// there are none or the database is unusable. The entries are immutable.
func (c *Core) TakeCommitted(maxBytes int) []Entry {
	if c.log.delivered >= c.log.commit || !c.isDatabaseUsable || c.err != nil {
		return nil
	}
	entries := c.readEntries(c.log.delivered+1, c.log.commit, maxBytes)
	if entries == nil && c.err == nil {
		c.SetDatabaseUsable(false) // Only a snapshot leads past the damaged entry.
	}
	c.log.delivered += Index(len(entries))
	return entries
}

// ReportApplied tells c that the database reflects the log up to index.
func (c *Core) ReportApplied(index Index) {
	c.log.applied = max(c.log.applied, min(index, c.log.delivered))
	if c.role == roleLeader {
		c.leadership.self.applied = c.log.applied
	}
}

// ReportCheckpoint tells c the index of the newest durable checkpoint of the database.
func (c *Core) ReportCheckpoint(index Index) {
	c.checkpointIndex = index
	c.discardDamagedEntries()
}

// SetDatabaseUsable records whether the database can apply entries and serve. While it cannot, the
// process still stores entries and votes, but it neither leads nor campaigns, and it needs a snapshot.
func (c *Core) SetDatabaseUsable(isUsable bool) {
	c.isDatabaseUsable = isUsable
	if !isUsable && c.role == roleLeader {
		c.resignLeadership()
	} else if !isUsable && c.role == roleCandidate {
		c.becomeFollower()
	}
}
