# An object that hung was not repaired, however often queries met it

- **Found by:** an independent test of storage on S3.
- **Showed as:** after 240 s and 149 failed reads of one part, it still counted as a copy. Answers were right. Only a scrub would have found it.
- **Cause:** the read was hedged after 2 s and failed after 30. A scan told the store nothing once its query had ended.
- **Fix:** it still reports an error that says the file is unreadable, which a cancellation never does. The store then reads the file itself, and gives it up only if that fails repeatedly. The part was replaced after 152 s.
- **Cost:** that check, in the background.
- **Test:** `TestAReadThatFailsAfterItWasHedgedHasItsPartChecked`.
