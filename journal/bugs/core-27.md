# core-27: a guesser at the same address can lock out a user

Status: open for old passwords

- **Finder:** a model-written review.
- **No bug:** After 20 wrong passwords, a right but weak one is refused from that address. The promised limit requires this: a node that always accepted it would answer every guess. Other addresses, open connections and strong passwords are unaffected (`TestFailuresLimitOnlyTheirOwnSource`, `TestGuessesAreLimitedInEveryProtocolAndLockOutNoStrongPasswordOrOpenSession`).
- **Open:** Over the PostgreSQL protocol, a strong password that was set before 0.4.0 is treated as weak. Set it again once.
- **Cause:** Those releases recorded no strength, and neither a SCRAM verifier nor a proof reveals it.
- **Why no fix is possible:** Accepting every unrecorded password removes the limit from the weak ones. The only other source is the password in clear text, and any guesser could then force that downgrade. [Default caveats](../decisions/default-caveats.md#password-guessing) has the other options.
- **Test:** `TestGuesserLocksOutNoStrongPasswordOfAnEarlierRelease`, expected to fail.
