# core-21: the manual admitted a stall of over 2 s

Status: closed

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** the page on fault testing blamed one failed check on a follower that never learns of a new leader.
- **Cause:** the sentence was outdated. [Stalls](../decisions/stalls.md) has the real cause and its fix, and the scenario "follower never hears the new leader" covers the claim.
- **Fix:** the sentence is gone; the product is unchanged.
- **Test:** the successor's probe does not test its append connections, so two new scenarios of `TestSuccession` block them, beside a slow and a hung disk. Both stay within 2 s.
