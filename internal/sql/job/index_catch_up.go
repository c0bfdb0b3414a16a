package job

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
	"quorate/internal/storage/pagestore"
)

// maxScratchBytes limits the rows that the scratch table holds at a time.
const maxScratchBytes = 4 << 20

// keyStatement is a statement whose parameters are one key. A key has the encoding of rowchange.Capture.Keys.
type keyStatement struct {
	*sqlite.Statement
	values []query.Value
}

// prepareForKey compiles the statement that consists of prefix, the table and a condition on its key.
func (b *indexBuild) prepareForKey(connection *session.Session, prefix string) (*keyStatement, error) {
	statement, err := connection.Prepare(fmt.Sprintf("%s FROM %s WHERE %s", prefix, b.table.quoteName(), b.table.key.formatComparison(b.table.name, "=", 1)))
	return &keyStatement{Statement: statement}, err
}

// runForKey returns the first row, or nil. The row is valid until the next call.
func (s *keyStatement) runForKey(key []byte) ([]query.Value, error) {
	s.Reset()
	s.values = s.values[:0]
	for reader := codec.NewReader(key); reader.Len() > 0; {
		s.values = append(s.values, query.ReadValue(&reader))
	}
	if err := bindValues(s.Statement, s.values); err != nil {
		return nil, err
	}
	return s.Step()
}

func removeDuplicateKeys(keys [][]byte) [][]byte {
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

// catchUp makes the indexes match version, given the captured keys of the rows that changed before it.
func (b *indexBuild) catchUp(version *pagestore.Version, capturedKeys []byte) error {
	if b.failure != nil || len(capturedKeys) == 0 {
		b.isFailureOutdated = b.isFailureOutdated || len(capturedKeys) > 0
		return nil
	}
	version.Retain()
	err := b.next.Attach(version)
	if err == nil {
		err = b.recordFailure(b.applyChanges(capturedKeys))
	}
	b.current.Detach()
	b.current, b.next = b.next, b.current
	if err != nil || b.failure != nil {
		return err
	}
	return b.storeIndexPages(phase{})
}

// applyChanges removes all old entries before it adds a new one, so a duplicate exists in the version of b.next.
func (b *indexBuild) applyChanges(capturedKeys []byte) error {
	oldKeys, newKeys, err := b.findChangedRows(capturedKeys)
	if err != nil {
		return err
	}
	b.scratch.SetLimits(sqlite.NoLimits)
	if err := b.scratch.ExecuteTrusted("BEGIN"); err != nil {
		return err
	}
	for len(oldKeys) > 0 {
		copiedCount, err := b.copyRows(b.current, oldKeys, false)
		if err != nil {
			return err
		}
		if err := b.deleteRows(oldKeys[:copiedCount]); err != nil {
			return err
		}
		oldKeys = oldKeys[copiedCount:]
	}
	for len(newKeys) > 0 {
		copiedCount, err := b.copyRows(b.next, newKeys, true)
		if err != nil {
			return err
		}
		newKeys = newKeys[copiedCount:]
	}
	return b.scratch.ExecuteTrusted("COMMIT")
}

// findChangedRows returns the keys of the rows whose index entries must be removed, and must be added.
// They are the keys as stored: under a collation, different captured keys can select the same row.
func (b *indexBuild) findChangedRows(capturedKeys []byte) (oldKeys, newKeys [][]byte, err error) {
	selection := "SELECT " + b.table.key.formatColumns("%[1]s", 0)
	for _, candidate := range b.table.columns {
		if containsName(b.indexedColumns, candidate.name) {
			selection += ", " + syntax.QuoteIdentifier(candidate.name)
		}
	}
	selectOld, err := b.prepareForKey(b.current.Session, selection)
	if err != nil {
		return nil, nil, err
	}
	defer selectOld.Close()
	selectNew, err := b.prepareForKey(b.next.Session, selection)
	if err != nil {
		return nil, nil, err
	}
	defer selectNew.Close()
	for _, key := range b.splitKeys(capturedKeys) {
		oldRow, err := selectOld.runForKey(key)
		if err != nil {
			return nil, nil, err
		}
		newRow, err := selectNew.runForKey(key)
		if err != nil {
			return nil, nil, err
		}
		if bytes.Equal(query.AppendRow(nil, oldRow), query.AppendRow(nil, newRow)) {
			continue
		}
		if oldRow != nil {
			oldKeys = append(oldKeys, query.AppendRow(nil, oldRow[:len(b.table.key)]))
		}
		if newRow != nil {
			newKeys = append(newKeys, query.AppendRow(nil, newRow[:len(b.table.key)]))
		}
	}
	return removeDuplicateKeys(oldKeys), removeDuplicateKeys(newKeys), nil
}

func (b *indexBuild) splitKeys(encoded []byte) (keys [][]byte) {
	for reader := codec.NewReader(encoded); reader.Len() > 0; {
		start := len(encoded) - reader.Len()
		for range b.table.key {
			query.ReadValue(&reader)
		}
		keys = append(keys, encoded[start:len(encoded)-reader.Len()])
	}
	return removeDuplicateKeys(keys)
}

// copyRows replaces the rows of the scratch table by those of source with the first copiedCount keys.
// Their entries go to the built b-trees only if addsEntries is set.
func (b *indexBuild) copyRows(source *database.Connection, keys [][]byte, addsEntries bool) (copiedCount int, err error) {
	if err := b.emptyScratchTable(addsEntries); err != nil {
		return 0, err
	}
	names := b.listStoredColumns()
	selectRow, err := b.prepareForKey(source.Session, "SELECT "+strings.Join(names, ", "))
	if err != nil {
		return 0, err
	}
	defer selectRow.Close()
	insertRow, err := b.scratch.Prepare(fmt.Sprintf("INSERT OR ABORT INTO %s (%s) VALUES (?%s)",
		b.table.quoteName(), strings.Join(names, ", "), strings.Repeat(", ?", len(names)-1)))
	if err != nil {
		return 0, err
	}
	defer insertRow.Close()
	for copiedBytes := 0; copiedCount < len(keys) && copiedBytes < maxScratchBytes; copiedCount++ {
		row, err := selectRow.runForKey(keys[copiedCount])
		if err != nil {
			return 0, err
		}
		if row == nil {
			return 0, errUnsupported
		}
		if err := bindValues(insertRow, row); err != nil {
			return 0, err
		}
		if err := insertRow.Execute(); err != nil {
			return 0, markEntryError(err)
		}
		copiedBytes += query.EstimateValueBytes(row)
	}
	return copiedCount, nil
}

func (b *indexBuild) listStoredColumns() (quotedNames []string) {
	if !b.table.isWithoutRowid {
		quotedNames = append(quotedNames, b.table.key.formatColumns("%[1]s", 0))
	}
	for _, candidate := range b.table.columns {
		if isRowid := !b.table.isWithoutRowid && slices.Contains(b.table.keyNames, candidate.name); !candidate.isGenerated && !isRowid {
			quotedNames = append(quotedNames, syntax.QuoteIdentifier(candidate.name))
		}
	}
	return quotedNames
}

// emptyScratchTable leaves the built b-trees unchanged, and selects them afterwards if selectsBuilt is set.
func (b *indexBuild) emptyScratchTable(selectsBuilt bool) error {
	if err := b.selectTrees(false); err != nil {
		return err
	}
	// SQLite clears each b-tree of the table, without comparing their content.
	if err := b.scratch.Execute("DELETE FROM " + b.table.quoteName()); err != nil || !selectsBuilt {
		return err
	}
	return b.selectTrees(true)
}

// deleteRows removes rows of the scratch table, and with them their entries in the built b-trees.
func (b *indexBuild) deleteRows(keys [][]byte) error {
	if err := b.selectTrees(true); err != nil {
		return err
	}
	deleteRow, err := b.prepareForKey(b.scratch, "DELETE")
	if err != nil {
		return err
	}
	defer deleteRow.Close()
	for _, key := range keys {
		if _, err := deleteRow.runForKey(key); err != nil {
			return err
		}
	}
	return nil
}
