# operations-7 (open)

- Finder: a model tester (operations).
- Symptom: a dump with a BLOB of 63 MiB does not restore with `--memory-mib 1024`.
- Cause: the hexadecimal literal is compiled as SQL text.
- No fix was attempted and no test exists, for lack of time.
