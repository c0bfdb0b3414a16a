# translate-1: a schema could cache the columns of a later version

Status: closed

- **Finder:** a model-written review. It was shown only with a fake database.
- **Symptom:** none seen. A transaction on the earlier version could have used wrong columns for a virtual table that was replaced meanwhile.
- **Cause:** `Schema.loadRelation` reads definitions under its version, but described a relation without a parsed definition under none. Tables and views have one.
- **Fix:** if the description has another version, it checks its own again.
- **Test:** `TestSchemaCachesNoColumnsOfALaterVersion`.
- **Cost:** one query in that case.
