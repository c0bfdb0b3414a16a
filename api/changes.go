package api

// ReasonPositionLost refuses a position of the change feed whose changes are gone, or that belongs to another slot or history.
// The consumer must start again from a snapshot.
const ReasonPositionLost = "position_lost"

// Slot is the cluster's record of one consumer of the change feed.
type Slot struct {
	Name string `json:"name"`
	// Database defaults to quorate.
	Database string `json:"database,omitempty"`
	// Tables is empty for all tables, also future ones. In a PostgreSQL database a name has the form schema.table.
	Tables []string `json:"tables,omitempty"`
	// Consumer is the user who may read the slot besides the administrators. It defaults to the creator.
	Consumer string `json:"consumer,omitempty"`

	// The cluster sets the other fields. Plugin is pgoutput for a slot of PostgreSQL's logical replication.
	Plugin string `json:"plugin,omitempty"`
	// Position is where a stream starts by default.
	Position string `json:"position,omitempty"`
	// BacklogBytes is the stored size of the changes of all slots since Position, to within a few MiB.
	BacklogBytes int64 `json:"backlog_bytes"`
	// IsLost says that no member has those changes any more.
	IsLost bool `json:"lost,omitempty"`
}

// SlotConfirmation says that a consumer has stored every change up to Position.
type SlotConfirmation struct {
	Slot     string `json:"slot"`
	Position string `json:"position"`
}

// ChangeType is the type of a line of the change feed.
type ChangeType string

// The types of lines. A batch runs from ChangeBegin to ChangeCommit.
const (
	ChangeBegin    ChangeType = "begin"
	ChangeCommit   ChangeType = "commit"
	ChangeCreate   ChangeType = "create"
	ChangeAlter    ChangeType = "alter"
	ChangeTruncate ChangeType = "truncate"
	ChangeDrop     ChangeType = "drop"
	ChangeInsert   ChangeType = "insert"
	ChangeUpdate   ChangeType = "update"
	ChangeDelete   ChangeType = "delete"
	// ChangeHeartbeat comes after a second without another line. ChangeError is the last line of a stream that has failed.
	ChangeHeartbeat ChangeType = "heartbeat"
	ChangeError     ChangeType = "error"
)
