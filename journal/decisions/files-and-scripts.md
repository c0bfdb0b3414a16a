# Files and scripts from other tools

Status: current

## Problem

A model-written test of release 0.2.0 with public databases and generated migrations found inputs that lost rows,
were half applied, or could be restored but then not migrated, dumped or dropped. Each fix has a test that failed
before it. Only the chosen options were built.

| Input | Rejected option | Choice |
|---|---|---|
| A double-quoted string in a restored `CHECK` makes every `ALTER TABLE` fail | Rewriting the schema at restore misses databases that are already restored, and `ADD COLUMN` can create such a schema too | SQLite's lenient setting is always on. A new table or index is also compiled as a copy with backticks in the name positions |
| A virtual table without its module cannot be dropped | Refusing the restore rejects a valid file. A stub module needs a struct of callbacks in SQLite's memory | The schema row becomes a view, and `DROP VIEW` does the bookkeeping |
| A dump refuses virtual tables | `CREATE VIRTUAL TABLE` with inserts cannot copy a contentless index, and needs the module | Shadow tables and a schema row, like sqlite3. Rowids are kept then, because an external-content index would otherwise point to other rows |
| A generated table rebuild without `BEGIN` | A better error message still leaves the new table behind | The shell sends one transaction while foreign keys are off, and for the four statements of a rebuild |
| 32,767 numbered parameters take 5.4 s to be refused | Counting only distinct names leaves SQLite's cost of placeholders times names | From 256 distinct names, every occurrence counts, and plain `?` no longer disables the fast path. The test fell from 37 s to under 5 s of wall time |
| An expression index from another SQLite version fails the integrity check | Always rebuilding is slow, and rebuilding every index would hide real damage | After a failure, only indexes on expressions, partial indexes and those on virtual columns are rebuilt, with a warning |
| A changed byte in a backup | A checksum file beside it gets lost and does not pass through a pipe. The header is sent before the sum is known | One page after the database |
| White space in a secret file | Trimming every file changes a random binary secret that starts or ends with such a byte | Only valid text is trimmed |

Looking for the whole kind found more: a foreign key to a key that is not unique blocked every rebuild, an unclosed
`/*` hid the rest of a script, a dump lost `user_version`, and the dump of a row that violates a `CHECK` could not
be restored.

One wrong guess: checking the comments of each statement was not enough. With CR line ends, the first statement ran
before the comment after it was seen. The shell now checks everything that it has read before it runs any of it.

## Variants

Generated variants of one sample for each format, after the fixes. None was misread.

| Format | Same result | Rejected with a message | Changed on purpose |
|---|---|---|---|
| CSV for `.import` | 40 of 73 | 24, such as `08/01/2027`, `1,234.5` and an unknown column; one was an unquoted path in our own command | 9 |
| Script, for `quorate sql` and for `quorate restore` | 11 of 23 each | 12 each, which are not SQL, are empty or have CR line ends. An empty script runs nothing in the shell | |
| Secret file | 9 of 10 | The empty file | |
| CA file | 9 of 11 | The empty file and CR line ends | |

Repeated for 0.4.0 with new samples, again without a misread: 39 of 72 CSV files gave the same result, 24 were rejected
and 9 differ on purpose. Scripts and the secret file gave the figures above. Of 22 password files, 12 gave the same result;
the others hold another password, NUL or nothing. A CSV file with an extra column now loads with `--skip`, and the shell
has `.read`. A restore still refuses `.read`, because the script runs on the server and must not open its files.
