package simulator

import (
	"slices"

	"quorate/internal/consensus/raft"
	"quorate/internal/storage/changeset"
)

// versionHistory is the ground truth about what clients may see. It follows the committed log with its
// own code, not the pipeline's.
type versionHistory struct {
	// contents[index] is the content of the database at that committed index.
	contents []uint64
	// partialContent includes the entries of an unfinished change of partialTerm.
	partialContent uint64
	partialTerm    raft.Term
	// refusedContents holds the results of the writes that were reported as not executed.
	refusedContents []uint64
	// revealedIndex is the highest index of a version that a client has read or had acknowledged.
	revealedIndex raft.Index
}

// recordCommittedContent extends the history by entry.
func (c *checker) recordCommittedContent(entry raft.Entry) {
	content := c.contents[entry.Index-1]
	if entry.Term != c.partialTerm {
		c.partialContent, c.partialTerm = content, entry.Term
	}
	if entry.Kind == raft.EntryCommand {
		header, patch, _ := changeset.SplitEntry(entry.Data) // Each pipeline reports a malformed entry.
		c.partialContent = applyPatch(c.partialContent, patch)
		if header.IsFinal {
			content = c.partialContent
		}
	}
	c.contents = append(c.contents, content)
	if slices.Contains(c.refusedContents, content) {
		c.reportViolation(ViolationWrongOutcome, "a write that was reported as not executed committed at index %d", entry.Index)
	}
}

// checkDatabase verifies the version that the reads of owner see.
func (c *checker) checkDatabase(owner *process) {
	if index := owner.database.base.Index; index > c.lastCommit() || owner.database.hash != c.hashes[index] {
		c.reportViolation(ViolationLostCommit, "the database of %s differs from the history at index %d", owner.host, index)
	} else if owner.database.content != c.contents[index] {
		c.reportViolation(ViolationDirtyRead, "%s published a version that had not committed at index %d", owner.host, index)
	}
}

func (c *checker) checkAcknowledgement(batch *sealedBatch, index raft.Index) {
	if index > c.lastCommit() || c.contents[index] != batch.content {
		c.reportViolation(ViolationWrongOutcome, "%s acknowledged a write that has not committed at index %d", batch.owner.host, index)
	}
	c.revealedIndex = max(c.revealedIndex, index)
}

func (c *checker) checkRefusal(batch *sealedBatch) {
	c.statistics.DiscardedWriteCount++
	c.refusedContents = append(c.refusedContents, batch.content)
	if index := slices.Index(c.contents, batch.content); index >= 0 {
		c.reportViolation(ViolationWrongOutcome, "%s reported the write at committed index %d as not executed", batch.owner.host, index)
	}
}

// checkReadVersion verifies the version of a read that arrived when revealedIndex was requiredIndex.
func (c *checker) checkReadVersion(reader *process, requiredIndex raft.Index) {
	index := reader.database.base.Index
	if index < requiredIndex && c.contents[index] != c.contents[requiredIndex] {
		c.reportViolation(ViolationStaleRead, "%s read the version of index %d after a client had seen index %d", reader.host, index, requiredIndex)
	}
	c.revealedIndex = max(c.revealedIndex, index)
}
