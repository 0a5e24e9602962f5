# A block that works in Mimir let its query run

- **Found by:** an independent test, which read Mimir's source.
- **Showed as:** a query that was the very text of an entry with `regex: true` got a 200.
- **Cause:** such an entry was tried only as a regular expression, in which a query's brackets do not match themselves. Mimir compares the texts first.
- **Fix:** every entry is compared as a query too.
- **Cost:** None.
- **Test:** `TestAnEntryBlocksItsOwnTextWhateverItsRegexSays`.
