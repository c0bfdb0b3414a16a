package engine

import (
	"strconv"
	"strings"

	"quorate/internal/postgres/catalog"
)

// IsPrivateTable reports whether the transaction has created the SQLite table with name, or may keep the state of its own
// sequences there.
func (e *Executor) IsPrivateTable(name string) bool {
	firstStorage := e.transaction.firstPrivateStorage
	number, hasPrefix := strings.CutPrefix(name, catalog.StoragePrefix)
	if firstStorage == 0 || !hasPrefix {
		return false
	}
	storage, err := strconv.ParseUint(number, 10, 32)
	return name == catalog.SequenceTableName || err == nil && catalog.OID(storage) >= firstStorage
}

// HasCatalog reports whether the next statement needs no query to load the definitions.
func (e *Executor) HasCatalog() bool { return e.catalog != nil }

// GetFirstPrivateStorage returns the number of the first table or index that the transaction may have created, or 0.
func (e *Executor) GetFirstPrivateStorage() catalog.OID { return e.transaction.firstPrivateStorage }
