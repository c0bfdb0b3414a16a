// Package archiver copies the committed log and periodic checkpoints of the leader to an archive. It only reads what the node
// has already stored, so no write ever waits for the archive.
//
// Each term runs sessions, one after another. A session opens a history and extends it until a request fails:
//
//	the archive has                                            the session
//	a history whose cursor has this timeline, and the log      continues it
//	  holds its end and the next entry
//	such a history, and only the cursor proves its end         begins the next generation, which continues it
//	such a history, and its end is not in this log             begins a branch without a predecessor
//	only histories of other timelines                          begins a branch that continues the newest one that is a prefix
//
// An upload claims a segment, commits a cursor, and stores the segment, the periods if one has begun, and the head, in that order.
package archiver
