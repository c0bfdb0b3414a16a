# clients14-4: the changelog omitted two refusals in Go transactions

Status: closed

- **Finder:** a model tester (clients).
- **Symptom:** A Go transaction refuses a double-quoted string, and a script of over 250,000 statements. Both ran in 0.4.0.
- **Cause:** The first is promised, and [query-3](query-3.md) enforced it. Since [clients-1](clients-1.md), the client sends each statement of a script as a step, so that a failure can be undone. The documented limit of a request then applies.
- **Fix:** Both are listed as breaking changes, with their upgrade steps. No code changed, so there is no new test and no cost.
