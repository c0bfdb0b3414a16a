package statemachine

import (
	"quorate/internal/platform/codec"
	"quorate/internal/storage/changeset"
)

const (
	// indexRunsClusterVersion is the first cluster version whose members read indexRuns, and keys with a changeset number.
	indexRunsClusterVersion = changeset.Format050
	// maxIndexRunBytes holds at least 400 runs. Each publication copies them.
	maxIndexRunBytes = 4 << 10
)

// indexRuns maps the number of a changeset, which is position.version after it, to the log index of its final entry.
// A run is a series of changesets in consecutive entries, so only an election, a view or a changeset of several
// entries starts one.
type indexRuns struct {
	// encoded holds the first number and the first log index of each of the latest runs, as varints.
	encoded []byte
	// lastOffset is the log index minus the number in the last run, or 0 before the first recordChangeset.
	lastOffset uint64
}

func (r *indexRuns) recordChangeset(number, logIndex uint64) {
	if logIndex-number == r.lastOffset && len(r.encoded) > 0 {
		return
	}
	r.encoded, r.lastOffset = codec.AppendUint(codec.AppendUint(r.encoded, number), logIndex), logIndex-number
	reader := codec.NewReader(r.encoded)
	for reader.Len() > maxIndexRunBytes {
		_, _ = reader.ReadUint(), reader.ReadUint()
	}
	r.encoded = r.encoded[len(r.encoded)-reader.Len():]
}

// findLogIndex returns 0 if number precedes the oldest run.
func (r *indexRuns) findLogIndex(number uint64) (logIndex uint64) {
	for reader := codec.NewReader(r.encoded); reader.Len() > 0 && reader.Err() == nil; {
		if firstNumber, firstIndex := reader.ReadUint(), reader.ReadUint(); firstNumber <= number {
			logIndex = firstIndex + number - firstNumber
		}
	}
	return logIndex
}

// GetChangesetCount implements writer.ChangesetIndex.
func (d *localDatabase) GetChangesetCount() uint64 { return d.position.version }

// IsEnabled implements writer.ChangesetIndex.
func (d *localDatabase) IsEnabled() bool {
	return d.machine.GetClusterVersion() >= indexRunsClusterVersion
}

// FindLogIndex implements writer.ChangesetIndex.
func (d *localDatabase) FindLogIndex(number uint64) uint64 {
	version := d.machine.Store.Acquire()
	defer version.Release()
	published, _ := decodePosition(version.Description()) // This process has encoded or already decoded it.
	return published.indexRuns.findLogIndex(number)
}
