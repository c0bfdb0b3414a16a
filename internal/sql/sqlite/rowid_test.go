package sqlite

import (
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

func TestProgramLayoutMatchesExplain(t *testing.T) {
	conn, _ := openTestConn(t)
	require.NoError(t, conn.Execute("CREATE TABLE item (id INTEGER PRIMARY KEY, content UNIQUE)"))
	statement, err := conn.Prepare("EXPLAIN INSERT INTO item VALUES (?, randomblob('1'))")
	require.NoError(t, err)
	// The values are the opcode and the type of P4.
	unseen := map[string][2]byte{
		"Init": {opcodeInit}, "Goto": {opcodeGoto}, "NotExists": {opcodeNotExists}, "NewRowid": {opcodeNewRowid}, "NoConflict": {opcodeNoConflict, 0xfd},
		"Function": {opcodeFunction, operandContext}, "Insert": {opcodeInsert, operandTable}, "String8": {118, operandDynamic},
	}
	m := &conn.memory
	for address, end := conn.getProgram(statement.handle); address < end; address += instructionBytes {
		row, err := statement.Step()
		require.NoError(t, err)
		name := string(row[1].Bytes())
		if expected, found := unseen[name]; found && [2]byte(m.bytes[address:]) != expected {
			t.Errorf("%s has opcode and P4 type %v, expected %v", name, m.slice(address, 2), expected)
		}
		delete(unseen, name)
		actual := [...]int64{int64(m.readInt32(address + p1Offset)), int64(m.readInt32(address + p2Offset)), int64(m.bytes[address+p5Offset])}
		if expected := [...]int64{row[2].Integer(), row[3].Integer(), row[6].Integer()}; actual != expected {
			t.Errorf("%s has P1, P2 and P5 %v, expected %v", name, actual, expected)
		}
		if name == "Insert" && (row[6].Integer()&flagUseSeekResult == 0 || m.aliasString(m.readInt32(m.readInt32(address+p4Offset))) != "item") {
			t.Errorf("Insert lacks OPFLAG_USESEEKRESULT or the name of its table")
		}
	}
	if len(unseen) > 0 {
		t.Errorf("the program lacks the instructions %v", unseen)
	}
}

func TestStatementStartsAfterItsSchemaWasFreed(t *testing.T) {
	conn, _ := openTestConn(t)
	conn.config.ChooseRowid = func(table string, candidate int64) int64 { return candidate + int64(len(table)) }
	require.NoError(t, conn.interceptRowids())
	require.NoError(t, conn.Execute("CREATE TABLE item (id INTEGER PRIMARY KEY); INSERT INTO item VALUES (1); BEGIN"))
	statement, err := conn.Prepare("INSERT INTO item VALUES (NULL)")
	require.NoError(t, err)
	if conn.Execute("ALTER TABLE item ADD COLUMN added CHECK (id < 0)") == nil {
		t.Fatal("ALTER TABLE succeeded, expected a failure that resets the schema")
	}
	for sizeBytes := 1000; sizeBytes > 0; sizeBytes-- { // This overwrites the freed blocks.
		for range 10 {
			conn.copyString(strings.Repeat("\x7f", sizeBytes))
		}
	}
	require.NoError(t, statement.Execute())
	if actual, err := conn.QueryInteger("SELECT max(id) FROM item"); actual != 6 {
		t.Errorf("rowid = %d with error %v, expected 6", actual, err)
	}
}
