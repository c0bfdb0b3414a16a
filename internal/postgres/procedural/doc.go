// Package procedural runs the functions that users define, DO blocks and triggers.
//
// It interprets PL/pgSQL, and treats a function in SQL as a list of such statements. Every expression and query in a
// body is compiled by packages analyze and lower like any other statement, with the variables as its parameters.
//
// A body runs in one of two ways. As an action of a plan, it runs between two statements of SQLite and can do
// anything: that is the case for triggers, DO, and a volatile function that a query calls exactly once. As a function
// that SQLite calls for a row, it runs inside that statement, and a change of a table fails with SQLSTATE 0A000.
//
// A write that fires triggers first computes its rows, and then changes one at a time, after the BEFORE triggers of
// that row. The AFTER triggers fire when the whole statement is done.
package procedural
