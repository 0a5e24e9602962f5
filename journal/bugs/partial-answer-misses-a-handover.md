# A partial answer lacked rows that changed hands during its poll

- **Found by** an independent test, which killed two zones at the first `three_copies` after a node had returned from its stand-ins. In 5 of 36 such episodes, exports from the last zone lacked some late rows. Other exports of the same zone had them.
- **How it shows.** A query with `partial_response=true` should have [the rows that any holder could supply](../../docs/querying.md#whole-refused-or-partial). It lacks rows that a running node held all along. It is marked partial, and no row is lost.
- **To repeat it.**
  1. Start three nodes in three zones with `--sync-interval 2s`. Give 24 tenants 500 rows each, three days old, and flush.
  2. Run `stemma throttle 1B`, add a node to the first zone, and drain the old one. Wait until that has no shards or shelves, and still has its rows.
  3. Freeze the nodes of the other two zones with SIGSTOP. At once export each tenant with `partial_response=true`, and 50 ms later run `stemma throttle default`.
  4. Up to 22 of the exports have no row, and ten seconds later all have 500. If the throttle stays, the first exports have them all too. The throttle only fixes the moment of the hand-over.
- **Cause.** Without a quorum, `shardRead.vouch` wants only what the nodes say that they hold. The member answers first, and lacks the rows. The poll waits 0.4 to 3 s for the other members, and only then does `askOtherHolders` ask the former holder.
  By then the member has fetched the rows, and the former holder has deleted them, since the other keepers' confirmations count for 6 s. A member that has vouched is not asked again, and nothing that is wanted is missing, so there is no recount.
- **Fix.** With no quorum, the members that have answered are asked again after the other holders, and the read wants what either round has shown.
- **Cost.** One more round trip for such a shard.
- **Test.** `TestAPartialAnswerHasRowsThatChangeHandsDuringItsPoll`.
