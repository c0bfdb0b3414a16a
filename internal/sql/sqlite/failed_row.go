package sqlite

import (
	"strconv"
	"strings"

	"quorate/internal/query"
)

// SQLite's errors do not show the row that violated a constraint. It logs the position of the failed instruction while
// the registers still hold that row, and the next Insert instruction tells which ones those are. rowid.go has the layout
// of a program, and checks the release of SQLite.
const (
	registersOffset = 88 // Vdbe.aMem, which is that of a foreign key's action while it runs.
	registerBytes   = 40
	// A register without any of registerTypeFlags has not been assigned.
	registerFlagsOffset, registerTypeFlags = 16, 0x3f
	p3Offset                               = 12
	opcodeNoConflict                       = 26
)

// FailedRowObserver receives the row at which a constraint stops a statement.
type FailedRowObserver interface {
	// RecordFailedRow must not run a statement. Its arguments are valid only during the call. The column that is the
	// rowid is NULL, and the table must have no virtual column.
	RecordFailedRow(table string, rowid int64, getColumn func(index int) query.Value)
}

// failedRowWatch is the subject of ObserveFailedRow.
type failedRowWatch struct {
	isLogging bool
	statement *Statement
	observer  FailedRowObserver
}

// ObserveFailedRow applies to the steps of statement until the next call. statement may be nil.
func (c *Conn) ObserveFailedRow(statement *Statement, observer FailedRowObserver) {
	if !c.failedRow.isLogging && !c.IsBroken() && c.module.Xsqlite3_libversion_number() == patchedLibraryVersion {
		c.failedRow.isLogging = c.module.Xsqlite3_config_log_go(1) == codeOK
	}
	c.failedRow.statement, c.failedRow.observer = statement, observer
}

// Xgo_log implements the error log.
func (i *imports) Xgo_log(_, code, message int32) {
	const codeConstraint, primaryCodeMask = 19, 0xff
	watch, m := &i.failedRow, &i.memory
	rest, isAbort := strings.CutPrefix(m.aliasString(message), "statement aborts at ")
	digits, _, _ := strings.Cut(rest, ":")
	position, err := strconv.Atoi(digits)
	if watch.statement == nil || code&primaryCodeMask != codeConstraint || !isAbort || err != nil {
		return
	}
	program, end := i.getProgram(watch.statement.handle)
	failed := program + instructionBytes*int32(position)
	// An upsert's checks of the new row end directly after its first search for a conflict. Their Insert follows that of DO UPDATE.
	previous := failed - instructionBytes
	precedesConflicts := min(i.findInstruction(program, previous, opcodeNoConflict), i.findInstruction(program, previous, opcodeNotExists)) >= previous
	insert := end
	for address := failed; address < end && (insert == end || precedesConflicts); address += instructionBytes {
		if m.bytes[address] == opcodeInsert && m.bytes[address+p4TypeOffset] == operandTable {
			insert = address
		}
	}
	if insert == end {
		return
	}
	// The columns follow the register of the rowid.
	first := m.readInt32(watch.statement.handle+registersOffset) + registerBytes*m.readInt32(insert+p3Offset)
	getColumn := func(index int) query.Value {
		if register := first + registerBytes*int32(index+1); m.bytes[register+registerFlagsOffset]&registerTypeFlags != 0 {
			return i.readValue(register)
		}
		return query.Value{}
	}
	watch.observer.RecordFailedRow(m.aliasString(m.readInt32(m.readInt32(insert+p4Offset))), getColumn(-1).Integer(), getColumn)
}
