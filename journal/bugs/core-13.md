# core-13: service collapses on a host with heavy CPU steal

Status: no defect found

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** with 7 to 11 stolen cores, up to 16% of the requests failed. The new failure detector was a suspect.
- **Attempt:** one run of five nodes with TLS and spread clients at 15,000 requests/s, on eight cores shared with 16 busy loops. They served 13,411 requests/s, the read p99 was 5.1 s, and 1.1% of the requests failed. There was no election, the longest write stall was 59 ms, and no answer was wrong.
- **Conclusion:** in that run the queue of a fixed rate above capacity reached the client's 5 s timeout, and the detector played no part. Real steal could not be produced.
- **State:** no change, and no failing test.
