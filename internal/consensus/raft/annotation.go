package raft

import "encoding/binary"

// ProposeAnnotation appends a time record that also carries annotation, which is not empty, and returns its index. It returns 0
// unless c is a serving leader of term. Unlike a command, such an entry changes no page of the database.
func (c *Core) ProposeAnnotation(term Term, annotation []byte) Index {
	if !c.isServing() || c.hardState.Term != term {
		return 0
	}
	c.appendEntry(EntryNoOp, append(binary.AppendVarint(nil, c.wallTime.UnixMilli()), annotation...))
	return c.log.last.Index
}

// GetAnnotation returns the annotation in an entry of ProposeAnnotation, and nothing for any other.
func (e *Entry) GetAnnotation() []byte {
	if e.Kind != EntryNoOp {
		return nil
	}
	_, byteCount := binary.Varint(e.Data)
	return e.Data[max(byteCount, 0):]
}
