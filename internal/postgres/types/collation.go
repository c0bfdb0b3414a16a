package types

// Collation is an order of texts that SQLite knows by name. The constants are stored in arrays and cannot change.
type Collation uint8

// The collations. Each type has one.
const (
	// CollationBinary compares bytes. It is also the collation of every type that is not stored as text.
	CollationBinary Collation = iota
	// CollationTrimmed ignores trailing spaces.
	CollationTrimmed
	CollationInterval
	CollationArray
	CollationRecord
	CollationJSONB
)

// String returns the name for a COLLATE clause of SQLite.
func (c Collation) String() string {
	return [...]string{"BINARY", "RTRIM", "pg_interval_order", "pg_array_order", "pg_record_order", "pg_jsonb_order"}[c]
}
