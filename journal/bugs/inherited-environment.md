# inherited-environment: local clusters wrote into another cluster's archive

Status: closed

- **Finder:** a model-written review (the archive), and the developer who fixed it (`QUORATE_URL`).
- **Symptom:** With `QUORATE_ARCHIVE_URL` exported, as the backup manual shows, the nodes of `dev`, `demo` and `bench` wrote histories into that archive. With `QUORATE_URL` exported, `bench` sent its load to that cluster.
- **Cause:** Local nodes inherited the whole environment, and each `QUORATE_` variable sets a flag.
- **Fix:** Local nodes inherit no `QUORATE_` variable. `bench` refuses `QUORATE_URL` without `--url`.
- **Test:** `TestNodesInheritNoQuorateVariable` (internal/harness/localcluster), `TestBenchUsesARunningClusterOnlyWithTheURLFlag` (cmd/quorate).
- **Cost:** Variables no longer configure the nodes of `dev` and `demo`. `bench` has `--serve-env`.
- **Notes:** The commands' own flags still follow their variables, so `QUORATE_DATA_DIR` selects the parent of the local nodes' directories.
