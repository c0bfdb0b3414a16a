# bulk-7: a long write waited for transactions on unrelated tables

Status: closed

- **Finder:** a model's test of long writes and loads beside open transactions.
- **Symptom:** while a transaction with 150,000 inserted rows was open, a `DELETE` of 30,000 rows from another table waited for it, in 3 of 22 cases.
- **Cause:** a long write lists its keys in a Bloom filter. Ten bits of a key identify its table, which keeps other tables from matching, but the keys of unique values lacked them.
  The more rows a write has, the fewer locks suffice: by the filter's size, a hundred for 5 million rows.
- **Fix:** the key of a unique value has such bits too. False matches remain within one table, and in one of 1,024 pairs of tables.
- **Test:** `TestLongWriteIsAdmittedBesideTheUniqueValuesOfAnotherTable` (internal/sql/rowchange).
