package staged

import (
	"fmt"
	"strconv"
	"strings"
)

// namePrefix starts the names of the hidden objects. Clients cannot create such names, and tools ignore them.
const namePrefix = "sqlite_staged_"

// Role distinguishes the hidden objects that share an ID. The constants are persisted.
type Role string

// The roles of the tables.
const (
	// RoleRows has the columns of the target.
	RoleRows Role = "rows"
	// RoleChunks has one BLOB in each row.
	RoleChunks Role = "chunks"
	// RoleRuns has one block of sorted index entries in each row.
	RoleRuns Role = "runs"
	// RoleLog has captured row changes. The rowid counts the changes up to the end of the row.
	RoleLog Role = "log"
)

// GetIndexRole returns the role of the b-tree for the index at position.
func GetIndexRole(position int) Role { return Role("index" + strconv.Itoa(position)) }

// FormatName returns the name of a hidden object. It needs no quotes.
func FormatName(id uint64, role Role) string { return fmt.Sprintf("%s%016x_%s", namePrefix, id, role) }

// IsHiddenName reports whether name is that of a hidden object.
func IsHiddenName(name string) bool { return strings.HasPrefix(name, namePrefix) }

// ParseID returns the ID in the name of a hidden object.
func ParseID(name string) (id uint64, isHidden bool) {
	digits, _, _ := strings.Cut(strings.TrimPrefix(name, namePrefix), "_")
	id, err := strconv.ParseUint(digits, 16, 64)
	return id, err == nil && IsHiddenName(name)
}

// FormatCreateTable returns the statement that creates a hidden table. It needs PRAGMA writable_schema.
func FormatCreateTable(id uint64, role Role, columnCount int) string {
	names := make([]string, columnCount)
	for index := range names {
		names[index] = "c" + strconv.Itoa(index)
	}
	return fmt.Sprintf("CREATE TABLE %s (%s);", FormatName(id, role), strings.Join(names, ", "))
}

// FormatCreateIndex is FormatCreateTable for the b-tree of an index, which must follow the table RoleRuns. It is declared
// as a partial index of that table, so no query uses it and an integrity check examines only its structure.
func FormatCreateIndex(id uint64, position int) string {
	return fmt.Sprintf(`CREATE TABLE %[1]s (c0 PRIMARY KEY) WITHOUT ROWID;
		UPDATE sqlite_schema SET type = 'index', tbl_name = '%[2]s', sql = 'CREATE INDEX %[1]s ON %[2]s (c0) WHERE 0' WHERE name = '%[1]s';`,
		FormatName(id, GetIndexRole(position)), FormatName(id, RoleRuns))
}
