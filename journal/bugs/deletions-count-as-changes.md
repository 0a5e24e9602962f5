# Deletions counted toward the daily limit on changes

- **Found by:** an independent test of rules.
- **Showed as:** with a limit of 50, the 27th load got a 429.
- **Cause:** every version of the last day was counted.
- **Fix:** only versions with a text count. That includes one that was announced and never made, since its text is stored.
- **Cost:** none.
- **Test:** `TestDeletionsDoNotCountAsChanges`.
