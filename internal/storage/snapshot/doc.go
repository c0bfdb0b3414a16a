// Package snapshot copies the latest version of a page store from several sources that keep changing.
// docs/internals/storage-format.md describes the messages.
//
// The unit of work is a group of pages. The receiver sends the hashes of its intact copies, and a source
// answers with the pages that differ. That one exchange serves an empty, an outdated and a corrupt store,
// and resumes a transfer from any source.
//
// A transfer consists of passes over all groups:
//
//   - In a preliminary pass, all sources take groups from one queue, and each answers from its latest version. An
//     overdue group is requested again elsewhere. The result is a mixture of versions, which is never published.
//   - Each further pass moves only the pages that have changed since the previous one, so the passes get shorter.
//   - In the final pass, one source answers for every group from one pinned version. The result equals that
//     version, whatever the earlier passes stored, and is installed. The log must supply only what was committed
//     since this pass began.
//
// Release 0.5.0 copies a checkpoint instead, in one ordered pass. The files *_checkpoint.go speak that protocol.
package snapshot
