# identity-12: throttling that begins between two bursts nearly stops writes

Status: closed

- **Finder:** a model tester (identity), by reading.
- **Symptom:** in the test, a load with one burst every 4 s kept 2% of its rate, where a quarter is promised. This was not run on a real cluster.
- **Cause:** the limit was a part of the rate of about the last second, while a learner is judged over 5 s.
- **Fix:** the limit derives from the higher of the two periods' rates.
- **Considered:** only the longer period. It underestimates a load that has just begun.
- **Test:** `TestThrottleKeepsAQuarterOfAPeriodicLoad`.
- **Cost:** 8 KB of memory.
