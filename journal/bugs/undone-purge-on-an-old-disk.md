# A disk from after a purge repeated it, or hid that it lacked the rows

- **Found by** an independent test, [while 0.8.0 was written](old-disk-spreads-purge.md), and left open then.
- **How it showed.** A site was rolled back to before a purge, and one disk from after it started again. If control was rebuilt, every node erased the tenant.
  If not, and the deletion was undone, that disk claimed writes whose rows it had erased, and could answer short.
- **Cause.** A purge outranked every other table in a rebuild. An erased part claims the same writes as before, which is right only while the purge stands.
- **Fix.** A purge follows only once two voters of most shards have given its rows up. If a rebuild's witnesses have not, it becomes unconfirmed.
  A start whose disk has purged more than the policy says sets those keys and days aside as damage, and repair fetches them. A running node that hears of such a policy exits, so that no erasing is under way.
  Dropping the parts would have been simpler, but they can have other rows that no other disk has.
- **Test.** `TestADiskFromAfterAPurgeNeitherRepeatsItNorHidesWhatItLacks`.
- **Cost.** That disk fetches all of the tenant's rows on those days, even after a deletion of a few series.
- **Last copies.** Writes that the disk alone had [first became a hole](denied-purge-discards-the-last-copy.md). Then it took such a part back whole, with its claim to writes that a peer had in full, so the replicas differed after an undo.
  Both fixes decided for a whole part. Now a search's second round names the writes that no holder had in the first, and only those are taken back. The rest are fetched. `TestAnUndonePurgeIsMadeGoodInAPartWithALastCopy` shows that.
- **Still open.** If such a write had purged rows, no disk has them any more, and after an undo answers lack them. Only the undo's reply says that this may be so.
  A part does not record which write an erased row was of, so a mark would have to cover every such write, and would bring back the hole for rows that are intact. `TestKnownAnUndonePurgeMarksTheRowsThatItCannotBringBack` shows it.
