# A failure in a move can cost 9 s (open)

- **Found by:** a review of the manual.
- **Shows as:** a shard's writes and queries wait up to 9 s, where the promise was 3 s, if an overloaded member stops working while another's seat is moving.
- **Cause:** a swamped member takes seconds to let a joiner in, so its move gets three times as long. Control cannot tell it from one that beats and will never answer.
- **Not fixed:** with the usual limit such moves are abandoned, and the member is [never relieved](large-new-tenant.md). A fix needs word of the member's progress, and none was tried.
- **Test:** `TestKnownAStalledMoveEndsInTimeBesideASwampedMember` is expected to fail. It checks control's decision, not a client's wait. `TestAMoveBesideASwampedMemberHasMoreTime` requires the extra time.
