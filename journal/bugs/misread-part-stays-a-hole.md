# Three seconds of wrong bytes left a hole over intact parts

- **Found by** trying other systems' public bug reports on 0.7.1.
- **How it showed.** A mock of S3 gave zeros for three seconds, during one export. All three nodes quarantined their parts. After 660 s the rows were still refused, and `stemma holes accept` would give them up. Only a scrub brought them back.
- **Cause.** The store took a bad checksum for final, and read again only what had failed with an error. On S3 the replicas share a server, so one misreading condemns all three.
- **The same kind, found by writing the tests.**
  - A log segment that a start found damaged was deleted after its flush, and so was a kept one that was misread while it had the last copy.
  - A start deleted a file that a tombstone named, on one reading of it.
  - A part that was misread as it was adopted stayed unread until a scrub.
  - The search before an acceptance did not look for missing files.
- **Fix.** The cause of a failure no longer matters. The rechecker, and the search that comes before a hole is listed or accepted, read every quarantined part again whose writes the node lacks. The search also lists the bucket if files are missing. A damaged segment is *unread*, like one that gave errors.
- **Options that lost.** Reading twice before the quarantine only makes the needed fault longer, and delays the repair of real damage. Reading the whole part again would cost a gigabyte every ten minutes, for as long as an accepted loss lasts, and a large part would not fit in the search's wait. So only the blocks that were given up are read.
- **A trap.** Each reading of an unread segment commits whatever the node does not hold, whatever the tombstones say. With damage that lasts, that would bring released and purged writes back every minute. A process now does it once for each write.
- **Cost.** Nothing is read again once the writes have been repaired. A drain or a purge on a node whose log was damaged now waits until status shows three copies.
- **Left at first.** Zeros to the end of a segment looked like a torn write: see [misread-log-tail-is-cut](misread-log-tail-is-cut.md).
- **Tests.** `misread_test.go` in the store, and `TestALossIsNotAcceptedOverPartsThatWereMisread`.
