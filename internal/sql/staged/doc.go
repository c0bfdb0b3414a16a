// Package staged defines the hidden tables in which index builds and bulk loads keep their progress.
//
// They are rows of sqlite_schema, so they are replicated, VACUUM moves their pages, and an integrity check accounts for
// them. A job fills them through package btree. The result takes effect when a client's statement exchanges the root
// pages of hidden and real objects, which is an ordinary transactional change of sqlite_schema.
//
// # A load
//
// The node that receives the rows sends these statements. Only the last is part of the client's transaction.
//
//	query.LoadDescribe  returns a plan, which includes the Target
//	query.LoadBegin     creates the hidden tables of the Target in its payload
//	query.LoadAppend    adds a Block
//	query.LoadFinish    builds the indexes, checks the constraints and returns a Manifest
//	query.LoadInsert    attaches or inserts the rows of the Manifest in its payload
//
// query.LoadRenew keeps the hidden tables from expiring, and query.LoadDiscard removes them.
//
// The first rows of the input become records of the table RoleRows, for as long as their rowids ascend and they need
// nothing from SQLite. The rest is kept as it arrived, in RoleChunks, and the last statement inserts it through SQLite.
package staged
