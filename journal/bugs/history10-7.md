# history10-7: a certificate that was not yet valid stayed in use

Status: closed

- **Finder:** a model tester (history).
- **Symptom:** After the correction of a clock that was over 24 h ahead, clients refused the node's certificate.
- **Cause:** It was renewed only near `NotAfter`.
- **Fix:** It is also renewed before `NotBefore`.
- **Test:** `TestCertificateThatIsNotYetValidIsRenewed`.
- **Cost:** None.
