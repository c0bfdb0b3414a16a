package statemachine

import (
	"errors"
	"fmt"
	"slices"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/platform/codec"
	"quorate/internal/sql/database"
	"quorate/internal/storage/archive"
	"quorate/internal/storage/changeset"
	"quorate/internal/storage/pagestore"
)

// The metadata of a database version is this number, the term of the last applied entry, the view in
// effect there, which carries the cluster ID, the number of changesets, the cluster version and the
// recent history. Format 1 ends after the view. Format 3 has the indexRuns before the history, and is
// written only if there are any, because release 0.4.0 cannot read it. Format 4 has the archive's cursors
// after the indexRuns, and is written only if there are any, which needs cluster version 6.
const metadataFormatWithoutRuns, metadataFormatWithoutCursors, metadataFormatVersion = 2, 3, 4

// position is the state of the log at which a version of the database is current.
type position struct {
	raft.Base
	view           *membership.View // The decoded Base.View.
	version        uint64           // The number of changesets that have taken effect.
	clusterVersion uint64           // The newest format of those changesets.
	history        database.Records // The membership changes that the records may lack.
	indexRuns      indexRuns
	archiveCursors archive.Cursors
}

func (p *position) appendMetadata(buffer []byte) []byte {
	format := uint64(metadataFormatVersion)
	if len(p.archiveCursors) == 0 && len(p.indexRuns.encoded) == 0 {
		format = metadataFormatWithoutRuns
	} else if len(p.archiveCursors) == 0 {
		format = metadataFormatWithoutCursors
	}
	buffer = codec.AppendUint(buffer, format)
	buffer = codec.AppendUint(buffer, uint64(p.Term))
	buffer = codec.AppendBytes(buffer, p.View)
	buffer = codec.AppendUint(codec.AppendUint(buffer, p.version), p.clusterVersion)
	if format > metadataFormatWithoutRuns {
		buffer = codec.AppendBytes(buffer, p.indexRuns.encoded)
	}
	if format > metadataFormatWithoutCursors {
		buffer = p.archiveCursors.AppendTo(buffer)
	}
	return p.history.AppendTo(buffer)
}

func decodePosition(description pagestore.Description) (decoded position, err error) {
	if description.Index == 0 {
		return position{view: &membership.View{}}, nil
	}
	reader := codec.NewReader(description.Metadata)
	format := reader.ReadUint()
	if format == 0 || format > metadataFormatVersion {
		return decoded, fmt.Errorf("checkpoint metadata has format version %d; this release reads versions 1 to %d", format, metadataFormatVersion)
	}
	decoded.Base = raft.Base{Index: raft.Index(description.Index), Term: raft.Term(reader.ReadUint()), View: reader.ReadBytes()}
	if format > 1 {
		decoded.version, decoded.clusterVersion = reader.ReadUint(), reader.ReadUint()
	}
	if format > metadataFormatWithoutRuns {
		decoded.indexRuns.encoded = slices.Clip(reader.ReadBytes())
	}
	if format > metadataFormatWithoutCursors {
		decoded.archiveCursors = archive.ReadCursors(&reader)
	}
	if err := errors.Join(reader.Err(), changeset.CheckFormat(max(decoded.clusterVersion, changeset.FirstFormat))); err != nil {
		return decoded, err
	}
	if decoded.history, err = database.DecodeRecords(reader.ReadFixed(reader.Len())); err != nil {
		return decoded, err
	}
	decoded.view, err = membership.DecodeView(decoded.View)
	return decoded, err
}
