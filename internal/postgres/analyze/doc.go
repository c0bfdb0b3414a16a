// Package analyze turns PostgreSQL's parse tree of a query or a write into the typed IR of package ir. It resolves
// names against a catalog, chooses overloads, inserts coercions, infers the types of parameters, and expands views and
// defaults. A statement gets PostgreSQL's meaning, PostgreSQL's error, or SQLSTATE 0A000.
//
// A scope is one level of a query, and the functions of this package take it as their first argument. They report an
// error by panicking with a failure, which every exported function recovers, as go/parser does.
//
// No field of the parse tree may be ignored. TestAnalyzerReadsEveryField checks that for the node types that the
// package accepts, and every switch over node types refuses the others.
package analyze
