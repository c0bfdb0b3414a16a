# Privileges in PostgreSQL databases

Status: current

The cluster's roles existed first, and applications rely on `dml` reaching every table. A `REVOKE` that has no effect is a silent hole, and a `GRANT` that
removes somebody else's access is an outage.

| Option | Result |
|---|---|
| `read` and `dml` always hold `pg_read_all_data` | Rejected: `REVOKE` succeeds and changes nothing |
| An object is open until it has an ACL | Rejected: one `GRANT` locks out every other user |
| Lists of denials | Rejected: `pg_dump` cannot express them |
| A user has PostgreSQL's privileges once a statement names it | Chosen. `DROP ROLE` widens its access again, so it sends a notice |

The package `privilege` checks the typed tree at compilation, and a plan's key includes `Actor.Key`, so an execution checks nothing. Roles are catalog objects,
so a change of them outdates the plans on every node like any schema change. Unknown roles are created on demand, because a dump of one database names
roles without creating them.

`test/differential/testdata/roles/privileges.sql` compares the behavior with PostgreSQL. Policies of row-level security are open: they would be filters and
checks on a source, as those of a view are.
