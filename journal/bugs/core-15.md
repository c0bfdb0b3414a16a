# core-15: segment cleaning may still stall writes

Status: not reproduced

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** an earlier cleaner stalled writes for 2.8 s, and the last change of 0.4.0 came after the measurements.
- **Attempt:** one run of 180 s on three nodes at 8,000 uniform writes/s, with 447 MB of data, a cache of 100 MiB and the kernel's cache evicted. The shared disk was 94% busy. The longest write stall was 254 ms, and no write failed. The amount of cleaning was not recorded.
- **State:** no change, and no failing test. A nearly full volume of 50 GB is still unmeasured.
