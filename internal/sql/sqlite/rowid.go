package sqlite

import (
	"fmt"
	"strings"
)

// SQLite has no hook for generated rowids, so this file edits its compiled programs. It is the only code
// that knows their layout. See journal/decisions/rowid-reservation.md.
//
// Each NewRowid instruction that feeds a user's table becomes a jump to these four:
//
//	start: NewRowid   cursor, register
//	       Function   register = Config.ChooseRowid(table, register)
//	       NotExists  cursor, register: jump back to the program
//	       Goto       start
//
// SQLite assumes that a generated rowid is unused. Without NotExists it would overwrite a row and
// leave that row's index entries behind.

// patchedLibraryVersion is the release of SQLite that the constants below describe. After an upgrade,
// TestProgramLayoutMatchesExplain checks them.
const patchedLibraryVersion = 3054001

const (
	opcodeInit, opcodeGoto, opcodeNotExists      = 8, 9, 30
	opcodeFunction, opcodeNewRowid, opcodeInsert = 67, 128, 129

	// Values of VdbeOp.p4type. SQLite frees an operand of operandDynamic with the program.
	operandDynamic, operandTable, operandContext = 0xf9, 0xfb, 0xf2
	flagUseSeekResult                            = 0x10

	programCounterOffset = 32 // Vdbe.pc.
	// Vdbe.aOp and Vdbe.nOp, which describe a trigger's program while that runs.
	programOffset, instructionCountOffset = 104, 108
	// VdbeOp starts with its opcode.
	p4TypeOffset, p5Offset, p1Offset, p2Offset, p4Offset, instructionBytes = 1, 2, 4, 8, 16, 20
	// A sqlite3_context with one argument.
	contextArgumentCountOffset, contextBytes = 26, 32
)

const (
	rowidFunctionName     = "quorate_rowid"
	rowidFunctionUserData = 2
	// patchedMarker is stored in the unused P5 of the first instruction.
	patchedMarker = 1
)

// interceptRowids makes SQLite call Xgo_trace at the start of every program. Patching a program then,
// rather than after its compilation, also covers one that sqlite3_step has recompiled.
func (c *Conn) interceptRowids() error {
	const flagDirectOnly, traceStatements = 0x80000, 1
	if version := c.module.Xsqlite3_libversion_number(); version != patchedLibraryVersion {
		return fmt.Errorf("rowid reservation supports SQLite %d, this program contains %d", patchedLibraryVersion, version)
	}
	code := c.module.Xsqlite3_create_function_go(c.handle, c.copyString(rowidFunctionName), 1, flagDirectOnly, rowidFunctionUserData)
	if err := c.checkCode(code); err != nil {
		return err
	}
	template, err := c.Prepare("SELECT " + rowidFunctionName + "(0)")
	if err != nil {
		return err
	}
	defer template.Close()
	program, end := c.getProgram(template.handle)
	call := c.findInstruction(program, end, opcodeFunction)
	if c.memory.bytes[program] != opcodeInit || call == end || c.memory.bytes[call+p4TypeOffset] != operandContext ||
		c.memory.bytes[c.memory.readInt32(call+p4Offset)+contextArgumentCountOffset] != 1 {
		return fmt.Errorf("the programs of SQLite %d do not have the layout that rowid reservation expects", patchedLibraryVersion)
	}
	c.rowidContext = string(c.memory.slice(c.memory.readInt32(call+p4Offset), contextBytes))
	return c.checkCode(c.module.Xsqlite3_trace_go(c.handle, traceStatements))
}

// isRowidFunctionCall reports whether SQL names the function, which only a patched program may call.
func (c *Conn) isRowidFunctionCall(action Action, name string) bool {
	return action == ActionFunction && name == rowidFunctionName && c.rowidContext != ""
}

func (c *Conn) getProgram(statement int32) (start, end int32) {
	start = c.memory.readInt32(statement + programOffset)
	return start, start + instructionBytes*c.memory.readInt32(statement+instructionCountOffset)
}

// findInstruction returns the address of the first instruction with opcode from start on, or end.
func (c *Conn) findInstruction(start, end int32, opcode byte) int32 {
	for start < end && c.memory.bytes[start] != opcode {
		start += instructionBytes
	}
	return start
}

// Xgo_trace patches the program that statement is starting, unless it has done so before.
func (i *imports) Xgo_trace(_, _, statement, _ int32) int32 {
	// If the program proves outdated, sqlite3_step traces its replacement only if Vdbe.pc is negative. SQLite
	// stores that field again before it suspends the program.
	i.memory.writeInt32(statement+programCounterOffset, -1)
	program, end := i.getProgram(statement)
	if i.memory.bytes[program+p5Offset] == patchedMarker {
		return codeOK
	}
	i.memory.bytes[program+p5Offset] = patchedMarker
	for next := i.findInstruction(program, end, opcodeNewRowid); next < end; next = i.findInstruction(next+instructionBytes, end, opcodeNewRowid) {
		i.patchNewRowid(program, end, next)
	}
	return codeOK
}

func (c *Conn) patchNewRowid(program, end, newRowid int32) {
	m := &c.memory
	cursor, register := m.readInt32(newRowid+p1Offset), m.readInt32(newRowid+p2Offset)
	insert := c.findInstruction(newRowid, end, opcodeInsert)
	for insert < end && m.readInt32(insert+p1Offset) != cursor {
		insert = c.findInstruction(insert+instructionBytes, end, opcodeInsert)
	}
	if insert == end || m.bytes[insert+p4TypeOffset] != operandTable { // The table is transient.
		return
	}
	m.bytes[insert+p5Offset] &^= flagUseSeekResult

	// The block holds the context, the table's address and the instructions, which a jump addresses by their index.
	// The table may have been freed, because the program has not yet checked that its schema is current.
	const addedInstructionCount, addressBytes = 4, 4
	block := c.copyString(c.rowidContext + string(m.slice(insert+p4Offset, addressBytes)) + string(make([]byte, (addedInstructionCount+1)*instructionBytes)))
	start := block + contextBytes + addressBytes
	start += (instructionBytes - (start-program)%instructionBytes) % instructionBytes
	startIndex, returnIndex := (start-program)/instructionBytes, (newRowid-program)/instructionBytes+1
	copy(m.slice(start, instructionBytes), m.slice(newRowid, instructionBytes))
	c.writeInstruction(start+instructionBytes, opcodeFunction, 0, register, register, block)
	c.writeInstruction(start+2*instructionBytes, opcodeNotExists, cursor, returnIndex, register)
	c.writeInstruction(start+3*instructionBytes, opcodeGoto, 0, startIndex)
	c.writeInstruction(newRowid, opcodeGoto, 0, startIndex, 0, block)
	m.bytes[newRowid+p4TypeOffset] = operandDynamic
}

// writeInstruction stores an instruction with the operands P1 to P4. Omitted ones are 0.
func (c *Conn) writeInstruction(address int32, opcode byte, operands ...int32) {
	clear(c.memory.slice(address, instructionBytes))
	c.memory.bytes[address] = opcode
	for index, operand := range operands {
		c.memory.writeInt32(address+p1Offset+4*int32(index), operand)
	}
}

// chooseRowid reads the integer in the register directly, because the register is also the result,
// whose type SQLite has already set to NULL.
func (c *Conn) chooseRowid(context, arguments int32) {
	candidate := c.memory.readInt64(c.getArgument(arguments, 0))
	table := c.memory.aliasString(c.memory.readInt32(c.memory.readInt32(context + contextBytes)))
	if strings.HasPrefix(table, "sqlite_") {
		c.module.Xsqlite3_result_int64(context, candidate)
		return
	}
	c.revocation.suspend() // A trap inside ChooseRowid would leave its mutex locked.
	c.observers.generatedRowid, c.observers.generatedTable = c.config.ChooseRowid(table, candidate), append(c.observers.generatedTable[:0], table...)
	c.revocation.resume()
	c.module.Xsqlite3_result_int64(context, c.observers.generatedRowid)
}

// ObserveExplicitRowids calls observe after the insertion of a rowid that Config.ChooseRowid did not
// choose. table is valid only during the call.
func (c *Conn) ObserveExplicitRowids(observe func(table string, rowid int64)) {
	c.observers.observeExplicitRowid = observe
	c.module.Xsqlite3_update_hook_go(c.handle, 1)
}

func (i *imports) Xgo_update_hook(_, operation, _, table int32, rowid int64) {
	if Action(operation) != ActionInsert {
		return
	}
	if rowid == i.observers.generatedRowid && i.memory.aliasString(table) == string(i.observers.generatedTable) {
		i.observers.generatedRowid = 0
		return
	}
	i.revocation.suspend()
	i.observers.observeExplicitRowid(i.memory.aliasString(table), rowid)
	i.revocation.resume()
}
