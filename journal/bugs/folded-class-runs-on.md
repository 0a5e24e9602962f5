# Wide ranges under `(?i)` ran past the timeout

- **Found by:** an independent test of reads.
- **Showed as:** a query with `(?i)` and 10,000 of `[B-\x{1e942}]` still ran after 15 s, with a timeout of 2 s.
- **Cause:** Go's parser folds a range one character at a time, and nothing counted that.
- **Fix:** before any parsing, each 64 characters of such ranges count as a term, toward the limit for repetitions and Unicode classes.
- **Cost:** a request with more than 33 of the widest ranges under `(?i)` gets a 400.
- **Test:** `TestWideRangesThatIgnoreCaseCountAsTerms`.
