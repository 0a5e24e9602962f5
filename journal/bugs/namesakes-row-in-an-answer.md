# An answer had a row of another tenant

- **Found by** the simulator: seed 9400125 of `TestSeedsWithSeriesDeletions`, one of 160 fresh ones. 0.7.1 has the same code.
- **How it showed.** A query of one series returned a sample that another tenant had written. The two names have the same 32-bit hash, and the two series the same labels, and so the same key.
- **Cause.** A scan takes the only series that a block has at a key for the one that the part's label files list there, and so spares the block's labels. But those files cover the part's extent,
  and a part may hold rows beyond that. This part had such a row of the other tenant's series, and none of the listed one.
- **Fix.** Prints do not count in a part whose footer names another tenant with the same keys. An outline now keeps the footer's tenants.
- **Options that lost.** Nothing records whether a part has rows beyond its extent, and the parts that are stored could not be told apart. Reading every block's labels would undo [the prints](../label-deltas.md).
- **Test.** `TestARowBeyondAPartsExtentIsNotTakenForAnotherTenants`.

## Still open: two series of one tenant

Two series of one tenant and metric are still confused in such a part, if the 64-bit hashes of their labels are equal. That is the known issue `same-hash-sample`.
`TestKnownARowBeyondAPartsExtentIsNotTakenForItsTwins` shows it with a forged key. Only a block's labels tell the two apart. Of these options, only the first was run:

| Option | Why not |
|---|---|
| Trust no print | It cures the test, and makes narrow queries of uncached blocks about three times as dear. In `BenchmarkAlerts/dense,cached=false`, three runs each in turn on four cores, `pod earlier` went from 7.5 to 9.0 CPU-ms to 20 to 24, and `job earlier` from 33 to 35 to 108 to 120. |
| Trust prints only in parts whose claims all lead back to flushes | Folded claims hide that, and a merge takes the newest flush too. So ordinary recent queries would lose their prints, as would those after a repair. |
| Remember which parts this process has made from its own flushes | Every restart and heal would lose the prints for the rest of the day. |
| Look for the key in the day's other label files | The write that the row belongs to may be unindexed, lost or on another node. |
| Have a footer say that its part has no rows beyond its extent, and pass that on in merges | This looks sound, and costs a query nothing. It changes a stored format, and every maker of parts must be shown to tell the truth. |
