# A dip shed writes that would have been saved

- **Found by** an independent test of fixes. It came with the fix of [slow-writes-shed](slow-writes-shed.md), and was in no release.
- **How it showed.** With syncs of 900 ms and 40 senders, 5 to 10 of about 970 writes got a 503, in four runs of five. b277ae0 saved all.
- **Cause.** With 24 requests under way, the other 16 got their turn within 3 s. With the 12 of a dip they did not.
- **Fix.** A dip begins only if a request has found no room in the last 3 s (`ingest/dip.go`). Three runs then shed none.
- **Cost.** Slow writes that all get their turn in time go on waiting for it, as in b277ae0. Where some are shed, the first dip can come up to 3 s later.
- **Test.** `TestSlowWritesOfFewSendersAreNotShed`.
