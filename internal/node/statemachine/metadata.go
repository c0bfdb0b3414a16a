package statemachine

import (
	"fmt"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/platform/codec"
	"quorate/internal/storage/pagestore"
)

// The metadata of a database version is this number, the term of the last applied entry, and the
// view in effect there, which carries the cluster ID.
const metadataFormatVersion = 1

func appendMetadata(buffer []byte, base raft.Base) []byte {
	buffer = codec.AppendUint(buffer, metadataFormatVersion)
	buffer = codec.AppendUint(buffer, uint64(base.Term))
	return codec.AppendBytes(buffer, base.View)
}

func decodePosition(description pagestore.Description) (raft.Base, error) {
	reader := codec.NewReader(description.Metadata)
	if version := reader.ReadUint(); version != metadataFormatVersion {
		return raft.Base{}, fmt.Errorf("checkpoint metadata has format version %d; this release reads version %d",
			version, metadataFormatVersion)
	}
	base := raft.Base{Index: raft.Index(description.Index), Term: raft.Term(reader.ReadUint()), View: reader.ReadBytes()}
	return base, reader.Finish()
}

// loadCheckpointPosition makes the last checkpoint the applied position.
func (m *Machine) loadCheckpointPosition() (err error) {
	checkpoint := m.Store.LastCheckpoint()
	if checkpoint.Index == 0 {
		m.applied, m.view = raft.Base{}, &membership.View{}
		return nil
	}
	if m.applied, err = decodePosition(checkpoint); err != nil {
		return err
	}
	m.view, err = membership.DecodeView(m.applied.View)
	return err
}
