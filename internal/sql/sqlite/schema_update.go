package sqlite

import (
	"strconv"
	"strings"
)

// SetSchemaCookie makes SQLite take its loaded schema for that of a file with cookie.
func (c *Conn) SetSchemaCookie(cookie uint32) {
	c.memory.writeInt32(c.getSchemaAddress(), int32(cookie)) // Schema.schema_cookie.
}

// UpdateSchema changes the loaded schema, and not the file. It removes tables, which may be absent, with their indexes, and
// then parses the given rows of sqlite_schema. A transaction must be open, and must commit next. No prepared statement
// may use those tables.
func (c *Conn) UpdateSchema(tables []string, rowids []int64, loadsStatistics bool) (err error) {
	err = c.loadInstructionClasses()
	for index := 0; index < len(tables) && err == nil; index++ {
		err = c.runInstruction("DropTable", tables[index])
	}
	if err == nil && len(rowids) > 0 {
		list := make([]string, len(rowids))
		for index, rowid := range rowids {
			list[index] = strconv.FormatInt(rowid, 10)
		}
		err = c.runInstruction("ParseSchema", "rowid IN ("+strings.Join(list, ",")+")")
	}
	if err == nil && loadsStatistics {
		err = c.runInstruction("LoadAnalysis", "")
	}
	return err
}

// runInstruction runs an opcode that no SQL compiles to alone. It has the main database as P1, and text as P4.
func (c *Conn) runInstruction(opcodeName, text string) error {
	statement, err := c.Prepare("SELECT 1")
	if err != nil {
		return err
	}
	defer statement.Close()
	operand := c.module.Xsqlite3_malloc64(int64(len(text) + 1))
	if operand == 0 {
		const codeNoMemory = 7
		return c.checkCode(codeNoMemory)
	}
	copy(c.memory.slice(operand, int32(len(text)+1)), text+"\x00")
	program, _ := c.getProgram(statement.handle)
	address := program + instructionBytes // It loads the constant.
	clear(c.memory.slice(address, instructionBytes))
	c.memory.bytes[address], c.memory.bytes[address+p4TypeOffset] = (*opcodesByName.Load())[opcodeName], operandDynamic
	c.memory.writeInt32(address+p4Offset, operand)
	return statement.Execute()
}
