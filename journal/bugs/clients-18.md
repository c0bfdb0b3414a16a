# clients-18

Status: closed

- Finder: a model tester (clients).
- Symptom: Knex hung on a result of 5,000 rows.
- Cause: `@libsql/isomorphic-fetch` 0.1.12 wraps the body in a stream that nobody reads. The server cannot avoid that.
- Fix: the documented and tested setup overrides that package with 0.2.5.
- Test: `TestFiveNodeCluster/knex` reads 5,000 rows. The reproducer installs the driver without the override, so it still hangs.
- Cost: none.
