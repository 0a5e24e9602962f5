# An answer had a row of another tenant

- **Found by** the simulator: seed 9400125 of `TestSeedsWithSeriesDeletions`, one of 160 fresh ones. 0.7.1 has the same code.
- **How it showed.** A query of one series returned a sample that another tenant had written. The two names have the same 32-bit hash, and the two series the same labels, and so the same key.
- **Cause.** A scan takes the only series that a block has at a key for the one that the part's label files list there, and so spares the block's labels. But those files cover the part's extent,
  and a part may hold rows beyond that. This part had such a row of the other tenant's series, and none of the listed one.
- **Fix.** Prints do not count in a part whose footer names another tenant with the same keys. An outline now keeps the footer's tenants.
- **Options that lost.** Nothing records whether a part has rows beyond its extent, and the parts that are stored could not be told apart. Reading every block's labels would undo [the prints](../label-deltas.md).
- **Test.** `TestARowBeyondAPartsExtentIsNotTakenForAnotherTenants`.

## Two series of one tenant

That fix left `same-hash-sample`: two series of one tenant and metric were still confused in such a part, if the 64-bit hashes of their labels are equal.
Release 0.9.0 takes the last option below, which replaces the first fix. A flush marks its parts as exact, a compaction passes that on if all its inputs have it, and prints count only in exact parts.
A maker of parts that says nothing makes them inexact, so a new one is safe by default. The mark is an optional key of the footer, which 0.8.0 ignores and drops.

- **A wrong guess.** The first form assumed that a listed part only ever loses keys. Seed 9100031 of `TestSeeds` showed a file that could be read again, and was listed for only the writes that had not been repaired. Such a listing has a new id, so the mark counts only under the footer's own.
- **Tests.** `TestARowBeyondAPartsExtentIsNotTakenForItsTwins` shows it with a forged key, and failed before. The simulator's audit checks every mark against the part's rows, in runs without a restore.
- **Cost.** Narrow queries of an open day pay the price of the first option in parts that 0.8.0 wrote or that a repair sifted, and in those that are merged from them. A heal that ships the log keeps the prints.
  Offers now say which of their parts are exact, in an optional field, so most copies keep the prints too. `TestARefilledNodesPartsAreAsExactAsItsPeers` shows that, and the audit checks those marks like any other.
  A small part is offered without its footer being read, so its source knows only if it has written the part since its start.

| Option | Why not |
|---|---|
| Trust no print | It cures the test, and makes narrow queries of uncached blocks about three times as dear. In `BenchmarkAlerts/dense,cached=false`, three runs each in turn on four cores, `pod earlier` went from 7.5 to 9.0 CPU-ms to 20 to 24, and `job earlier` from 33 to 35 to 108 to 120. |
| Trust prints only in parts whose claims all lead back to flushes | Folded claims hide that, and a merge takes the newest flush too. So ordinary recent queries would lose their prints, as would those after a repair. |
| Remember which parts this process has made from its own flushes | Every restart and heal would lose the prints for the rest of the day. |
| Look for the key in the day's other label files | The write that the row belongs to may be unindexed, lost or on another node. |
| Have a footer say that its part has no rows beyond its extent, and pass that on in merges | This looks sound, and costs a query nothing. It changes a stored format, and every maker of parts must be shown to tell the truth. |
