# jobs-10: backups held the text of rows that a long write had deleted

Status: closed

- **Finder:** a model tester (jobs).
- **Symptom:** About 14,000 deleted values were in a backup, also after `VACUUM`.
- **Cause:** A job ran with `secure_delete=FAST`. A freed page that the same write reused as the end of an overflow chain kept its former content after the payload.
- **Fix:** Jobs use `secure_delete=ON`. A page of zeros takes no space in their temporary file.
- **Test:** `TestLongWriteErasesThePagesThatItReuses` (internal/sql/sqltest).
- **Cost:** A long write reads the last overflow page of each row that it deletes, and keeps a map entry for each page that it frees.
