// Package clientsession holds the state that a client's connection keeps between statements, once for every
// protocol: its transaction, savepoints, settings, counters, idempotency key, advisory locks and cursors. It
// reads and writes no socket. An adapter decodes a message, calls a Session and encodes the result, and a Policy selects among the rules
// in which PostgreSQL and SQLite differ.
//
// # States
//
//	StatusIdle    --BeginBlock-->  StatusInBlock  --End-->  StatusIdle
//	StatusInBlock --Fail, Abort->  StatusFailed   --End-->  StatusIdle
//	StatusFailed  --RollBackTo-->  StatusInBlock
//
// The status is what the client sees. Independently of it, a Session is open while it has a service.Transaction.
// It opens as late as it can, because a transaction occupies the leader:
//
//   - An adapter that has all statements of a transaction sends them as one query.Request, which cannot conflict.
//     StartRequest, AddToRequest and RecordOutcome keep the session's state for such a request.
//   - At read committed, Run sends the reads before the first write or lock as separate queries, which the client's
//     own node answers.
//   - Otherwise the adapter calls Open, and Run uses the transaction.
package clientsession
