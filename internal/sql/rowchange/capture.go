package rowchange

import (
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
)

// maxCapturedBytes limits the memory of the keys in one Capture. It holds about 13 million rowids.
const maxCapturedBytes = 64 << 20

// Capture collects the keys of the rows of one table that may have changed. It spans transactions, so a rollback
// removes nothing.
type Capture struct {
	Table string
	// Columns, unless it is nil, makes Keys hold the former values of these columns too. See recordImage.
	Columns []int
	// Keys holds the values of each key in the encoding of query.AppendValue. A key can be repeated.
	Keys     []byte
	keyCount int
	// IsIncomplete says that Keys lacks a change, or that the definition of the table may have changed.
	IsIncomplete bool
}

// TakeKeys returns Keys and their number, and starts again without keys.
func (c *Capture) TakeKeys() (keys []byte, keyCount int) {
	keys, keyCount = c.Keys, c.keyCount
	c.Keys, c.keyCount = nil, 0
	return keys, keyCount
}

// CountKeys returns the number of Keys.
func (c *Capture) CountKeys() int { return c.keyCount }

// AddKeys adds the changes that other has captured.
func (c *Capture) AddKeys(other *Capture) {
	c.Keys = append(c.Keys, other.Keys...)
	c.keyCount += other.keyCount
	c.IsIncomplete = c.IsIncomplete || other.IsIncomplete || len(c.Keys) > maxCapturedBytes
}

// RecordAction takes the arguments of sqlite.Host.Authorize.
func (c *Capture) RecordAction(action sqlite.Action, first, second string) {
	if action == sqlite.ActionDropTable && strings.EqualFold(first, c.Table) ||
		action == sqlite.ActionAlterTable && strings.EqualFold(second, c.Table) {
		c.IsIncomplete = true
	}
}

// RecordChange implements Consumer.
func (c *Capture) RecordChange(change *Change) {
	if change.Table.Name != c.Table || c.IsIncomplete {
		return
	}
	if c.Columns != nil {
		c.recordImage(change)
		return
	}
	if change.HasSide(Old) {
		c.appendKey(change, Old)
	}
	keepsRowid := change.Operation == sqlite.ActionUpdate && change.OldRowid == change.NewRowid && change.HasRowid()
	if change.HasSide(New) && !keepsRowid {
		c.appendKey(change, New)
	}
	c.IsIncomplete = c.IsIncomplete || len(c.Keys) > maxCapturedBytes
}

func (c *Capture) appendKey(change *Change, side Side) {
	c.keyCount++
	for index := range change.CountKeyValues() {
		value := change.GetKeyValue(side, index) // No key is NULL, so NULL means that SQLite could not supply it.
		c.Keys, c.IsIncomplete = query.AppendValue(c.Keys, value), c.IsIncomplete || value.Kind() == query.KindNull
	}
}

// NewEmpty returns a Capture with the configuration of c and without keys.
func (c *Capture) NewEmpty() *Capture { return &Capture{Table: c.Table, Columns: c.Columns} }
