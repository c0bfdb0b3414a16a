package report

import "time"

const (
	// scannedRowTime is about the processor time for one row of a scan. The other costs are multiples of it.
	scannedRowTime = 50 * time.Nanosecond
	// pairCost is that of a candidate of a join. sortedRowCost and sortedColumnCost are those of a row that a sort stores.
	pairCost, sortedRowCost, sortedColumnCost = 0.25, 4, 1
	// SQLite gets one part in this many of the report's time, or in shortcutDivisor if it may have a shortcut.
	headStartDivisor, shortcutDivisor = 32, 2
	maxHeadStart                      = 24 * time.Hour
	// A result of more than maxJoinedResultCount rows is streamed by SQLite instead of waiting in temporary files.
	maxJoinedResultCount = 50e6
	// maxHeapCount is about the LIMIT up to which a sort stores few other rows.
	maxHeapCount = 1000
)

// costSummary is what the choice of the executor depends on.
type costSummary struct {
	// tableRowCount sums the rows of the tables, and operatorCost the costs of the joins and sorts.
	tableRowCount, operatorCost float64
	// searchableRowCount is the part of both that SQLite may avoid with an index that package vector cannot use.
	searchableRowCount float64
	// canEndEarly says that a LIMIT may spare SQLite most rows.
	canEndEarly bool
	// hasBlockingOperator says that the plan has an aggregate, a window, or a sort that no index can spare SQLite.
	hasJoin, hasBlockingOperator bool
}

func (c *costSummary) isWorthwhile(result relation) bool {
	switch rowCount := max(result.rowCount, result.unlimitedCount); {
	case c.hasBlockingOperator:
		return true
	case c.hasJoin:
		return rowCount < maxJoinedResultCount
	default:
		return rowCount < c.tableRowCount/4
	}
}

func (c *costSummary) getHeadStart(workerCount int) time.Duration {
	total := c.tableRowCount + c.operatorCost
	cost := total/headStartDivisor + c.searchableRowCount/shortcutDivisor
	if c.canEndEarly {
		cost = max(cost, total/shortcutDivisor)
	}
	return time.Duration(min(cost/float64(workerCount), float64(maxHeadStart/scannedRowTime))) * scannedRowTime
}
