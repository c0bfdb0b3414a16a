# cascade-of-equal-keys: ON UPDATE CASCADE skips a key that changes to an equal value

Status: open

- **Finder:** a model, with generated schema changes.
- **Symptom:** In a PostgreSQL database, the children keep `1.0` after their parent's key changes to `1.00`. The same holds for `-0`, and for the case of a `citext`.
- **Cause:** SQLite runs the action only if the old and the new key differ under the column's collation. PostgreSQL compares their bytes.
- **Workaround:** Declare the scale of a `numeric` key, or update the children too.
- **Test:** `TestCascadeCopiesAChangeOfScale`, an expected failure.
