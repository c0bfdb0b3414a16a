# The caches of a session

Status: current

Three bugs came from a cache that outlived its input: [transactions-15](../bugs/transactions-15.md), [transactions-22](../bugs/transactions-22.md) and [reads-1](../bugs/reads-1.md). Add a new cache to `Session.forgetSchema`.

| Cache | Depends on | Cleared by |
|---|---|---|
| Compiled statements, with their findings, columns, key use, range types, translations and key queries | Schema, statistics, `foreign_keys`, `defer_foreign_keys`, `legacy_alter_table` | `forgetSchema` |
| `typed.Catalog`, the key columns of `WITHOUT ROWID` tables, the names of shadow tables, the queries of retired keys | Schema | `forgetSchema` |
| Retired keys | Rows of `sqlite_sequence` | `Begin`, `ROLLBACK TO`, a retirement, a write to that table, `forgetSchema` |
| SQLite's parsed schema and statistics | `sqlite_schema`, `sqlite_stat1` | A reload, or closing the session |
| Settings of a virtual table | Its shadow tables | A reload, or closing the session |

| Event | Action |
|---|---|
| A schema change or a PRAGMA that changes a setting, also a failed one | `forgetSchema` |
| A savepoint command, or `Begin`, after such a statement | `forgetSchema` |
| `ROLLBACK TO` or an undone statement, after a change of the schema or of a virtual table's settings | A reload (`discardUndoneState`) |
| The rollback of a transaction with any of these | The session is closed |
| A commit that changes statistics or a virtual table's settings; the merge of a long write | The writer's session is closed |
| A reader or transaction attaches a version with another schema version | A reload (`ReloadSchema`) |
