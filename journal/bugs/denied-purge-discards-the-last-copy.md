# A purge that control takes back discards the last copy of other rows (open)

- **Found by** an independent test of [the fix for undone purges](undone-purge-on-an-old-disk.md). Release 0.8.0 returns every row.
- **How it shows.** Rows that nobody deleted become a hole, although an intact disk has them. The hole stays after `stemma tenants confirm`, a scrub, and a salvage of a copy of that disk.
- **To repeat it.**
  1. Run three nodes. Save rows of two series of one tenant, kill the third node, and save more rows of the first series.
  2. Call `delete_series` for the second series, and `clean_tombstones`, which answers 503 for the node that is away.
  3. Kill all processes, and remove their seals. Empty the disks of the second node and of control, and start everything.
  4. Run `stemma tenants confirm`, and dismiss the doubt.

  Rolling back control and two nodes to before the rows has the same result. Without `clean_tombstones`, every row is returned.
- **Cause.** The rebuild makes the purge unconfirmed. `Session.loseErased` then marks all of the tenant's keys as damaged, on every day that the purge reaches, before anyone has decided whether it stands. `Store.regaining` never takes back such a part.
- **A possible fix,** not tried. Store which purges the damage is for, and regain the part once the policy gives their rows up again. After an undo, keep the rows that are left where no peer has the write.
- **Test.** `TestKnownAPurgeThatIsConfirmedAgainCostsNoOtherRows`.
