package rowchange

import (
	"bytes"
	"slices"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
)

// RowidIndex stands for the rowid in Capture.Columns.
const RowidIndex = -1

func (c *Change) getCapturedValue(side Side, column int) query.Value {
	if column == RowidIndex {
		return query.NewInteger(c.GetRowid(side))
	}
	return c.GetValue(side, column)
}

// recordImage appends each side of change as a Boolean that marks the old side, the key, and for the old side the values
// of c.Columns. Those include the key, and an update that changes none of them is omitted.
func (c *Capture) recordImage(change *Change) {
	if change.Operation == sqlite.ActionUpdate && !slices.ContainsFunc(c.Columns, func(column int) bool {
		oldValue, newValue := change.getCapturedValue(Old, column), change.getCapturedValue(New, column)
		return oldValue.Kind() != newValue.Kind() || oldValue.Integer() != newValue.Integer() || !bytes.Equal(oldValue.Bytes(), newValue.Bytes())
	}) {
		return
	}
	if change.HasSide(Old) {
		c.Keys = codec.AppendBool(c.Keys, true)
		c.appendKey(change, Old)
		for _, column := range c.Columns {
			c.Keys = query.AppendValue(c.Keys, change.getCapturedValue(Old, column))
		}
	}
	keepsRowid := change.Operation == sqlite.ActionUpdate && change.OldRowid == change.NewRowid && change.HasRowid()
	if change.HasSide(New) && !keepsRowid {
		c.Keys = codec.AppendBool(c.Keys, false)
		c.appendKey(change, New)
	}
	c.IsIncomplete = c.IsIncomplete || len(c.Keys) > maxCapturedBytes
}
