package engine

import (
	"quorate/internal/query"
)

// GetFailedRow returns the SQLite table and the row at which a constraint has stopped the running statement, or nil.
func (v *ViolationRecorder) GetFailedRow() (table string, row []query.Value) {
	if v.failedTable == nil {
		return "", nil
	}
	return v.failedTable.GetSource(), v.failedRow
}
