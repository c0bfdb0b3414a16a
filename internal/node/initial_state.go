package node

// GetLocalSchemaVersion returns the schema version of the local database, which may be behind the leader's.
func (n *Node) GetLocalSchemaVersion() uint64 { return n.machine.Database.Catalog().SchemaVersion() }

// HasStoredUsers reports whether the local database is known to hold a user.
func (n *Node) HasStoredUsers() bool { return len(n.users.ListUsers()) > 0 }
