package sqlite

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	"quorate/internal/postgres/builtin"
)

// ColumnMask selects the fields of a record. Its last bit stands for all fields from that index on.
type ColumnMask uint64

// Contains reports whether the field at index is selected.
func (m ColumnMask) Contains(index int) bool { return m>>min(index, 63)&1 != 0 }

// TableRead names the fields that a program reads from the b-tree of a table that has a rowid.
type TableRead struct {
	// Root is a zero-based page number.
	Root    uint32
	Columns ColumnMask
}

// Shape is a set of facts about a compiled program.
type Shape uint8

// The facts.
const (
	// ShapeHasHiddenInput marks a program whose result can depend on more than the pages that it fetches: a
	// virtual table may cache its content.
	ShapeHasHiddenInput Shape = 1 << iota
	// ShapeReadsOtherRows marks a query, and a write with a trigger or with a subquery of a table. The lookup of a
	// foreign key's parent does not count.
	ShapeReadsOtherRows
	// ShapeHasLoop marks a program that can visit more than one row.
	ShapeHasLoop
	// ShapeDependsOnTarget marks a write that searches its table, or that continues after it has found a duplicate
	// key. Only a plain INSERT lacks it.
	ShapeDependsOnTarget
	// ShapeHasCondition marks a program that tests a value, as WHERE does beyond the key of a search, or a constraint.
	ShapeHasCondition
	// ShapeAdds marks a program with an addition or a subtraction.
	ShapeAdds
)

// instructionClass is the meaning of an opcode for analyzeProgram.
type instructionClass uint8

const (
	classOther instructionClass = iota
	classOpenRead
	classOpenWrite
	classOpenVirtual
	classClose
	classColumn
	classLookup
	classSearch
	classLoop
	classTrigger
	classCondition
	classNullTest
	classAddition
	classHalt
)

var opcodeNamesByClass = map[instructionClass]string{
	classOpenRead: "OpenRead ReopenIdx", classOpenWrite: "OpenWrite", classOpenVirtual: "VOpen VUpdate VCheck", classClose: "Close", classColumn: "Column",
	classLookup:    "Found NotFound NotExists NoConflict",
	classSearch:    "Rewind Last SeekLT SeekLE SeekGE SeekGT SeekRowid Count Clear RowData",
	classLoop:      "Next Prev VNext SorterNext Yield RowSetTest RowSetRead",
	classTrigger:   "Program",
	classCondition: "Eq Ne Lt Le Gt Ge If IfNot NotNull IsType FkCounter FkIfZero",
	classNullTest:  "IsNull", classAddition: "Add Subtract", classHalt: "Halt",
}

// instructionClasses is indexed by opcode. The first Conn that needs it fills it.
var instructionClasses atomic.Pointer[[256]instructionClass]

// opcodesByName is set before instructionClasses.
var opcodesByName atomic.Pointer[map[string]byte]

// opcodeNames is the inverse of opcodesByName, and is set with it.
var opcodeNames atomic.Pointer[[256]string]

// loadInstructionClasses makes EXPLAIN name each opcode, because their numbers change with the release of SQLite.
func (c *Conn) loadInstructionClasses() error {
	const lastOpcodeName = "Abortable"
	if instructionClasses.Load() != nil {
		return nil
	}
	statement, err := c.Prepare("EXPLAIN SELECT 1")
	if err != nil {
		return err
	}
	defer statement.Close()
	program, _ := c.getProgram(statement.handle)
	opcodes := map[string]byte{}
	for opcode := 0; opcodes[lastOpcodeName] == 0 && opcode <= 255; opcode++ {
		c.memory.bytes[program] = byte(opcode)
		row, err := statement.Step()
		if row == nil {
			return errors.Join(errors.New("EXPLAIN returned no instruction"), err)
		}
		opcodes[string(row[1].Bytes())] = byte(opcode)
		statement.Reset()
	}
	classes := new([256]instructionClass)
	for class, names := range opcodeNamesByClass {
		for name := range strings.FieldsSeq(names) {
			opcode, found := opcodes[name]
			if !found {
				return errors.New("SQLite has no opcode " + name)
			}
			classes[opcode] = class
		}
	}
	names := new([256]string)
	for name, opcode := range opcodes {
		names[opcode] = name
	}
	opcodeNames.Store(names)
	opcodesByName.Store(&opcodes)
	instructionClasses.Store(classes)
	return nil
}

// programFacts is the result of analyzeProgram.
type programFacts struct {
	// address is that of the analyzed program, which SQLite replaces when it compiles the statement again.
	address int32
	shape   Shape
	tables  []TableRead
	// usesRows says that the program opens a b-tree other than that of the schema.
	usesRows bool
}

// cursorUse is what a program does with one cursor on the database file.
type cursorUse struct {
	number int32
	TableRead
	isTable, isWritten, isSearched, isClosed bool
}

// isPureModule reports whether the rows of a virtual table depend only on its arguments and on the schema.
func isPureModule(name string) bool {
	return strings.HasPrefix(name, "json") || name == "generate_series" ||
		name == builtin.RowsModule || name == builtin.WideRowsModule || name == builtin.SetModule
}

// analyzeProgram examines the main program of a statement that is not running a trigger.
func (c *Conn) analyzeProgram(statement int32) programFacts {
	const moduleOffset, moduleNameOffset = 4, 4 // VTable.pMod and Module.zName.
	m, classes := &c.memory, instructionClasses.Load()
	program, end := c.getProgram(statement)
	facts, cursors := programFacts{address: program}, make([]cursorUse, 0, 8)
	for address := program; address < end; address += instructionBytes {
		if class := classes[m.bytes[address]]; (class == classOpenRead || class == classOpenWrite) && m.readInt32(address+p3Offset) == 0 {
			cursors = append(cursors, cursorUse{
				number: m.readInt32(address + p1Offset), TableRead: TableRead{Root: uint32(m.readInt32(address+p2Offset)) - 1},
				isTable: m.bytes[address+p4TypeOffset] == operandInteger, isWritten: class == classOpenWrite,
			})
		}
	}
	hasReadColumn := false
	for address := program; address < end; address += instructionBytes {
		switch class := classes[m.bytes[address]]; class {
		case classOpenVirtual:
			if !isPureModule(m.aliasString(m.readInt32(m.readInt32(m.readInt32(address+p4Offset)+moduleOffset) + moduleNameOffset))) {
				facts.shape |= ShapeHasHiddenInput | ShapeReadsOtherRows
			}
		case classLoop:
			facts.shape |= ShapeHasLoop
		case classTrigger:
			facts.shape |= ShapeReadsOtherRows
		case classCondition:
			facts.shape |= ShapeHasCondition
		case classNullTest: // One before the first column tests the key of the search.
			if hasReadColumn {
				facts.shape |= ShapeHasCondition
			}
		case classAddition:
			facts.shape |= ShapeAdds
		case classClose, classColumn, classLookup, classSearch:
			if hasReadColumn = hasReadColumn || class == classColumn; hasReadColumn && (class == classLookup || class == classSearch) {
				facts.shape |= ShapeHasCondition
			}
			failsAtMatch := address+instructionBytes < end && classes[m.bytes[address+instructionBytes]] == classHalt
			for index := range cursors {
				if cursors[index].number == m.readInt32(address+p1Offset) {
					cursors[index].recordInstruction(class, m.readInt32(address+p2Offset), failsAtMatch)
				}
			}
		}
	}
	for _, cursor := range cursors {
		facts.addCursor(cursor)
	}
	return facts
}

func (u *cursorUse) recordInstruction(class instructionClass, p2 int32, failsAtMatch bool) {
	switch class {
	case classClose:
		u.isClosed = true
	case classColumn:
		u.Columns |= 1 << min(p2, 63)
		u.isSearched = true
	case classLookup:
		u.isSearched = u.isSearched || u.isWritten && !failsAtMatch
	default:
		u.isSearched = true
	}
}

func (f *programFacts) addCursor(cursor cursorUse) {
	switch {
	case cursor.isWritten && cursor.isSearched:
		f.shape |= ShapeDependsOnTarget
	case !cursor.isWritten && (cursor.isSearched || !cursor.isClosed): // SQLite closes only the cursor of a foreign key's check.
		f.shape |= ShapeReadsOtherRows
	}
	if f.usesRows = f.usesRows || cursor.Root != 0; cursor.isTable {
		f.tables = addTableRead(f.tables, cursor.TableRead)
	}
}

func addTableRead(tables []TableRead, added TableRead) []TableRead {
	index := slices.IndexFunc(tables, func(table TableRead) bool { return table.Root == added.Root })
	if index < 0 {
		return append(tables, added)
	}
	tables[index].Columns |= added.Columns
	return tables
}
