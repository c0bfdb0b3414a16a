# upgrade10-1: keyed retries ran twice during a rolling upgrade from 046bd49

Status: closed

- **Finder:** a model tester (upgrades).
- **Symptom:** an upgraded node led, and then a node of 046bd49. Of 60 retries of acknowledged keyed writes, over 50 ran again. A wiped node of 046bd49 could not install a snapshot, and a leader of 046bd49 stored `query.UnknownCounter` as a number.
- **Cause:** the published commit 046bd49 reports cluster version 4, and later formats were gated on version 4 too.
- **Fix:** this release has cluster version 5 (`changeset.Format050`, `Node.UsesRelease050`). What 046bd49 introduced stays enabled at version 4: the login check, restore tickets and marked commits. The changes since that commit:

  | Change | Treatment |
  |---|---|
  | Key records with a changeset number; metadata format 3; `query.UnknownCounter` | From version 5 on |
  | A leader's report without `UsedArchiveRoot` | Is expected from a leader below version 5, not only below 4 |
  | The property `representation` in an inferred dependency comment | 046bd49 read it as a column count, and refused the view or trigger. Its new name has an underscore, so 046bd49 ignores the comment. A gate would have lost the dependencies of a schema change during the upgrade |
  | `ViewDigest`; `MemberStatusDiverged` | No gate: the first uses a field that 046bd49 ignores, and only its sender gets the second |
  | The job records `moves/` and `lock-origins-v1`; the archive objects `sweep-cursor` and `replaced-clusters` | No gate: 046bd49 has none of them, and ignores them as 0.4.0 does |
  | The method `relock-rows-v1` | No gate: the caller ignores a failure |
  | Compatible definition versions; generations in cluster IDs; new comments in translated SQL | No gate: they are valid values of the earlier formats |

- **Tests:** `TestChangesetNumbersNeedClusterVersion5`, `TestClusterVersion4IgnoresAnInferredComment`.
- **Cost:** there is no return to 046bd49 at version 5. Until then, an upgraded node gives 0 for an unknown `last_insert_rowid()` that only the engine can detect, as during an upgrade from 0.4.0.
