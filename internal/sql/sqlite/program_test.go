package sqlite

import (
	"fmt"
	"testing"

	"quorate/internal/harness/require"
)

func TestProgramAnalysisFindsTheShapeAndTheColumns(t *testing.T) {
	conn, _ := openTestConn(t)
	require.NoError(t, conn.loadInstructionClasses())
	require.NoError(t, conn.Execute(`CREATE TABLE parent (id INTEGER PRIMARY KEY, code TEXT UNIQUE, total INTEGER NOT NULL, stock CHECK (stock >= 0));
		CREATE TABLE child (a, b, parent REFERENCES parent, code TEXT REFERENCES parent (code), amount, PRIMARY KEY (a, b));
		CREATE TABLE logged (a); CREATE TRIGGER log AFTER INSERT ON logged BEGIN SELECT 1; END; CREATE VIRTUAL TABLE words USING fts5(word)`))
	const target, others, loop, condition = ShapeDependsOnTarget, ShapeReadsOtherRows, ShapeHasLoop, ShapeHasCondition
	for sql, expected := range map[string]Shape{
		"INSERT INTO parent VALUES (1, 'a', 0, NULL)":                                     condition,
		"INSERT INTO child VALUES (1, 2, 3, 'a', 0), (2, 2, 3, 'a', 0)":                   loop | condition,
		"INSERT OR IGNORE INTO child (a, b) VALUES (1, 2)":                                target,
		"INSERT INTO parent (id, total) VALUES (1, 0) ON CONFLICT DO NOTHING":             target | condition,
		"INSERT INTO child (a) SELECT 1 WHERE 'a' IN (SELECT code FROM parent)":           others | loop | condition,
		"INSERT INTO logged VALUES (1)":                                                   others,
		"UPDATE parent SET total = total + ? WHERE id = ?":                                target | ShapeAdds,
		"UPDATE child SET amount = amount - 1 WHERE a = ? AND b = ?":                      target | ShapeAdds,
		"UPDATE child SET amount = amount - 1 WHERE a = ?":                                target | loop | ShapeAdds,
		"UPDATE parent SET total = total + 1 WHERE id = ? AND total = ?":                  target | condition | ShapeAdds,
		"UPDATE parent SET total = total + 1 WHERE id = ? AND stock IS NOT NULL":          target | condition | ShapeAdds,
		"UPDATE parent SET total = total + 1 WHERE id = ? AND stock IN (1, 2, 3)":         target | condition | ShapeAdds,
		"UPDATE parent SET stock = stock - 1 WHERE id = ?":                                target | condition | ShapeAdds,
		"UPDATE parent SET total = (SELECT amount FROM child WHERE rowid = 1) WHERE id=1": target | others | condition,
		"SELECT word FROM words":                                                          ShapeHasHiddenInput | others | loop,
		"SELECT value FROM json_each('[]')":                                               loop,
	} {
		statement, err := conn.Prepare(sql)
		require.NoError(t, err)
		if actual := conn.analyzeProgram(statement.handle).shape; actual != expected {
			t.Errorf("%s has shape %06b, expected %06b", sql, actual, expected)
		}
	}
	statement, err := conn.Prepare("SELECT amount FROM parent NOT INDEXED CROSS JOIN child NOT INDEXED USING (code) WHERE total > 0")
	require.NoError(t, err)
	root, err := conn.QueryInteger("SELECT rootpage - 1 FROM sqlite_schema WHERE name = 'parent'")
	require.NoError(t, err)
	expected := []TableRead{{uint32(root), 0b110}, {uint32(root + 2), 0b11000}}
	if actual := conn.analyzeProgram(statement.handle).tables; fmt.Sprint(actual) != fmt.Sprint(expected) {
		t.Errorf("the join reads %v, expected %v", actual, expected)
	}
}
