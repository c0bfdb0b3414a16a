// Package ir is the typed intermediate representation of PostgreSQL's queries and writes.
//
// Package analyze builds it from the parse tree. Every name in it is resolved, every overload is chosen and every
// coercion is a node, so a consumer needs neither the search path nor PostgreSQL's typing rules. It says nothing about
// SQLite: package lower, a report executor and the functions that print definitions all read the same tree.
//
// A column is identified by the pointer to its Source and an index. A subquery is therefore correlated exactly if it
// references a Source that it does not contain. Expressions form a tree, and only package optimize changes them after the analysis.
package ir
