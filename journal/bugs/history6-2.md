# history6-2: after about 1,500 removals, nodes exit at every start

Status: closed

- **Finder:** a model tester (history).
- **Symptom:** in a cluster with few writes whose nodes join under new IDs and are removed, two of three nodes exited with "record at index 0 has 304886755 bytes". Writes stalled for seconds from about 1,000 removals on.
- **Cause:** each view holds every removed ID, and each segment's summary holds every uncompacted view. Compaction counted compressed bytes, and successive views compress very well. Listing a view's events also took quadratic time.
- **Fix:** compaction also bounds the uncompressed views: to 4 MiB normally, and to an eighth of `--max-log-mib`, at most 64 MiB, for a lagging member or archive. The events use a sorted list.
- **Wrong guess:** [identity-10](identity-10.md) bounded the list at the first limit that reading had found. This one is reached ten times sooner.
- **Test:** `TestCompactionBoundsViewsThatCompressWell`.
- **Cost:** with 1,500 long removed IDs, a member that misses about 160 further replacements needs a snapshot, and an archive that misses them has a gap. A node that already exits like this must be wiped, or its cluster recovered.
