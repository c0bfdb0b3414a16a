package node

import (
	"testing"
	"time"

	"quorate/internal/consensus/raft"
	"quorate/internal/harness/require"
	"quorate/internal/storage/changeset"
)

func TestLeaderWithAWrongClockStampsTheTimeOfTheOtherVoters(t *testing.T) {
	const clockError = 30 * time.Hour
	cluster := startCluster(t)
	_, followers := cluster.waitUntilReady()
	wrong := followers[0]
	for _, offset := range []time.Duration{clockError, -clockError} {
		wrong.machine.GetClock().SetHostOffset(offset)
		require.WaitUntil(t, testTimeout, "the node knows its error", func() bool { return (wrong.updateClock() - offset).Abs() < time.Minute })
		wrong.takeLeadership()
		index := raft.Index(wrong.executeSQL("INSERT INTO items DEFAULT VALUES"))
		require.WaitUntil(t, testTimeout, "the entry is durable", func() bool { return wrong.replicator.GetLogState().DurableIndex >= index })
		entries, err := wrong.identity.ReadEntries(index, index, 0)
		require.NoError(t, err)
		header, _, err := changeset.SplitEntry(entries[0].Data)
		if age := time.Since(time.UnixMilli(header.UnixMilliseconds)); err != nil || age.Abs() > time.Hour {
			t.Errorf("offset %v: the commit is %v old with error %v, expected the present time", offset, age, err)
		}
	}
}
