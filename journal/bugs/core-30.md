# core-30: the fault harness omitted the production configuration

Status: closed

- **Finder:** a model-written review.
- **Symptom:** No fault run had TLS, users, an archive or a memory limit.
- **Cause:** The proxies identify a dialer by its peer handshake, which TLS hides, and the clients had no credentials.
- **Fix:** `quorate-faults --production`. The proxies terminate TLS, the workloads run as a `dml` user, each round checks peak memory, and the run ends with a verification and a restore of the archive.
- **Test:** `TestFaultsInTheProductionConfigurationBreakNoPromise` (test/cluster).
- **Cost:** None in the product.
- **Not covered:** `quorate init`, S3, upgrades, data larger than memory, and the loss of unsynced writes.
