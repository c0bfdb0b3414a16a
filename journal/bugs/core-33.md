# core-33: the deployment files and real S3 were never run

Status: no defect found

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** none; it is a gap in the testing.
- **Since tested:** a model tester (operator) ran the Kubernetes arguments, `stand-in.yaml` and `quorate.env` as local processes of user 10001, in separate network namespaces. A real Prometheus fired the archive, disk, stall and quorum alerts, and every Grafana query returned data.
- **Open:** systemd, Docker, Kubernetes, `restart.sh`, the package build, Amazon's S3 and 50 GB of data remain untested. No defect is known, so there is no expected failure.
