// Package textsearch implements PostgreSQL's full-text search: the types tsvector and tsquery, its default parser, the
// configurations "simple" and "english", matching and ranking.
//
// As under the locale C, every character outside ASCII is a letter without case. Generated columns and indexes store the
// results, so neither the tokens nor the stems can change.
package textsearch
