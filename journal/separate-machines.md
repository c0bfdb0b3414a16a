# Separate machines

## Questions

On one machine the five nodes and the load generator share cores, one disk and a loopback network.
Two questions remain that only separate machines answer:

1. What does a leader with its own cores and disk, and a real round trip to its followers, serve?
2. Does a power loss that drops unsynced writes on all five nodes lose an acknowledged write? The
   client that remembers the acknowledgements must survive, so it needs another machine.

The smallest cluster that answers both is five servers and one client.
