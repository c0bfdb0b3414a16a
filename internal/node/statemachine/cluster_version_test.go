package statemachine

import (
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/storage/changeset"
)

func TestChangesetNumbersNeedClusterVersion5(t *testing.T) {
	for clusterVersion, expectedMetadataFormat := range map[uint64]byte{3: 2, 4: 2, 5: 3} {
		log := newLog(t, newView(1, "a"), 2, "value")
		header, body, err := changeset.SplitEntry(log[1].Data)
		require.NoError(t, err)
		header.Format = clusterVersion
		log[1].Data = append(changeset.AppendHeader(nil, header), body...)
		m := openMachine(t, newOptions(t), log)
		if actual := m.local.position.appendMetadata(nil)[0]; actual != expectedMetadataFormat {
			t.Errorf("metadata format at cluster version %d = %d, expected %d", clusterVersion, actual, expectedMetadataFormat)
		}
		if actual := m.local.IsEnabled(); actual != (clusterVersion == 5) {
			t.Errorf("numbering of key records at cluster version %d = %t", clusterVersion, actual)
		}
	}
}
