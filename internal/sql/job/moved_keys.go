package job

import (
	"fmt"
	"slices"
	"strings"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/writer"
)

// maxListedKeyBytes limits a result of movedKeys.listKeys, apart from its last key.
const maxListedKeyBytes = 1 << 20

// movedKeys accesses the table of one batched statement in the writer.JobDatabase. The table lists the pending rows
// that have moved out of the range after the cursor, and the visited rows that have moved into it.
// It is valid during one step or transaction.
type movedKeys struct {
	moveRecord
	jobDatabase          *writer.JobDatabase
	tableName            string
	backlogName          string
	columns              tableKey // moveRecord.key with the column names of that table.
	insertSQL, deleteSQL string
}

// openMovedKeys returns nil if the batched statement with id has no valid moveRecord in records.
func openMovedKeys(head *writer.Head, records database.Records, id string) *movedKeys {
	record, isValid := findMoveRecord(records, id)
	if !isValid {
		return nil
	}
	m := &movedKeys{moveRecord: record, jobDatabase: head.JobDatabase(), tableName: syntax.QuoteIdentifier(movesKeyPrefix + id), columns: slices.Clone(record.key)}
	m.backlogName = syntax.QuoteIdentifier("backlog/" + id)
	m.deleteSQL = "DELETE FROM " + m.tableName + " WHERE is_pending = ?"
	for index := range m.columns {
		m.columns[index].name = fmt.Sprint("key", index)
		m.deleteSQL += " AND " + m.columns[index].name + " = ?"
	}
	m.insertSQL = "REPLACE INTO " + m.tableName + " VALUES (?" + strings.Repeat(", ?", len(m.key)) + ")"
	return m
}

func newMovedRow(isPending bool, key []query.Value) []query.Value {
	row := append(make([]query.Value, 0, 1+len(key)), query.NewInteger(0))
	if isPending {
		row[0] = query.NewInteger(1)
	}
	return append(row, key...)
}

// replaceTable creates an empty table. An earlier job with the same ID may have left one of that name.
func (m *movedKeys) replaceTable(quotedName, definition string) error {
	_, err := m.jobDatabase.Execute("DROP TABLE IF EXISTS "+quotedName, nil)
	if err == nil {
		_, err = m.jobDatabase.Execute("CREATE TABLE "+quotedName+" "+definition, nil)
	}
	return err
}

// addKey sets hasTable.
func (m *movedKeys) addKey(isPending bool, key []query.Value) error {
	if !m.hasTable {
		definition := fmt.Sprintf("(is_pending, %s, PRIMARY KEY (is_pending, %s)) WITHOUT ROWID",
			m.columns.formatColumns("%[1]s COLLATE %[2]s", 0), m.columns.formatOrder())
		if err := m.replaceTable(m.tableName, definition); err != nil {
			return err
		}
		m.hasTable = true
	}
	_, err := m.jobDatabase.Execute(m.insertSQL, newMovedRow(isPending, key))
	return err
}

func (m *movedKeys) removeKey(isPending bool, key []query.Value) (wasListed bool, _ error) {
	if !m.hasTable {
		return false, nil
	}
	count, err := m.jobDatabase.Execute(m.deleteSQL, newMovedRow(isPending, key))
	return count > 0, err
}

func (m *movedKeys) removeKeys(isPending bool, keys [][]query.Value) (err error) {
	for index := 0; index < len(keys) && err == nil; index++ {
		_, err = m.removeKey(isPending, keys[index])
	}
	return err
}

// listKeys returns the lowest keys with isPending, up to upperKey unless that is empty. isTruncated says that
// maxCount or maxListedKeyBytes has excluded some.
func (m *movedKeys) listKeys(isPending bool, upperKey []query.Value, maxCount int) (keys [][]query.Value, isTruncated bool, err error) {
	if !m.hasTable {
		return nil, false, nil
	}
	order, sizeBytes := m.key.newOrder(), 0
	sql := "SELECT * FROM " + m.tableName + " WHERE is_pending = ? ORDER BY " + m.columns.formatOrder()
	err = m.jobDatabase.Query(sql, newMovedRow(isPending, nil), func(row []query.Value) bool {
		if len(upperKey) > 0 && order(row[1:], upperKey) > 0 {
			return false
		}
		if isTruncated = len(keys) == maxCount || sizeBytes > maxListedKeyBytes; isTruncated {
			return false
		}
		encoded := query.AppendValues(nil, row[1:]) // The copy outlives row.
		keys, sizeBytes = append(keys, query.ReadValues(new(codec.NewReader(encoded)), nil)), sizeBytes+len(encoded)
		return true
	})
	return keys, isTruncated, err
}
