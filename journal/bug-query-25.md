# query-25: a statement that crashes a leader also crashes the next one

- **Finder:** a model developer, in an earlier release.
- **Symptom:** [guards-1](bug-guards-1.md) was the only known statement of this kind.
- **Cause:** A forwarding node resends a write to one more leader, and cannot tell whether that write ended the first.
- **Fix:** The known trigger is fixed. The resend stays, because it is what hides a leader change from clients.
- **Test:** That of guards-1. No input is known with which a test could show the rest.
- **Cost:** None.
- **Notes:** A `recover` around the whole executor was considered and not built: a panic there can leave the page store half written, and sealing that state would replicate it.
