package rowvm

import (
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// handler runs one instruction. It may set execution.next.
type handler func(*execution, *instruction) error

// The bits of P2 and P5 that matter here.
const (
	flagCountsChange, flagIsUpdate, flagSetsLastRowid, flagIsNoOp = 0x01, 0x04, 0x20, 0x40
	flagRootIsRegister                                            = 0x10
)

// instruction is a supported sqlite.Instruction.
type instruction struct {
	run        handler
	p1, p2, p3 int32
	p5         uint16
	// count is the number of a function's arguments, or P4 if that is an integer.
	count int16
	*operand
}

// operand is the rest of an instruction, which few have.
type operand struct {
	value     query.Value
	order     keyOrder
	collation sqlite.Collation
	function  sqlite.Function
	// table is set if the instruction changes a table of the database, or generates a rowid for it.
	table *table
}

var emptyOperand = &operand{collation: sqlite.FindCollation("BINARY")}

// table is what the observers of row changes need besides a record.
type table struct {
	name string
	// defaults has a value for each column, which a record that precedes the column lacks.
	defaults []query.Value
	// rowidColumn is the index of the column that is the rowid, or -1.
	rowidColumn int
}

// program is the translation of a sqlite.Program.
type program struct {
	// instructions is nil unless all of them are supported.
	instructions               []instruction
	registerCount, cursorCount int
	isReadOnly                 bool
	// isQuery says that SQLite can run the program without a transaction, if the b-trees with roots have no changes.
	isQuery bool
	roots   []uint32
	// prefersSQLite is set if a run is likely to read many rows, or has been refused.
	prefersSQLite bool
}

func translateProgram(conn *sqlite.Conn, source *sqlite.Program) *program {
	translated := &program{registerCount: source.RegisterCount, cursorCount: source.CursorCount, isReadOnly: source.IsReadOnly, isQuery: source.IsReadOnly}
	isSupported := len(source.Instructions) > 0
	for index := range source.Instructions {
		next := &source.Instructions[index]
		isSupported = isSupported && isSupportedInstruction(next)
		switch next.Opcode {
		case "OpenRead", "ReopenIdx":
			translated.roots = append(translated.roots, uint32(next.P2)-1)
		case "OpenEphemeral", "SorterOpen", "AggFinal":
			translated.prefersSQLite = true
		case "Savepoint", "AutoCommit":
			translated.isQuery = false
		case "Expire": // With P1, it only prevents a second run. Otherwise a setting has changed.
			translated.isQuery = translated.isQuery && next.P1 != 0
		}
	}
	if isSupported {
		translated.instructions = translateInstructions(conn, source.Instructions)
	}
	return translated
}

func isSupportedInstruction(source *sqlite.Instruction) bool {
	const schemaRoot = 1
	switch source.Opcode {
	case "OpenRead", "OpenWrite", "ReopenIdx":
		return source.P3 == 0 && source.P2 > schemaRoot && source.P5&flagRootIsRegister == 0
	case "Function", "PureFunc":
		return source.Function != sqlite.FunctionOther && source.Function < sqlite.FunctionAggregate
	case "AggStep", "AggStep1", "AggFinal":
		return source.Function >= sqlite.FunctionAggregate
	case "Null", "Transaction", "CollSeq": // P1 marks a NULL that equals no other, another database, or a column beside min.
		return source.P1 == 0
	case "NewRowid", "String": // P3 belongs to AUTOINCREMENT, or selects another variant.
		return source.P3 == 0
	case "Compare": // P5 selects a permutation.
		return source.P5 == 0
	case "Insert": // A table WITHOUT ROWID.
		return source.P5&flagIsNoOp == 0
	}
	return handlers[source.Opcode] != nil
}

// translateInstructions returns nil if a changed table is not supported.
func translateInstructions(conn *sqlite.Conn, sources []sqlite.Instruction) []instruction {
	instructions, tables := make([]instruction, len(sources)), map[string]*table{}
	for index, source := range sources {
		added := &instructions[index]
		*added = instruction{run: handlers[source.Opcode], p1: source.P1, p2: source.P2, p3: source.P3, p5: source.P5, count: int16(source.ArgumentCount), operand: emptyOperand}
		if source.Value.Kind() == query.KindInteger {
			added.count = int16(source.Value.Integer())
		}
		if source.Opcode == "NewRowid" {
			isInsertion := func(later sqlite.Instruction) bool { return later.Opcode == "Insert" && later.P1 == source.P1 }
			if distance := slices.IndexFunc(sources[index:], isInsertion); distance >= 0 {
				source.Name = sources[index+distance].Name
			}
		}
		if source.Value.Kind() == query.KindNull && source.Name == "" && source.Key == nil && source.Function == sqlite.FunctionOther {
			continue
		}
		added.operand = &operand{value: source.Value, function: source.Function, collation: sqlite.FindCollation(source.Name)}
		if source.Opcode == "SorterOpen" {
			source.Key = source.Key[:source.KeyFieldCount]
		}
		added.order = newKeyOrder(source.Key)
		if source.Name != "" && slices.Contains([]string{"NewRowid", "Insert", "Delete"}, source.Opcode) {
			if tables[source.Name] == nil {
				tables[source.Name] = describeTable(conn, source.Name)
			}
			if added.table = tables[source.Name]; added.table == nil {
				return nil
			}
		}
	}
	return instructions
}

// describeTable examines the program that selects all columns. It returns nil unless that only copies them from a
// table with a rowid.
func describeTable(conn *sqlite.Conn, name string) *table {
	statement, err := conn.Prepare("SELECT * FROM main." + syntax.QuoteWithBackticks(name) + " NOT INDEXED")
	if err != nil {
		return nil
	}
	defer statement.Close()
	described, source := &table{name: name, rowidColumn: -1}, statement.CopyProgram()
	if source == nil {
		return nil
	}
	for _, next := range source.Instructions {
		switch {
		case next.Opcode == "Rowid":
			described.rowidColumn, described.defaults = len(described.defaults), append(described.defaults, query.Value{})
		case next.Opcode == "Column" && int(next.P2) == len(described.defaults):
			described.defaults = append(described.defaults, next.Value)
		case next.Key != nil || !slices.Contains([]string{"Init", "OpenRead", "Rewind", "ResultRow", "Next", "Halt", "Transaction", "Goto"}, next.Opcode):
			return nil
		}
	}
	return described
}
