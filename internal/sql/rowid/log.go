package rowid

import "slices"

// Log lists the rowids that one statement generated, in their order within each table.
type Log []tableLog

type tableLog struct {
	table  string
	ranges []rowidRange
}

func (l Log) findTable(table string) int {
	return slices.IndexFunc(l, func(logged tableLog) bool { return logged.table == table })
}

func (l *Log) addRowid(table string, rowid int64) {
	if *l == nil { // Most logs have one range, which then shares the allocation.
		first := &struct {
			tables [1]tableLog
			ranges [1]rowidRange
		}{ranges: [1]rowidRange{{rowid, rowid}}}
		first.tables[0] = tableLog{table: table, ranges: first.ranges[:]}
		*l = first.tables[:]
		return
	}
	index := l.findTable(table)
	if index < 0 {
		*l = append(*l, tableLog{table: table, ranges: []rowidRange{{rowid, rowid}}})
		return
	}
	logged := &(*l)[index]
	if previous := &logged.ranges[len(logged.ranges)-1]; previous.last == rowid-1 {
		previous.last = rowid
	} else {
		logged.ranges = append(logged.ranges, rowidRange{rowid, rowid})
	}
}

// EstimateBytes returns the memory that l uses.
func (l Log) EstimateBytes() (size int64) {
	const tableBytes, rangeBytes = 40, 16
	for _, logged := range l {
		size += tableBytes + rangeBytes*int64(cap(logged.ranges))
	}
	return size
}

// Cursor reads a Log without changing it. The zero value reads an empty one.
type Cursor struct {
	log       Log
	positions []position // One for each element of log.
}

type position struct {
	rangeIndex int
	offset     int64
}

// Reset moves to the start of log.
func (c *Cursor) Reset(log Log) {
	c.log = log
	c.positions = append(c.positions[:0], make([]position, len(log))...)
}

// ReadRowid returns the next rowid of table, or 0 if none remains.
func (c *Cursor) ReadRowid(table string) int64 {
	index := c.log.findTable(table)
	if index < 0 || c.positions[index].rangeIndex == len(c.log[index].ranges) {
		return 0
	}
	next := &c.positions[index]
	current := c.log[index].ranges[next.rangeIndex]
	rowid := current.first + next.offset
	next.offset++
	if rowid == current.last {
		*next = position{rangeIndex: next.rangeIndex + 1}
	}
	return rowid
}
