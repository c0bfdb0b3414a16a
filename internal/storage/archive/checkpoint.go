package archive

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"quorate/internal/platform/codec"
	"quorate/internal/storage/pagestore"
)

// SpaceCount is the number of page spaces that a restore rebuilds. The last space of a page store is
// for data that changes fast and that no backup holds.
const SpaceCount = pagestore.SpaceCount - 1

const unfinishedCheckpointName = "unfinished-checkpoint"

// CheckpointName holds the fields of a checkpoint that are in the name of its object.
type CheckpointName struct {
	// Number counts the checkpoints of a history from 1.
	Number uint64
	// The checkpoint can restore the states from EndIndex on. That entry committed before EndTime.
	EndIndex uint64
	EndTime  time.Time
}

func (n CheckpointName) formatName() string {
	return fmt.Sprintf("%s-%d-%d", formatIndex(n.Number), n.EndIndex, n.EndTime.UnixMilli())
}

// Checkpoint is a fuzzy checkpoint: each chunk is a copy from its own log index between StartIndex and
// EndIndex, and the log makes them consistent. A new leader can therefore finish its predecessor's
// checkpoint, and no version stays pinned for long.
type Checkpoint struct {
	CheckpointName
	StartIndex uint64
	// pageCounts are those at StartIndex. They determine the ranges of the chunks.
	pageCounts pagestore.PageCounts
	// chunks holds one element for each range that has been copied, in order.
	chunks []chunk
}

// NewCheckpoint returns a checkpoint without chunks that starts at the version with description.
func NewCheckpoint(number uint64, description pagestore.Description, now time.Time) *Checkpoint {
	checkpoint := &Checkpoint{CheckpointName: CheckpointName{number, description.Index, now}, StartIndex: description.Index}
	copy(checkpoint.pageCounts[:SpaceCount], description.PageCounts[:])
	return checkpoint
}

// findRange returns the range of the chunk at position, if the finished checkpoint has one there.
func (c *Checkpoint) findRange(position int) (_ pageRange, found bool) {
	for space, pageCount := range c.pageCounts {
		if position < countChunks(pageCount) {
			return pageRange{pagestore.Space(space), uint32(position * chunkPages)}, true
		}
		position -= countChunks(pageCount)
	}
	return pageRange{}, false
}

func countChunks(pageCount uint32) int { return (int(pageCount) + chunkPages - 1) / chunkPages }

// findChunk returns the chunk whose range holds a page, or nil. The checkpoint is finished.
func (c *Checkpoint) findChunk(space pagestore.Space, number uint32) *chunk {
	position := int(number / chunkPages)
	if position >= countChunks(c.pageCounts[space]) {
		return nil
	}
	for _, pageCount := range c.pageCounts[:space] {
		position += countChunks(pageCount)
	}
	return &c.chunks[position]
}

// IsFinished reports whether every chunk has been copied.
func (c *Checkpoint) IsFinished() bool {
	_, hasNext := c.findRange(len(c.chunks))
	return !hasNext
}

// HasDeltas reports whether a base object of the checkpoint holds pages that have changed since.
func (c *Checkpoint) HasDeltas() bool {
	return slices.ContainsFunc(c.chunks, func(stored chunk) bool { return stored.deltaIndex != 0 })
}

// SizeBytes returns the size of the pages at StartIndex, before compression.
func (c *Checkpoint) SizeBytes() (sizeBytes int64) {
	for _, pageCount := range c.pageCounts {
		sizeBytes += int64(pageCount) * pagestore.PageSize
	}
	return sizeBytes
}

func (c *Checkpoint) encode() []byte {
	content := appendUints(nil, c.Number, c.EndIndex, uint64(c.EndTime.UnixMilli()), c.StartIndex)
	for _, pageCount := range c.pageCounts[:SpaceCount] {
		content = codec.AppendUint(content, uint64(pageCount))
	}
	for _, stored := range c.chunks {
		content = appendUints(content, stored.index, stored.baseIndex, stored.deltaIndex, stored.digest)
	}
	return content
}

func (c *Checkpoint) decode(reader *codec.Reader) {
	c.CheckpointName = CheckpointName{reader.ReadUint(), reader.ReadUint(), time.UnixMilli(int64(reader.ReadUint()))}
	c.StartIndex = reader.ReadUint()
	for space := range SpaceCount {
		c.pageCounts[space] = uint32(min(reader.ReadUint(), math.MaxUint32))
	}
	for reader.Len() > 0 && reader.Err() == nil && !c.IsFinished() {
		next, _ := c.findRange(len(c.chunks))
		c.chunks = append(c.chunks, chunk{
			pageRange: next, index: reader.ReadUint(), baseIndex: reader.ReadUint(), deltaIndex: reader.ReadUint(), digest: reader.ReadUint(),
		})
	}
}

// PutCheckpoint publishes a finished checkpoint. The archived log must have reached its EndIndex.
func (h *History) PutCheckpoint(ctx context.Context, checkpoint *Checkpoint) error {
	if err := h.archive.putObject(ctx, h.joinName(checkpointDirectory, checkpoint.formatName()), checkpoint.encode()); err != nil {
		return err
	}
	return h.deleteObjects(ctx, "", []string{unfinishedCheckpointName})
}

// ListCheckpoints returns the published checkpoints, oldest first.
func (h *History) ListCheckpoints(ctx context.Context) ([]CheckpointName, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	names, err := h.archive.listObjects(ctx, h.joinName(checkpointDirectory), "")
	var checkpoints []CheckpointName
	for _, name := range names {
		if fields := parseNumbers(name, 3); fields != nil {
			checkpoints = append(checkpoints, CheckpointName{fields[0], fields[1], time.UnixMilli(int64(fields[2]))})
		}
	}
	return checkpoints, err
}

// ReadCheckpoint returns a published checkpoint.
func (h *History) ReadCheckpoint(ctx context.Context, name CheckpointName) (*Checkpoint, error) {
	checkpoint := &Checkpoint{}
	err := h.archive.readObject(ctx, h.joinName(checkpointDirectory, name.formatName()), func(reader *codec.Reader) {
		checkpoint.decode(reader)
		if !checkpoint.IsFinished() {
			reader.Fail("the checkpoint ends after %d chunks", len(checkpoint.chunks))
		}
	})
	if err != nil {
		return nil, err
	}
	return checkpoint, nil
}

// PutUnfinishedCheckpoint saves the progress of checkpoint.
func (h *History) PutUnfinishedCheckpoint(ctx context.Context, checkpoint *Checkpoint) error {
	return h.archive.putObject(ctx, h.joinName(unfinishedCheckpointName), checkpoint.encode())
}

// ReadUnfinishedCheckpoint returns the saved progress. The error wraps ErrDamaged if there is none.
func (h *History) ReadUnfinishedCheckpoint(ctx context.Context) (*Checkpoint, error) {
	checkpoint := &Checkpoint{}
	return checkpoint, h.archive.readObject(ctx, h.joinName(unfinishedCheckpointName), checkpoint.decode)
}
