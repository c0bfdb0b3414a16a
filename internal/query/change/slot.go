package change

import (
	"fmt"
	"slices"
	"strings"

	"quorate/internal/query"
)

// PluginPostgres is the Slot.Plugin of a slot for PostgreSQL's logical replication.
const PluginPostgres = "pgoutput"

// Slot is the replicated record of one consumer. The JSON names are persisted and cannot change.
type Slot struct {
	Name string `json:"name"`
	// ID is random. It tells the slot from others with its name, in any cluster.
	ID       uint64 `json:"id"`
	Database string `json:"database"`
	// Plugin is empty for the HTTP stream. With PluginPostgres, the slot selects the tables of all publications.
	Plugin string `json:"plugin,omitempty"`
	// Tables holds results of Table.GetQualifiedName. It is empty for all tables.
	Tables []string `json:"tables,omitempty"`
	// Consumer is the user who may read the slot besides the administrators.
	Consumer string `json:"consumer,omitempty"`
	// ConfirmedIndex is the last log index whose changes the consumer no longer needs. It is 0 until the creation has finished.
	ConfirmedIndex uint64 `json:"confirmed_index"`
	// ScannedIndex, if it is greater, ends a range after ConfirmedIndex in which the slot has no changes.
	ScannedIndex uint64 `json:"scanned_index,omitempty"`
	// Timeline is that of the consumer's last connection, for a protocol whose positions have none.
	Timeline uint64 `json:"timeline,omitempty"`
}

// GetFloorIndex returns the last index whose changes need not be retained for s.
func (s *Slot) GetFloorIndex() uint64 { return max(s.ConfirmedIndex, s.ScannedIndex) }

// Selects reports whether s receives the changes of table.
func (s *Slot) Selects(table *Table) bool {
	switch {
	case s.Database != table.Database:
		return false
	case s.Plugin == PluginPostgres:
		return len(table.Publications) > 0
	case len(s.Tables) == 0:
		return true
	case table.Schema == "": // SQLite's names ignore case.
		return slices.ContainsFunc(s.Tables, func(name string) bool { return strings.EqualFold(name, table.Name) })
	}
	return slices.Contains(s.Tables, table.GetQualifiedName())
}

// Position names the state after one log index, in one history, for one slot.
type Position struct{ SlotID, Timeline, Index uint64 }

const positionFormat = "%x-%x-%d"

// String returns the form that clients store.
func (p Position) String() string { return fmt.Sprintf(positionFormat, p.SlotID, p.Timeline, p.Index) }

// ParsePosition is the inverse of Position.String.
func ParsePosition(text string) (p Position, _ error) {
	if _, err := fmt.Sscanf(text, positionFormat, &p.SlotID, &p.Timeline, &p.Index); err != nil || p.String() != text {
		return p, query.NewError(query.ClassInvalid, "%.100q is no position of the change feed", text)
	}
	return p, nil
}

// lsnsPerIndex leaves room for two LSNs of PostgreSQL's protocol in each batch.
const lsnsPerIndex = 16

// GetCommitLSN returns the LSN of the changes in the batch at index.
func GetCommitLSN(index uint64) uint64 { return index * lsnsPerIndex }

// GetEndLSN returns the LSN that follows the batch at index.
func GetEndLSN(index uint64) uint64 { return GetCommitLSN(index) + lsnsPerIndex/2 }

// FindIndex returns the last index whose batch ends at or before lsn.
func FindIndex(lsn uint64) uint64 { return (max(lsn, GetEndLSN(0)) - GetEndLSN(0)) / lsnsPerIndex }
