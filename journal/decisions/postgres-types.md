# PostgreSQL protocol: types for an untyped database

Status: current

This is the design of releases 0.1.0 and 0.2.0. [typed-sql.md](typed-sql.md) says why it was replaced.

## Problem

pgx and lib/pq ask for parameter and result types before a statement runs. SQLite reports only the declared type of a plain column. It has none for `count(*)` or `$1`.

## Options

The first three were rejected by counterexample, without being built.

| Option | Result |
|---|---|
| Everything is text | A `bytea` parameter is stored as the text `\x00ff`, a boolean as `t` |
| Guess from the parameter's text | The postal code `007` becomes 7 |
| Take result types from the rows | Describe has no rows, and `max(created_at)` looks like text |
| Parse the statement and propagate column types | Chosen |

The parser skips what it does not know, so it cannot refuse SQL because of a gap in its grammar. Parameters are union-find variables, which makes `$1 IS NULL OR created_at > $1` work in one pass. Rows are the fallback: while the RowDescription is still in the output buffer, a value can correct the type of a column that no table declares.

Text as the default for a parameter was a wrong guess in one place. SQLite applies no affinity in `details ->> 'weight' = $1`, so the text `5` matches no JSON number and the query silently returns nothing. Refusing every such parameter would break the common comparison with a name. Only values that are also JSON numbers or booleans are refused.

## Avoiding Describe

Inference needs table definitions, and each Describe costs a quorum round. Plans are shared by all connections, keyed by text and schema version, so a named statement costs one Describe for each connection. Unnamed statements (node-postgres, psycopg, pgbench in extended mode) would pay it on every request.

A cache with a timeout, or one that follows the local replica, is wrong for a moment after a migration: a column that changed from `INTEGER` to `TEXT` would still turn `007` into 7. Instead a read carries its own check. The request starts with `SELECT * FROM t LIMIT 0` for each table that the inference used. All statements of a request see one version, so equal columns prove the plan. If they differ, nothing has been sent yet and the request is planned again. Parameters stay undecoded until then, which is why an invalid value is reported at Execute.

Calls to the node, as `internal/protocol/pgwire/testdata` asserts them. The gain in time was not measured separately.

| Request | Calls |
|---|---|
| Prepared statement, or plain columns without inferred parameters | 1 |
| Unnamed read or simple query on known tables, even with new text | 1, instead of 2 |
| The first read of a table | 3 |
| The first read after its table changed | 4 |
| Unnamed writes with inferred parameters | 2 for the whole pipeline |

A write cannot use the check, because it has committed when the answer arrives. A schema version in the request, compared at apply, would remove that Describe. Reads of views with expression columns also keep it, because equal columns do not prove an equal definition.
