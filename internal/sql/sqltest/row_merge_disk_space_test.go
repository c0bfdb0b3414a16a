package sqltest

import (
	"testing"

	"quorate/api"
	"quorate/internal/storage/diskspace"
)

const testReserveBytes = 64 << 20

func newNodeWithBudget(t *testing.T, setup ...string) (*jobNode, *diskspace.GrowthBudget) {
	node, budget := newUnopenedJobNode(), new(diskspace.GrowthBudget)
	options := node.getOptions()
	options.Writer.GrowthBudget = budget
	node.testNode = openTestNodeWithCache(t, 16<<20, options)
	node.mustExecute(setup...)
	node.waitForCleanup()
	clear(node.phaseCounts)
	return node, budget
}

func TestLongDeleteThatCannotCopyItsPagesRunsOnTheWriter(t *testing.T) {
	const deleteSQL = "DELETE FROM event WHERE id % 2 = 0"
	node, budget := newNodeWithBudget(t, mergeSchema)
	node.Jobs.MaxDirectPageCount = 1
	_, finish := node.pauseAtPhase("executing", newRequest(true, deleteSQL))
	node.mustExecute(newEventSQL)
	node.runAtPhase("catching up", func(api.Job) { budget.Reset("n1", 0, testReserveBytes, 0) })
	serial := newSerialNode(t, mergeSchema, newEventSQL)
	requireEqual(t, finish(), serial.executeAtomic(deleteSQL))
	requireEqual(t, node.countPhase("executing on the writer"), 1)
	node.requireIntegrity()
	requireSameContent(t, node.testNode, serial)
}

func TestRowsExpireOnAFullDisk(t *testing.T) {
	base, budget := newNodeWithBudget(t, expiringSchema)
	node := startExpiry(base, -1)
	node.mustExecute(expiredViewSQL)
	budget.Reset("n1", 0, testReserveBytes, 0)
	requireContains(t, node.executeAtomic("INSERT INTO event SELECT NULL, zeroblob(90000)"), "disk")
	node.offset.Store(0)
	node.waitForResult(countEventsSQL, "100")
	node.requireIntegrity()
}
