# A purge that control takes back discarded the last copy of other rows

- **Found by** an independent test of [the fix for undone purges](undone-purge-on-an-old-disk.md). Release 0.8.0 returns every row.
- **How it showed.** Rows that nobody deleted became a hole, although an intact disk had them. The hole stayed after `stemma tenants confirm`, a scrub, and a salvage of a copy of that disk.
- **To repeat it.**
  1. Run three nodes. Save rows of two series of one tenant, kill the third node, and save more rows of the first series.
  2. Call `delete_series` for the second series, and `clean_tombstones`, which answers 503 for the node that is away.
  3. Kill all processes, and remove their seals. Empty the disks of the second node and of control, and start everything.
  4. Run `stemma tenants confirm`, and dismiss the doubt.

  Rolling back control and two nodes to before the rows has the same result. Without `clean_tombstones`, every row is returned.
- **Cause.** The rebuild makes the purge unconfirmed. `Session.loseErased` then marks all of the tenant's keys as damaged, on every day that the purge reaches, before anyone has decided whether it stands. `Store.regaining` never took back such a part.
- **Fix.** Before writes count as a hole, a search has every holder read its quarantined parts again. That search, and a salvage, now take back an erased part too. A scrub and the background rechecker still do not, so writes that peers have are fetched from them.
- **Test.** `TestAPurgeThatIsTakenBackCostsNoOtherRows`.
- **Cost.** At first the part came back whole, which [reopened the earlier bug](undone-purge-on-an-old-disk.md). The search waits until every holder answers, or is replaced.
