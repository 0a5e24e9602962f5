# An erasure was confirmed while a damaged segment had the label

- **Found by** an independent test, on real processes of 0.8.0.
- **How it showed.** One bit was flipped in a flushed record with a leaked label. After a restart, `clean_tombstones` answered 204 half a minute before that segment went.
- **Cause.** The search read only the records that were intact.
- **Fix.** A segment with damaged bytes counts as having the rows until it is deleted.
- **Test.** `TestRowsInADamagedRecordAreFoundInTheLog`.
- **Cost.** The call waits until the node gives up that [kept segment](../kept-segments.md).
