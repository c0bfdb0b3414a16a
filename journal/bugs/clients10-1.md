# clients10-1: GORM's AutoMigrate lost the first column of a table with a typing marker

Status: closed

- **Finder:** a model tester (clients). Release 0.4.0 has the bug.
- **Symptom:** after a migration that rebuilt the table, the invoices 1001, 1002 and 1005 had the keys 1, 2 and 3.
- **Cause:** the marker is a comment before the first column. GORM splits `sqlite_master.sql` at commas, and copies only the elements that start with a name.
- **Fix:** the queries with which GORM and Knex read a definition (`ormSchemaQueries`) return the marker comments as one constraint. `CREATE TABLE` converts that constraint back. The engine does both, so the fix covers existing tables, libSQL and HTTP, and no stored format changes.
- **Rejected designs:**
  - A comment after the first column's type: GORM removes it when it alters that column, Knex still fails, and existing tables keep the old position.
  - Storing the constraint, or returning it to every query: drizzle-kit reads named checks, and would rebuild the table to drop it.
- **Other tools:** drizzle-kit and Kysely take columns from `pragma_table_info`, and goose and Prisma Client parse no definition. Kysely's introspection also splits the text, only to find `AUTOINCREMENT`, which is [rebuild-2](rebuild-2.md).
- **Tests:** `TestORMsRebuildATableWithoutReadingItsMarkerComments`, `TestGORMRebuildsATableWithATypingMarker` in `test/orms`.
- **Cost:** the queries are recognized by their text. A release of GORM that changes them has the bug again, which the second test would show.
