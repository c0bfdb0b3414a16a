package session

import "maps"

// ObserveExplicitRowids calls observe after a statement may have used the rowids from first to last without
// generating them: by an insert, an update of the key or an edit of rowid.SequenceTable. table is valid only
// during the call.
func (s *Session) ObserveExplicitRowids(observe func(table string, first, last int64)) {
	s.observeExplicitRowids = observe
	s.Conn.ObserveExplicitRowids(func(table string, rowid int64) { observe(table, rowid, rowid) })
}

func (s *Session) reportAdvancedKey(table string, oldKey, newKey int64) {
	if s.observeExplicitRowids != nil && newKey > oldKey {
		s.observeExplicitRowids(table, oldKey+1, newKey)
	}
}

// reloadEditedKeys follows a client's write to rowid.SequenceTable.
func (s *Session) reloadEditedKeys() error {
	oldKeys := maps.Clone(s.retired.keyByTable)
	err := s.loadRetiredKeys()
	for table, key := range s.retired.keyByTable {
		s.reportAdvancedKey(table, oldKeys[table], key)
	}
	return err
}
