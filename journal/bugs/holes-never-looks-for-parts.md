# After a start with a damaged index, nothing looked for a missing part

- **Found by** an independent test of passing faults.
- **How it shows.** Before a hole is listed or accepted, every node [should look for missing files](../../docs/holes.md#accepting-a-loss). Here a part was back in its bucket for a minute, and its rows were still listed and accepted as a hole. A scrub then adopted it, so no row was destroyed.
- **To repeat it.**
  1. Start three nodes with `--keep-log 1s`. Write, flush, and wait for the log to go.
  2. Kill all, and empty two disks. On the third, move a part away and flip a bit in `index`.
  3. Start all, wait for the hole, and put the part back. `stemma holes` goes on listing it.

  With an intact index, the rows return by themselves.
- **Cause.** `keepOnlyKnown` drops a damaged index's parts and losses. `Recheck` and the rechecker list the bucket only if `vanished` names something, and it is then empty.
- **Fix.** `Recheck` lists the bucket whenever the node knows one of the writes in question and does not hold it.
- **Cost.** While a hole is being asked about, the members of its shard spend up to a tenth of the time listing their buckets.
- **Test.** `TestARecheckLooksForPartsThatADamagedIndexForgot`.
