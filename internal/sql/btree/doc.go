// Package btree reads, builds and edits b-trees in SQLite's documented file format, without SQLite.
//
// Every operation leaves a tree that passes PRAGMA integrity_check, and keeps its root at the same page. It holds no
// page between calls, so a job can build a tree in many steps while other writes allocate, free and move pages.
// Page numbers are zero-based, as in package fileformat.
package btree
