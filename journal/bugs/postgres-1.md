# postgres-1: a sort key that only equals an indexed column sorts the whole join

Status: open

- **Finder:** the [timing of ORM queries](../decisions/postgres-join-plans.md).
- **Symptom:** `invoices JOIN lines ON lines.invoice_id = invoices.id WHERE lines.kind = 1 ORDER BY invoices.id LIMIT 25` reads many more rows than it returns, although `lines` has an index on `(kind, invoice_id)`. One such query took 140 to 260 times PostgreSQL's time. Its result is right.
- **Cause:** a candidate plan counts as ordered only if the sort keys are columns of its first table. It does not follow equalities.
- **Workaround:** sort by the indexed column.
- **Test:** `TestKnownBugSortingByAJoinedColumnSortsTheWholeJoin` (internal/postgres/lower) is an expected failure.
