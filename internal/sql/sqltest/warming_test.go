package sqltest

import "testing"

func TestWarmSessionsServeLaterVersions(t *testing.T) {
	node := newTestNode(t, accountSchema)
	node.DisableKeepers()
	coldBytes := node.Database.SessionMemory.UsedBytes()
	node.WarmReaders(t.Context(), 2)
	warmBytes := node.Database.SessionMemory.UsedBytes()
	node.WarmReaders(t.Context(), 2)
	if actual := node.Database.SessionMemory.UsedBytes(); warmBytes-coldBytes < 8<<20 || actual != warmBytes {
		t.Errorf("the sessions use %d, %d and %d bytes, expected one increase by at least 8 MiB", coldBytes, warmBytes, actual)
	}
	node.Writer.PrepareMemory()
	node.restartWriter()
	node.mustExecute("ALTER TABLE account ADD note", "UPDATE account SET note = hex(zeroblob(3000000))")
	requireEqual(t, node.querySQL("SELECT sum(length(note)) FROM account"), "12000000")
}
