# query-33

Status: closed

- Finder: a model-written review of the known defects.
- Symptom: The differential test of libSQL and HTTP missed the wrong answers of 0.4.0.
- Cause: Its reference was Quorate's own translator, and all its tables had markers.
- Fix: Three tests have independent references: PostgreSQL for typed tables, and plain SQLite through another binding for untyped and unmarked ones. They cover numeric arguments, foreign key writes, views and triggers across schema changes, and reused, declared and described parameters. On 8d44a47 they fail for the type of a reused parameter, a timestamp that loses its time of day, `SELECT *` over `USING`, and `ORDER BY` beside a cast.
- Test: `TestOtherProtocolsMatchPostgreSQL`, `TestMigrationsMatchPostgreSQL`, `TestOtherProtocolsMatchSQLite`.
- Costs and limits: They open no interactive libSQL transaction. The first generator for SQLite divided by any number, and so showed the documented exact arithmetic in the last digit; it now divides by powers of two.
