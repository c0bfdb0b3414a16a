# core-27: a guesser at the same address can lock out a user (open)

- **Finder:** a model-written review.
- **Symptom:** After 20 wrong passwords from a shared address, a right but weak password is refused from that address.
- **Cause:** The limit on guesses applies to a user and an address.
- **Why it stays:** The node can tell the guesser from the user only by checking the password. It either checks without a bound, or sometimes refuses the user. A strong password needs no bound, and is always accepted. [Default caveats](default-caveats.md#password-guessing) has the other options.
- **Test:** `TestGuesserAtTheSameAddressLocksOutNoWeakPassword`, expected to fail.
