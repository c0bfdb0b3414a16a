# shadow-foreign-key: dropping a virtual table ran `ON DELETE` actions

Status: closed

- **Finder:** a lead of a model tester, reproduced by a model developer.
- **Symptom:** With a foreign key to `docs_content` that has `ON DELETE CASCADE`, `DROP TABLE docs` was not refused, although child rows existed.
- **Cause:** Foreign keys were suspended only for the drop of an ordinary table. A module drops its shadow tables itself, with the implicit `DELETE`.
- **Fix:** A virtual table counts as referenced if one of its shadow tables is.
- **Test:** `TestDropOfAVirtualTableRunsNoActionOfAForeignKeyToItsShadowTable` (internal/sql/sqltest).
- **Cost:** None.
