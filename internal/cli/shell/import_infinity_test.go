package shell

import "testing"

func TestImportAcceptsInfinityAsTheShellPrintsIt(t *testing.T) {
	const content = "r\n9e999\n-9e999\n"
	database := newMemoryDatabase(t, "CREATE TABLE t (r REAL)")
	database.expectOutput(t, buildImport(t, content, "t")+"\nSELECT r FROM t", content)
	database.expectError(t, buildImport(t, "r\n1e400\n", "t"), "is not a number")
}
