package sqlite

import (
	"fmt"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

// formatOperand returns the P4 of instruction as EXPLAIN shows it, without the parts that Instruction omits.
func formatOperand(instruction Instruction) string {
	switch value := instruction.Value; {
	case instruction.Key != nil:
		return fmt.Sprint(instruction.Key)
	case instruction.Function != FunctionOther:
		return fmt.Sprintf("function %d with %d arguments", instruction.Function, instruction.ArgumentCount)
	case value.Kind() == query.KindInteger:
		return fmt.Sprint(value.Integer())
	case value.Kind() == query.KindReal:
		return fmt.Sprint(value.Real())
	}
	return instruction.Name + string(instruction.Value.Bytes())
}

func TestInstructionsMatchExplain(t *testing.T) {
	conn, _ := openTestConn(t)
	require.NoError(t, conn.loadInstructionClasses())
	require.NoError(t, conn.Execute(`CREATE TABLE item (id INTEGER PRIMARY KEY, name TEXT, note TEXT COLLATE RTRIM);
		ALTER TABLE item ADD COLUMN state DEFAULT 'new'; CREATE INDEX by_name ON item (name COLLATE NOCASE DESC, note)`))
	const sql = "UPDATE item SET name = pg_call(1, 2.5, -5000000000, x'4142', 'text', state) WHERE id = ? AND note > 'a'"
	statement, err := conn.Prepare(sql)
	require.NoError(t, err)
	defer statement.Close()
	program, operands, index := statement.CopyProgram(), map[string]bool{}, 0
	require.NoError(t, conn.ForEachRow("EXPLAIN "+sql, func(row []query.Value) error {
		actual := program.Instructions[index]
		index++
		expected := fmt.Sprint(string(row[1].Bytes()), row[2].Integer(), row[3].Integer(), row[4].Integer(), row[6].Integer())
		if fmt.Sprint(actual.Opcode, actual.P1, actual.P2, actual.P3, actual.P5) != expected {
			t.Errorf("instruction %d = %+v, expected %s", index-1, actual, expected)
		}
		operands[actual.Opcode+" "+formatOperand(actual)] = true
		return nil
	}))
	for expected := range strings.SplitSeq("OpenWrite 4;OpenWrite [{NOCASE true false} {RTRIM false false} { false false}];Column new;Le RTRIM;Real 2.5;"+
		"Int64 -5000000000;Blob AB;String8 text;Function function 1 with 6 arguments;Insert item;Delete item", ";") {
		if !operands[expected] {
			t.Errorf("the program lacks %q among %v", expected, operands)
		}
	}
	if program.IsReadOnly || program.CursorCount < 2 || program.CursorCount > 4 || program.RegisterCount < 16 || program.RegisterCount > 32 {
		t.Errorf("program = %+v, expected a write with 2 to 4 cursors and 16 to 32 registers", program)
	}
}

func TestCopyProgramOmitsExplainedAndExpiredPrograms(t *testing.T) {
	conn, _ := openTestConn(t)
	require.NoError(t, conn.loadInstructionClasses())
	for _, prefix := range []string{"EXPLAIN", "EXPLAIN QUERY PLAN"} {
		statement, err := conn.Prepare(prefix + " SELECT 1")
		require.NoError(t, err)
		if program := statement.CopyProgram(); program == nil || program.Instructions != nil {
			t.Errorf("program of %s = %+v, expected one without instructions", prefix, program)
		}
		statement.Close()
	}
	statement, err := conn.Prepare("SELECT 1")
	require.NoError(t, err)
	defer statement.Close()
	if conn.Configure(SettingForeignKeys, false); statement.CopyProgram() != nil {
		t.Error("CopyProgram returned a program after a change of the settings")
	}
}
