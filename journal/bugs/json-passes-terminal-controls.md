# With --json, a tenant's control characters reached the terminal

- **Found by** an independent test.
- **How it showed.** `stemma queries top --json` and `stemma audit --json` printed U+009B, DEL and U+202E raw.
- **Cause.** Go's JSON escapes only the controls below U+0020.
- **Fix.** Every command's JSON has all unprintable characters escaped, which leaves its meaning as it was. The lists among a tenant's limits are quoted as other tables' cells are.
- **Test.** `TestPrintedJSONMeansTheSameAndHasNoControlCharacter`.
