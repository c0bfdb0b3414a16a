// Package catalog holds the definitions of PostgreSQL databases: schemas, relations, constraints and types.
//
// A Catalog and everything that it references is immutable, and safe for concurrent use. An Editor derives the
// next Catalog and lists the changed rows of TableName, an ordinary SQLite table that is written in the transaction
// of the DDL statement. Replication, backups and restores therefore need no knowledge of this package.
//
// SQLite knows a relation only by its storage OID and a column only by its number, so schemas, databases and
// renames exist only here. The objects of pg_catalog and information_schema are part of the program.
package catalog
