# A second restart of the site in a partial outage of S3 leaves no node ready

**Open.** It came with the fix of [s3-unreadable-part-never-repaired](s3-unreadable-part-never-repaired.md), which lost rows, and so stays. 422e3f8 is ready both times.

- **Found by** an independent test of that fix.
- **How it shows.** S3 fails a third of the parts. The site restarts and is ready in 18 s. It restarts again, and no node is ready in 75 s. Writes sent straight to a node are saved.
- **Cause.** The first start stores that it is refilling, but not that this rests on S3's refusals alone. The second therefore does not count towards a common outage.
- **Not tried.** Storing that beside the refill, and having such a start watch for the outage although its sample no longer has the quarantined parts.
- **Test.** `TestKnownASiteThatRestartsTwiceWhileS3FailsSomePartsIsReady` is expected to fail.
