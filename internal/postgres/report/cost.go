package report

import "time"

const (
	// scannedRowTime is about the processor time for one row of a scan with its share of the other operators.
	scannedRowTime = 50 * time.Nanosecond
	// pairsPerScannedRow candidates of a join take that time too.
	pairsPerScannedRow = 4
	// SQLite gets one part in this many of the time to read all tables, or in shortcutDivisor if it may have a shortcut.
	headStartDivisor, shortcutDivisor = 32, 2
	maxHeadStart                      = 24 * time.Hour
	// A result of more than maxJoinedResultCount rows is streamed by SQLite instead of waiting in temporary files.
	maxJoinedResultCount = 50e6
)

// costSummary is what the choice of the executor depends on.
type costSummary struct {
	// tableRowCount sums the rows of the tables, and searchableRowCount those of the tables in which SQLite may use an
	// index that package vector cannot.
	tableRowCount, searchableRowCount float64
	// canEndEarly says that a LIMIT may spare SQLite most rows.
	canEndEarly bool
	// hasJoin and hasBlockingOperator say that the plan has a join, and a sort, an aggregate or a window.
	hasJoin, hasBlockingOperator bool
}

func (c *costSummary) isWorthwhile(result relation) bool {
	switch {
	case c.hasBlockingOperator:
		return true
	case c.hasJoin:
		return result.rowCount < maxJoinedResultCount
	}
	return result.rowCount < c.tableRowCount/4
}

func (c *costSummary) getHeadStart(workerCount int) time.Duration {
	rowCount := c.tableRowCount/headStartDivisor + c.searchableRowCount/shortcutDivisor
	if c.canEndEarly {
		rowCount = max(rowCount, c.tableRowCount/shortcutDivisor)
	}
	return time.Duration(min(rowCount/float64(workerCount), float64(maxHeadStart/scannedRowTime))) * scannedRowTime
}
