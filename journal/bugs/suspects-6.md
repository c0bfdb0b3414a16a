# suspects-6: a recovered cluster does not mention a newer history

Status: closed

- **Finder:** a model tester (suspects).
- **Symptom:** after `recover` from a lagging survivor, the archive's status is healthy, although the former history holds writes that the cluster lacks.
- **Cause:** the inspection reported a stopped history only if it had the same cluster ID, which `recover` changes.
- **Fix:** the membership event of the recovery has the former ID, the survivor's last index and now its term. The leader reports a history of that ID with a higher index or term. The command's message names the archive.
- **Test:** `TestRecoveredClusterReportsANewerHistory`, with a lagging and with a current survivor.
- **Cost:** none. A leader elected after 2,000 further membership changes no longer has the event, and reports nothing.
