package sqlite

import (
	"fmt"
	"strings"
)

// These belong to patchedLibraryVersion.
const opcodeParseSchema, opcodeLoadAnalysis, opcodeDropTable, opcodeNoop = 150, 151, 152, 188

// GetLoadedCookie returns the schema cookie that the loaded schema belongs to. found is false if none is loaded.
func (c *Conn) GetLoadedCookie() (cookie int32, found bool) {
	if c.CountTables() == 0 {
		return 0, false
	}
	return c.memory.readInt32(c.getSchemaAddress()), true // Schema.schema_cookie.
}

// ReloadTables parses the definitions of the named tables and their indexes again, and declares the loaded schema current
// for cookie. The schema must be loaded, and the tables must be ordinary ones without triggers. After an error the Conn
// must be closed.
func (c *Conn) ReloadTables(names []string, cookie int32) error {
	c.memory.writeInt32(c.getSchemaAddress(), cookie)
	return c.editLoadedTables(names, [...]byte{opcodeDropTable, opcodeParseSchema, opcodeLoadAnalysis})
}

// UnloadTables removes the named tables and their indexes from the loaded schema, under the conditions of ReloadTables.
func (c *Conn) UnloadTables(names []string) error {
	return c.editLoadedTables(names, [...]byte{opcodeDropTable, opcodeNoop, opcodeNoop})
}

// editLoadedTables runs opcodes with which DROP TABLE and CREATE TABLE edit the loaded schema. SQLite has no statement for
// them alone, so they replace String8, String8 and ResultRow in a query for their operands.
func (c *Conn) editLoadedTables(names []string, opcodes [3]byte) error {
	for _, name := range names {
		literal := "'" + strings.ReplaceAll(name, "'", "''") + "'"
		statement, err := c.Prepare(fmt.Sprintf("SELECT %s, 'tbl_name = %s'", literal, strings.ReplaceAll(literal, "'", "''")))
		if err != nil {
			return err
		}
		address, _ := c.getProgram(statement.handle)
		for _, opcode := range opcodes {
			address += instructionBytes
			c.memory.bytes[address] = opcode
			c.memory.writeInt32(address+p1Offset, 0) // The main database.
		}
		err = statement.Execute()
		if statement.Close(); err != nil {
			return err
		}
	}
	return nil
}
