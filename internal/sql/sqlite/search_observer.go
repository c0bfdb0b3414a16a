package sqlite

// SearchObserver learns on which b-trees and pages the results of statements depend. All numbers are zero-based.
type SearchObserver interface {
	// ObserveTree receives the root of each b-tree that a program, or one of its triggers, searches. It omits the
	// b-trees that are only written, or that are searched for a duplicate that fails the statement. hasLookup says that
	// a search can end at an entry of an interior page.
	ObserveTree(root uint32, hasLookup bool)
	// ObserveHiddenInput follows a program with a virtual table that may read any b-tree.
	ObserveHiddenInput()
	// ObservePage receives each fetched page, also that of a b-tree which is only written.
	ObservePage(number uint32)
}

// SetSearchObserver replaces the observer, which may be nil. It requires Config.UsesBufferPool.
func (c *Conn) SetSearchObserver(observer SearchObserver) error {
	if err := c.loadInstructionClasses(); err != nil {
		return err
	}
	c.searchObserver = observer
	return nil
}

// RunUnobserved hides from the SearchObserver the statements of run, on whose results no client depends.
func (c *Conn) RunUnobserved(run func() error) error {
	observer := c.searchObserver
	c.searchObserver = nil
	defer func() { c.searchObserver = observer }()
	return run()
}

// reportSearches follows a step of s.
func (s *Statement) reportSearches() {
	if start, end := s.conn.getProgram(s.handle); s.observedProgram != start {
		s.observedProgram = start
		s.conn.reportProgramSearches(start, end, map[int32]bool{})
	}
}

// reportProgramSearches adds to visited the address of each SubProgram that it has reported.
func (c *Conn) reportProgramSearches(start, end int32, visited map[int32]bool) {
	const p3Offset, operandInteger, moduleOffset, moduleNameOffset, subprogramLengthOffset = 12, 0xfd, 4, 4, 4
	m, classes := &c.memory, instructionClasses.Load()
	isSearched, hasLookup := map[int32]bool{}, map[int32]bool{} // By cursor.
	for address := start; address < end; address += instructionBytes {
		cursor := m.readInt32(address + p1Offset)
		switch classes[m.bytes[address]] {
		case classOpenRead, classColumn, classSearch:
			isSearched[cursor] = true
		case classLookup:
			if next := address + instructionBytes; next == end || classes[m.bytes[next]] != classHalt || m.readInt32(next+p1Offset) == codeOK {
				isSearched[cursor], hasLookup[cursor] = true, true
			}
		case classOpenVirtual:
			if !isPureModule(m.aliasString(m.readInt32(m.readInt32(m.readInt32(address+p4Offset)+moduleOffset) + moduleNameOffset))) {
				c.searchObserver.ObserveHiddenInput()
			}
		case classTrigger:
			if subprogram := m.readInt32(address + p4Offset); !visited[subprogram] {
				visited[subprogram] = true
				first := m.readInt32(subprogram)
				c.reportProgramSearches(first, first+instructionBytes*m.readInt32(subprogram+subprogramLengthOffset), visited)
			}
		}
	}
	for address := start; address < end; address += instructionBytes {
		class, cursor := classes[m.bytes[address]], m.readInt32(address+p1Offset)
		if (class == classOpenRead || class == classOpenWrite) && m.readInt32(address+p3Offset) == 0 && isSearched[cursor] {
			c.searchObserver.ObserveTree(uint32(m.readInt32(address+p2Offset))-1, hasLookup[cursor] && m.bytes[address+p4TypeOffset] != operandInteger)
		}
	}
}
