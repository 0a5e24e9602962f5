# An import that paused was told that it had hung up

- **Found by:** an independent test of clients.
- **Showed as:** "the sender has closed its connection" after a pause of 30 s, and no word of the limit.
- **Cause:** the timeout ends the request's context. The last save took that for a hang-up, and its error came first.
- **Fix:** the read's own error is reported then.
- **Cost:** None.
- **Test:** `TestAnImportThatPausesIsToldOfTheLimit`.
