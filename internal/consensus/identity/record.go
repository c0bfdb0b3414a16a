package identity

import (
	"errors"
	"fmt"
	"path/filepath"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raftlog"
	"quorate/internal/platform/codec"
	"quorate/internal/storage/filesystem"
)

// These constants are persisted and cannot change.
const (
	lockName      = "lock"
	recordName    = "identity"
	logName       = "log"
	recordMagic   = "QRTIDN\r\n"
	formatVersion = 1
)

var errInvalidChecksum = errors.New("invalid checksum")

// record is the content of the identity file.
type record struct {
	nodeID       membership.NodeID
	clusterName  string
	isStandalone bool
	// lineage is empty from an erasure until the log has been verified and repaired.
	lineage       membership.Lineage
	erasureReason string
	// The log had logSequence groups when the current incarnation started.
	logID       raftlog.ID
	logSequence uint64
}

// openEnvelope checks the magic, version and trailing checksum of data and returns a reader of the rest.
func openEnvelope(data []byte, magic string) (codec.Reader, error) {
	content, isValid := codec.CutChecksum(data)
	if !isValid || len(content) <= len(magic) || string(content[:len(magic)]) != magic {
		return codec.Reader{}, errInvalidChecksum
	}
	if version := content[len(magic)]; version != formatVersion {
		return codec.Reader{}, fmt.Errorf("%w: file has version %d, this build reads version %d",
			raftlog.ErrUnsupportedVersion, version, formatVersion)
	}
	return codec.NewReader(content[len(magic)+1:]), nil
}

func (r record) encode() []byte {
	buffer := append([]byte(recordMagic), formatVersion)
	buffer = codec.AppendString(buffer, string(r.nodeID))
	buffer = codec.AppendString(buffer, r.clusterName)
	buffer = codec.AppendBool(buffer, r.isStandalone)
	buffer = codec.AppendString(buffer, r.erasureReason)
	buffer = codec.AppendUint(buffer, uint64(r.logID))
	buffer = codec.AppendUint(buffer, r.logSequence)
	return codec.AppendChecksum(appendLineage(buffer, r.lineage))
}

func decodeRecord(data []byte) (record, error) {
	reader, err := openEnvelope(data, recordMagic)
	if err != nil {
		return record{}, err
	}
	decoded := record{
		nodeID:        membership.NodeID(reader.ReadString()),
		clusterName:   reader.ReadString(),
		isStandalone:  reader.ReadBool(),
		erasureReason: reader.ReadString(),
		logID:         raftlog.ID(reader.ReadUint()),
		logSequence:   reader.ReadUint(),
		lineage:       readLineage(&reader),
	}
	return decoded, reader.Finish()
}

func appendLineage(buffer []byte, lineage membership.Lineage) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(lineage)))
	for _, incarnation := range lineage {
		buffer = append(buffer, incarnation[:]...)
	}
	return buffer
}

func readLineage(reader *codec.Reader) (lineage membership.Lineage) {
	for range reader.ReadCount() {
		lineage = append(lineage, membership.ReadIdentifier(reader))
	}
	return lineage
}

// writeRecord fills in the configured names and replaces the identity file.
func (s *Store) writeRecord(updated record) error {
	updated.nodeID, updated.clusterName, updated.isStandalone = s.config.NodeID, s.config.ClusterName, s.config.IsStandalone
	return filesystem.ReplaceFile(s.config.Disk, filepath.Join(s.config.DataDirectory, recordName), updated.encode())
}

// verifyOwner returns ErrWrongDisk unless r was written with the same names as config has.
func (r record) verifyOwner(config Config) error {
	var problem string
	switch {
	case config.IsStandalone && !r.isStandalone:
		problem = fmt.Sprintf("belongs to member %q of cluster %q and cannot run standalone; pass --cluster-name, --node-id and --join",
			r.nodeID, r.clusterName)
	case !config.IsStandalone && r.isStandalone:
		problem = "holds a standalone database, which cannot join a cluster; move its data with quorate backup and quorate restore"
	case config.ClusterName != r.clusterName:
		problem = fmt.Sprintf("belongs to cluster %q, but --cluster-name is %q", r.clusterName, config.ClusterName)
	case config.NodeID != r.nodeID:
		problem = fmt.Sprintf("belongs to node %q, but --node-id is %q", r.nodeID, config.NodeID)
	default:
		return nil
	}
	return fmt.Errorf("%w: %s %s", ErrWrongDisk, config.DataDirectory, problem)
}
