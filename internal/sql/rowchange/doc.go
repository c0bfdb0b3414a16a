// Package rowchange interprets the row changes of one SQLite connection, once for all their consumers.
//
// A Recorder is the connection's only row hook. It passes each Change to its consumers before SQLite makes it,
// including the changes of triggers, foreign key actions and REPLACE. A consumer reads only the values that it
// needs, so an unused column costs nothing.
//
// A consumer that accumulates the changes of a transaction implements Undoable. The Recorder follows the
// transaction's savepoints, and removes from such a consumer what a rollback has undone:
//
//	Begin          Reset: all changes and savepoints are discarded
//	SAVEPOINT      SetSavepoint: the length of each Undoable is saved
//	ROLLBACK TO    RollBackTo: each is truncated to that length
//	RELEASE        ReleaseSavepoint
//
// The consumers in this package are Moves, for the keys that have changed; Capture, for the rows that an index
// build must read again; and Log, from which another connection can repeat the changes. A Layout gives the keys of the
// locks that a change needs: those of its row, of its unique values and of its parents.
package rowchange
