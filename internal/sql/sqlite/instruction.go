package sqlite

import (
	"math"

	"quorate/internal/postgres/builtin"
	"quorate/internal/query"
)

// This file copies a compiled program out of SQLite's memory. rowid.go has the layout of a program, and checks the
// release of SQLite. TestInstructionsMatchExplain checks the constants below.
const (
	// Vdbe.nMem, Vdbe.nCursor, and the bit fields Vdbe.expired and Vdbe.explain.
	registerCountOffset, cursorCountOffset, stateBitsOffset, expiredMask, explainMask = 20, 24, 152, 0x3, 0xc
	// KeyInfo.nKeyField, KeyInfo.nAllField, KeyInfo.aSortFlags and KeyInfo.aColl.
	keyFieldCountOffset, allFieldCountOffset, keySortFlagsOffset, keyCollationsOffset = 6, 8, 16, 20
	// sqlite3_context.pFunc and FuncDef.zName.
	contextDefinitionOffset, definitionNameOffset = 4, 32
	// Further values of VdbeOp.p4type.
	operandNone, operandStatic, operandCollation, operandInteger = 0, 0xff, 0xfe, 0xfd
	operandDefinition, operandKey, operandValue                  = 0xf8, 0xf7, 0xf5
)

// Function identifies the callee of an instruction.
type Function uint8

// The scalar functions that Conn.CallFunction can call, and some aggregates. FunctionOther stands for all others.
const (
	FunctionOther Function = iota
	FunctionScalar
	FunctionPack
	FunctionLockTest
	FunctionAggregate
	FunctionCount
	FunctionSum
	FunctionMin
	FunctionMax
)

var functionsByName = map[string]Function{
	builtin.ScalarDispatcher: FunctionScalar, builtin.VolatileDispatcher: FunctionScalar,
	builtin.PackFunction: FunctionPack, LockFunctionName: FunctionLockTest,
	builtin.AggregateDispatcher: FunctionAggregate, "count": FunctionCount, "sum": FunctionSum, "min": FunctionMin, "max": FunctionMax,
}

// KeyField is the order of one field of an index.
type KeyField struct {
	// Collation is empty for the default.
	Collation                    string
	IsDescending, IsNullGreatest bool
}

// Instruction is an element of a Program, as EXPLAIN shows it. At most one kind of P4 is set.
type Instruction struct {
	Opcode     string
	P1, P2, P3 int32
	P5         uint16
	// Value is the constant of the instruction, or a P4 that is a count, a list of affinities or the default of a column.
	Value query.Value
	// Name is a P4 that is a table or a collation.
	Name string
	// Key starts with the KeyFieldCount fields by which a sorter orders.
	Key           []KeyField
	KeyFieldCount int
	Function      Function
	ArgumentCount int
}

// Program is the main program of a statement, without those of its triggers.
type Program struct {
	Instructions               []Instruction
	RegisterCount, CursorCount int
	IsReadOnly                 bool
}

// CopyProgram returns nil if SQLite would compile s again before it runs it. The program of EXPLAIN has no instructions.
func (s *Statement) CopyProgram() *Program {
	c, m := s.conn, &s.conn.memory
	switch state := m.bytes[s.handle+stateBitsOffset]; {
	case state&explainMask != 0:
		return &Program{IsReadOnly: true}
	case state&expiredMask != 0:
		return nil
	}
	start, end := c.getProgram(s.handle)
	program := &Program{
		Instructions: make([]Instruction, 0, (end-start)/instructionBytes), IsReadOnly: s.IsReadOnly(),
		RegisterCount: int(m.readInt32(s.handle + registerCountOffset)), CursorCount: int(m.readInt32(s.handle + cursorCountOffset)),
	}
	for address := start; address < end; address += instructionBytes {
		source := address
		if m.bytes[address] == opcodeGoto && m.bytes[address+p4TypeOffset] == operandDynamic { // patchNewRowid has moved the instruction.
			source = start + instructionBytes*m.readInt32(address+p2Offset)
		}
		program.Instructions = append(program.Instructions, c.readInstruction(source))
	}
	return program
}

func (c *Conn) readUint16(address int32) uint16 {
	return uint16(c.memory.bytes[address]) | uint16(c.memory.bytes[address+1])<<8
}

func (c *Conn) readInstruction(address int32) Instruction {
	m := &c.memory
	read := Instruction{
		Opcode: opcodeNames.Load()[m.bytes[address]], P5: c.readUint16(address + p5Offset),
		P1: m.readInt32(address + p1Offset), P2: m.readInt32(address + p2Offset), P3: m.readInt32(address + p3Offset),
	}
	constantBits := uint64(read.P3)<<32 | uint64(uint32(read.P1))
	switch operandType, operand := m.bytes[address+p4TypeOffset], m.readInt32(address+p4Offset); {
	case read.Opcode == "Int64":
		read.Value = query.NewInteger(int64(constantBits))
	case read.Opcode == "Real":
		read.Value = query.NewReal(math.Float64frombits(constantBits))
	case operandType == operandInteger:
		read.Value = query.NewInteger(int64(operand))
	case operandType == operandNone || operand == 0:
	case read.Opcode == "Blob":
		read.Value = query.NewBlob([]byte(string(m.slice(operand, read.P1))))
	case operandType == operandStatic || operandType == operandDynamic:
		read.Value = query.NewText(m.readString(operand))
	case operandType == operandValue:
		read.Value, _ = CopyValue(c.readValue(operand), nil)
	case operandType == operandTable || operandType == operandCollation: // Both start with their name.
		read.Name = m.readString(m.readInt32(operand))
	case operandType == operandKey:
		read.Key, read.KeyFieldCount = c.readKeyFields(operand), int(c.readUint16(operand+keyFieldCountOffset))
	case operandType == operandDefinition:
		read.Function = c.findFunction(operand)
	case operandType == operandContext:
		read.Function = c.findFunction(m.readInt32(operand + contextDefinitionOffset))
		read.ArgumentCount = int(c.readUint16(operand + contextArgumentCountOffset))
	}
	return read
}

func (c *Conn) findFunction(definition int32) Function {
	return functionsByName[c.memory.aliasString(c.memory.readInt32(definition+definitionNameOffset))]
}

func (c *Conn) readKeyFields(address int32) []KeyField {
	const flagDescending, flagNullGreatest, pointerBytes = 1, 2, 4
	m, fields := &c.memory, make([]KeyField, c.readUint16(address+allFieldCountOffset))
	for index := range int32(len(fields)) {
		flags := m.bytes[m.readInt32(address+keySortFlagsOffset)+index]
		fields[index] = KeyField{IsDescending: flags&flagDescending != 0, IsNullGreatest: flags&flagNullGreatest != 0}
		if collation := m.readInt32(address + keyCollationsOffset + pointerBytes*index); collation != 0 {
			fields[index].Collation = m.readString(m.readInt32(collation))
		}
	}
	return fields
}
