# A write whose fsync failed stayed in the log after `clean_tombstones`

- **Found by** `TestSeedsWithSeriesDeletions`, seed 732661, at fa3fde6c.
- **How it shows.** A node's fsync fails on a write that has a leaked label, and the disk then recovers. `clean_tombstones` answers 204, but the label is in that node's log until the segment ages out, by default within half an hour.
- **Cause.** The search of a segment read only the writes that it had committed. The bytes of a refused one stay in the file.
- **Fix.** The segment remembers where those lie, and the search reads them too.
- **Not chosen.** Cutting the file after a failed fsync adds a step to the path on which saved rows depend. Distrusting the segment would stop peers from fetching rows that a failing disk cannot flush.
- **Left.** The search does not read a record that a crash has torn, or the records of a shipment that broke off before its first commit on a node that has never had the tenant. Both [were fixed later](erased-label-stays-in-the-log.md).
- **Test.** `TestRowsWhoseFsyncFailedAreFoundInTheLog`.
