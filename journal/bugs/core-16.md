# core-16: an unexplained election under interactive load

Status: not reproduced

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** one run of 90 s had an unplanned election, and a write stall of 212 ms.
- **Attempt:** one run of 90 s with the interactive mix at 15,000 requests/s and five replacements, on eight cores of a busy host. Its only election followed the planned kill of the leader, and no request failed.
- **State:** no change, and no failing test. The guarantees permit an election after 25 ms of silence.
