# A slowed import slept on after its limit was lifted

- **Found by:** an independent test of suspected bugs.
- **Showed as:** an import that would have slept for 990 s.
- **Cause:** it slept for the whole wait that the old rate gave.
- **Fix:** it asks again each second.
- **Cost:** None.
- **Test:** `TestASlowedImportGoesOnWhenItsLimitIsLifted`.
