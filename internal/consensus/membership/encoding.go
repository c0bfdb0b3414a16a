package membership

import (
	"fmt"
	"time"

	"quorate/internal/platform/codec"
)

// viewFormatVersion is the first varint of an encoded view. The rows of version 1 have no zone.
// Version 3 adds View.InitialClusterVersion, and version 4 View.ReplacedIDs and View.Timelines. A view has the lowest
// version that holds its fields, so that earlier releases read it.
const viewFormatVersion, release050ViewFormatVersion, release040ViewFormatVersion = 4, 3, 2

// release060ClusterVersion is the first cluster version whose members read viewFormatVersion.
const release060ClusterVersion = 6

// NeedsRelease060 reports whether v shows that no member can run an earlier release.
func (v *View) NeedsRelease060() bool {
	return v.InitialClusterVersion >= release060ClusterVersion || v.selectFormatVersion() == viewFormatVersion
}

func (v *View) selectFormatVersion() uint64 {
	switch {
	case len(v.ReplacedIDs) > 0 || len(v.Timelines) > 0:
		return viewFormatVersion
	case v.InitialClusterVersion > 0:
		return release050ViewFormatVersion
	}
	return release040ViewFormatVersion
}

// ReadIdentifier reads the 16 bytes of a ClusterID or an Incarnation.
func ReadIdentifier(reader *codec.Reader) (identifier [16]byte) {
	copy(identifier[:], reader.ReadFixed(len(identifier)))
	return identifier
}

// AppendProcess appends the encoding of process.
func AppendProcess(buffer []byte, process *Process) []byte {
	buffer = codec.AppendString(buffer, string(process.NodeID))
	buffer = codec.AppendUint(buffer, uint64(len(process.Lineage)))
	for _, incarnation := range process.Lineage {
		buffer = append(buffer, incarnation[:]...)
	}
	return appendAddresses(buffer, process.Addresses)
}

// ReadProcess reads what AppendProcess wrote. An empty node ID or incarnation fails reader.
func ReadProcess(reader *codec.Reader) *Process {
	process := &Process{NodeID: NodeID(reader.ReadString())}
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		process.Lineage = append(process.Lineage, ReadIdentifier(reader))
	}
	process.Addresses = readAddresses(reader, viewFormatVersion)
	if process.NodeID == "" || len(process.Lineage) == 0 || process.Incarnation() == (Incarnation{}) {
		reader.Fail("process %q has no node ID or no incarnation", process.NodeID)
	}
	return process
}

// EncodeView returns the encoding of view, as stored in a log entry.
func EncodeView(view *View) []byte {
	version := view.selectFormatVersion()
	buffer := codec.AppendUint(make([]byte, 0, 512), version)
	if version > release040ViewFormatVersion {
		buffer = codec.AppendUint(buffer, view.InitialClusterVersion)
	}
	buffer = append(buffer, view.ClusterID[:]...)
	buffer = codec.AppendUint(buffer, view.Index)
	buffer = appendMembers(buffer, view.Members)
	buffer = appendMembers(buffer, view.OldMembers)
	buffer = codec.AppendUint(buffer, uint64(view.TargetVoterCount))
	buffer = codec.AppendInt(buffer, view.ChangedAt.UnixMilli())
	buffer = codec.AppendString(buffer, view.Reason)
	buffer = codec.AppendUint(buffer, uint64(len(view.Removed)))
	for _, nodeID := range view.Removed {
		buffer = codec.AppendString(buffer, string(nodeID))
	}
	if version > release050ViewFormatVersion {
		buffer = codec.AppendUint(buffer, uint64(len(view.ReplacedIDs)))
		for _, clusterID := range view.ReplacedIDs {
			buffer = append(buffer, clusterID[:]...)
		}
		buffer = codec.AppendUint(buffer, uint64(len(view.Timelines)))
		for _, timeline := range view.Timelines {
			buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, timeline.ID), timeline.StartIndex), timeline.ForkIndex)
		}
	}
	return buffer
}

// DecodeView decodes and validates the result of EncodeView.
func DecodeView(data []byte) (*View, error) {
	reader := codec.NewReader(data)
	version := reader.ReadUint()
	if version < 1 || version > viewFormatVersion {
		reader.Fail("view format version is %d, expected 1 to %d", version, viewFormatVersion)
	}
	var initialClusterVersion uint64
	if version > release040ViewFormatVersion {
		initialClusterVersion = reader.ReadUint()
	}
	view := &View{
		InitialClusterVersion: initialClusterVersion,

		ClusterID:        ReadIdentifier(&reader),
		Index:            reader.ReadUint(),
		Members:          readMembers(&reader, version),
		OldMembers:       readMembers(&reader, version),
		TargetVoterCount: int(reader.ReadUint()),
		ChangedAt:        time.UnixMilli(reader.ReadInt()).UTC(),
		Reason:           reader.ReadString(),
	}
	for range reader.ReadCount() {
		view.Removed = append(view.Removed, NodeID(reader.ReadString()))
	}
	if version > release050ViewFormatVersion {
		for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
			view.ReplacedIDs = append(view.ReplacedIDs, ReadIdentifier(&reader))
		}
		for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
			view.Timelines = append(view.Timelines, Timeline{ID: reader.ReadUint(), StartIndex: reader.ReadUint(), ForkIndex: reader.ReadUint()})
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode view: %w", err)
	}
	if err := view.Validate(); err != nil {
		return nil, err
	}
	return view, nil
}

func appendMembers(buffer []byte, members Members) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(members)))
	for _, member := range members {
		buffer = codec.AppendString(buffer, string(member.NodeID))
		buffer = append(buffer, member.Incarnation[:]...)
		buffer = appendAddresses(buffer, member.Addresses)
		buffer = codec.AppendUint(buffer, uint64(member.Role))
		buffer = codec.AppendBool(buffer, member.HasSlot)
	}
	return buffer
}

func readMembers(reader *codec.Reader, version uint64) Members {
	rowCount := reader.ReadCount()
	if rowCount > MaxMemberCount {
		reader.Fail("row count %d exceeds %d", rowCount, MaxMemberCount)
	}
	if rowCount == 0 || reader.Err() != nil {
		return nil
	}
	members := make(Members, rowCount)
	for index := range members {
		members[index] = Member{
			NodeID:      NodeID(reader.ReadString()),
			Incarnation: ReadIdentifier(reader),
			Addresses:   readAddresses(reader, version),
			Role:        Role(reader.ReadUint()),
			HasSlot:     reader.ReadBool(),
		}
	}
	return members
}

func appendAddresses(buffer []byte, addresses Addresses) []byte {
	buffer = codec.AppendString(buffer, addresses.Peer)
	buffer = codec.AppendString(buffer, addresses.HTTP)
	buffer = codec.AppendString(buffer, addresses.Postgres)
	return codec.AppendString(buffer, addresses.Zone)
}

func readAddresses(reader *codec.Reader, version uint64) Addresses {
	addresses := Addresses{Peer: reader.ReadString(), HTTP: reader.ReadString(), Postgres: reader.ReadString()}
	if version > 1 {
		addresses.Zone = reader.ReadString()
	}
	return addresses
}
