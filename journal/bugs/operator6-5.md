# operator6-5: nothing announces the expiry of the peers' CA

Status: closed

- **Finder:** a model tester (operator).
- **Symptom:** with an operator's CA that expires before its certificates, the metric still gave 30 days, and the next restarted node could not rejoin.
- **Cause:** the metric and the warning read only the leaf.
- **Fix:** both use the first certificate to expire in the longest-lived chain, so a renewed CA beside the old one ends the alert.
- **Test:** `TestExpiryIsThatOfTheLongestLivedChain`.
- **Cost:** each scrape reads the CA file and verifies the chain twice.
- **Reproducer:** it also expects a node to rejoin under the expired CA, which stays impossible. Its metric now shows the CA's date.
