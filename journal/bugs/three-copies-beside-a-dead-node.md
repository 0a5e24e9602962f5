# A status lists a member as down, and still says `three_copies`

- **Found by** an independent test.
- **How it shows.** A node dies while a status is looking again at shards that change seats. The answer has that node as down, with `three_copies` true and no bytes on two copies.
  [The manual](../../docs/status.md#in-scripts) says that the copy on an unreachable node does not count, and that good news is always fresh.
  Only a status that was asked for before the death is affected, and no row is lost.
- **To repeat it.** Start six nodes in three zones, with `--stand-in-after 3s --zone-wait 3s`, and keep writing. Cut one zone off until every shard has a stand-in, and let it return.
  Begin a status ten times a second, without waiting for the answers. When the first says `three_copies`, kill a node of another zone, and read those that were under way.
  It takes a few tries. It did not show with no seats moving, nor on 0.8.0.
- **Cause.** `awaitMoves` notes in `Census.secured` the keys that any look has found with three copies, and never takes one out.
  If a later look finds a node down, `amend` drops its seats, but `CopiesOf` skips a member with no seat, and `secured` alone gives the verdict.
- **Fix.** A look that loses any node voids all that the earlier looks had secured, and is the last. That covers keepers too. The bug came with [the work on a return](../a-return-without-timers.md), and was never released.
- **Test.** `TestAStatusThatSeesAMemberDieDoesNotCountItsCopies`.
