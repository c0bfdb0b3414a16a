# postgres-3: the catalog describes Quorate's storage, not PostgreSQL's

Status: open

- **Finder:** [PostgreSQL's regression files](../decisions/postgres-regression.md), in 20 statements.
- **Symptom:** no table has a TOAST table, `relfilenode` changes at other statements, and a sequence's `log_cnt` is 0 and its `last_value` ignores `CACHE`. The array type of `t` is named `_t` even beside a table `_t`.
- **Cause:** those structures do not exist. The columns cannot be refused, because psql's `\d` and `pg_dump` read `reltoastrelid`, and tools select `*` from these tables.
- **Test:** the statements marked `differs` in test/differential/testdata/query_known_difference.sql are expected failures.
