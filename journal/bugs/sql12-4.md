# sql12-4: a rebuilt typed table refused every insert

Status: closed

- **Finder:** a model tester (SQL).
- **Symptom:** After `drizzle-kit push` had added `CHECK (vat = round(net * 0.19, 2))`, each insert failed through every protocol.
- **Cause:** A regression of the fix for leads10-4. The check was stored without translation, and the table inherited the marker afterwards.
- **Fix:** That fix was undone.
- **Test:** `TestRebuiltTableAcceptsWrites`.
- **Cost:** Such a rebuild is now refused ([leads10-4](leads10-4.md)).
