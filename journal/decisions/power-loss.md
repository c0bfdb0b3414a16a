# Power loss of all nodes

Status: in progress

## Questions

The fault harness kills processes, so the kernel still writes their unsynced data. The last real power loss was [three of them](separate-machines.md) on an early
build, before PostgreSQL databases, bulk loads, the change feed and resumable transfers. Only machines whose unsynced writes can be dropped answer:

1. Does a power loss of all five nodes lose an acknowledged write, also during a replacement, a `COPY` or an index build?
2. Do the change feed and the archive continue through it without a gap or a repetition?

Five servers of 2 cores and one client are enough. The same cluster has the nine machines of the [full size](where-the-time-goes.md), to time the final pacer, and machines for
[1,000 replacements](replacement.md#1000-replacements), which would take hours on the cores that are free locally.
