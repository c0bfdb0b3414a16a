# archive11-1: `restore --previous-archive-url` uses the outdated archive

Status: closed

- **Finder:** a model tester (archive).
- **Symptom:** a restore had 1 of 101 rows if the former leader was 30 s ahead, or if a node with the former URL led again.
- **Cause:** no check compared the histories of the two archives.
- **Fix:** a restore is refused if its target includes a further entry of the same cluster in the other archive.
- **Test:** `TestRestoreRefusesAnOutdatedHistory`.
- **Cost:** a restore by time also lists the later log of the other archive.
- **Limit:** histories with different cluster IDs are not compared across archives.
