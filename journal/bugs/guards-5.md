# guards-5: NUL padding bypassed the limit on password guesses

Status: closed

- **Finder:** a model tester (guards).
- **Symptom:** A guess that was padded with NUL bytes was never limited, and gave an administrator's login in 3 s.
- **Cause:** The padding made the guess count as a strong password, which is always tried. HMAC ignores trailing NULs, so it matched the short password.
- **Fix:** The strength is that of the password without trailing NULs.
- **Test:** `TestPaddingThatHMACIgnoresDoesNotMakeAPasswordStrong`.
- **Cost:** None.
