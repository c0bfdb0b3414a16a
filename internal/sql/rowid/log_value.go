package rowid

// AddValue appends a nonzero value under name, which must not be that of a table. The values of PostgreSQL's
// sequences travel with a statement's rowids in this way.
func (l *Log) AddValue(name string, value int64) { l.addRowid(name, value) }

// HasValues reports whether l has a value under name.
func (l Log) HasValues(name string) bool { return l.findTable(name) >= 0 }
