package pagestore

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"

	"quorate/internal/platform/codec"
)

const (
	manifestName = "manifest"
	// Every format version starts with manifestMagic and its number and ends with the checksum, so
	// that a newer format can be told from damage.
	manifestMagic = "QRTPAGES"
	formatVersion = 2
	// oldestFormatVersion has the same layout, but no delta records.
	oldestFormatVersion = 1
)

// manifest is the content of the file that names the last checkpoint.
type manifest struct {
	description Description
	root        entry
	sweepCursor pageKey
	segments    []manifestSegment
}

type manifestSegment struct {
	id              segmentID
	size, liveBytes int64
}

func makeManifest(source checkpoint, sweepCursor pageKey) manifest {
	result := manifest{description: source.description, root: source.table.root, sweepCursor: sweepCursor}
	for _, id := range slices.Sorted(maps.Keys(source.table.usage)) {
		usage := source.table.usage[id]
		result.segments = append(result.segments, manifestSegment{id, usage.segment.size, usage.liveBytes})
	}
	return result
}

// AppendDescription appends the encoding of description.
func AppendDescription(buffer []byte, description Description) []byte {
	buffer = codec.AppendUint(buffer, description.Index)
	buffer = codec.AppendBytes(buffer, description.Metadata)
	for _, pageCount := range description.PageCounts {
		buffer = codec.AppendUint(buffer, uint64(pageCount))
	}
	return buffer
}

// ReadDescription reads what AppendDescription wrote. The result does not alias the input.
func ReadDescription(reader *codec.Reader) Description {
	description := Description{Index: reader.ReadUint()}
	metadataLength := readBoundedUint(reader, "metadata length", MaxMetadataBytes)
	description.Metadata = append([]byte(nil), reader.ReadFixed(int(metadataLength))...)
	for space := range description.PageCounts {
		description.PageCounts[space] = uint32(readBoundedUint(reader, "page count", math.MaxUint32))
	}
	return description
}

func readBoundedUint(reader *codec.Reader, name string, limit uint64) uint64 {
	value := reader.ReadUint()
	if value > limit {
		reader.Fail("%s %d exceeds %d", name, value, limit)
		return 0
	}
	return value
}

func encodeManifest(source manifest) []byte {
	buffer := codec.AppendUint([]byte(manifestMagic), formatVersion)
	buffer = AppendDescription(buffer, source.description)
	buffer = codec.AppendUint(buffer, uint64(source.root.hash))
	buffer = codec.AppendUint(buffer, source.root.location)
	buffer = codec.AppendUint(buffer, uint64(source.sweepCursor))
	buffer = codec.AppendUint(buffer, uint64(len(source.segments)))
	for _, listed := range source.segments {
		buffer = codec.AppendUint(buffer, uint64(listed.id))
		buffer = codec.AppendUint(buffer, uint64(listed.size))
		buffer = codec.AppendUint(buffer, uint64(listed.liveBytes))
	}
	return codec.AppendChecksum(buffer)
}

func decodeManifest(content []byte) (manifest, error) {
	checked, isValid := codec.CutChecksum(content)
	body, hasMagic := bytes.CutPrefix(checked, []byte(manifestMagic))
	if !isValid || !hasMagic {
		return manifest{}, fmt.Errorf("%w: manifest of %d bytes has a wrong magic or checksum", ErrCorrupt, len(content))
	}
	reader := codec.NewReader(body)
	if version := reader.ReadUint(); version < oldestFormatVersion || version > formatVersion {
		return manifest{}, fmt.Errorf("%w: found %d, this binary supports %d to %d",
			ErrUnknownFormat, version, oldestFormatVersion, formatVersion)
	}
	result := manifest{
		description: ReadDescription(&reader),
		root:        entry{Hash(reader.ReadUint()), reader.ReadUint()},
		sweepCursor: pageKey(readBoundedUint(&reader, "sweep cursor", uint64(endPageKey))),
	}
	for range reader.ReadCount() {
		result.segments = append(result.segments, manifestSegment{
			id:        segmentID(readBoundedUint(&reader, "segment ID", maxSegmentID)),
			size:      int64(readBoundedUint(&reader, "segment size", maxSegmentBytes)),
			liveBytes: int64(readBoundedUint(&reader, "live byte count", maxSegmentBytes)),
		})
	}
	if err := reader.Finish(); err != nil {
		return manifest{}, fmt.Errorf("%w: manifest: %w", ErrCorrupt, err)
	}
	return result, nil
}
