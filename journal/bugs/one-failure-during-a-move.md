# One failure gave 503s during a move

**Found by** the history checker, in a run in which a member died during an eviction.

**How it showed.** A staying member was killed, or its disk failed. Requests were refused until control had abandoned the move.

**Cause.** The leaver counts for nothing during a move, so the shard had one member. Writes gave up after half a second of refusals, and queries after 0.4 s. Control needs up to 3 s.

**Fix.** While a shard is moving and its leaver answers, a write goes on trying until its 8 s are up, and a query for 5 s. Letting the leaver count was rejected: a write
that it saved with one other member could be unknown to the joiner, and to the member that had failed.

**Cost.** Those requests are slow. If control is down too, they are refused later than they were.

**The rest.** Control waits up to 24 s when many moves are under way, or the leaver was evicted as failed. A staying member with a bad disk still beats, so requests timed out.
Control now abandons a move as soon as a staying member reports a failing disk, or is found not to work, unless the leaver is down or its own disk is failing.
In that case two members are away, and abandoning would gain nothing. No move of a live member's seat begins beside such a disk.

**Rule 15** does not keep a new controller from abandoning a move: the live staying member, the leaver and the joiner confirm the record between them. With the joiner dead
too, it does. The two that are dead could have finished the move and saved writes, so that wait is needed.

**Tests.** `TestOneFailureDuringAMoveRefusesNothing`, `TestABadDiskEndsAMoveForWhichControlWouldWaitLong` and `TestAMoveIsAbandonedAfterATakeoverThatOneNodeMisses`.
