# A failure in a move could cost 9 s

- **Found by:** a review of the manual.
- **Shows as:** a shard's writes and queries wait up to 9 s, where the promise was 3 s, if an overloaded member stops working while another's seat is moving.
- **Cause:** a swamped member takes seconds to let a joiner in, so its move gets three times as long. Control cannot tell it from one that beats and will never answer.
- **Why the time stays:** with the usual limit such moves are abandoned, and the member is [never relieved](large-new-tenant.md).
- **Fix:** control already had word of a member's progress. Each node reports its count of commits twice a second, so that an old disk is noticed. A move now keeps its extra time only while both staying members' counts have grown in the last 3 s.
- **Tests:** `TestAStalledMoveEndsInTimeBesideASwampedMember` checks control's decision, not a client's wait. `TestAMoveBesideASwampedMemberHasMoreTime` gave the extra time to the very same fleet, so its members now commit, and it checks that one which stops ends the move.
- **Not measured:** a member so starved that none of its reports reaches control for 3 s now loses the move, where it had about 5 s more.
