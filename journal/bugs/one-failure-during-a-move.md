# One failure gave 503s during a move

**Found by** the history checker, in a run in which a member died during an eviction.

**How it showed.** A staying member was killed, or its disk failed. Requests were refused until control had abandoned the move.

**Cause.** The leaver counts for nothing during a move, so the shard had one member. Writes gave up after half a second of refusals, and queries after 0.4 s. Control needs up to 3 s.

**Fix.** While a shard is moving and its leaver answers, a write goes on trying until its 8 s are up, and a query for 5 s. Letting the leaver count was rejected: a write
that it saved with one other member could be unknown to the joiner, and to the member that had failed.

**Cost.** Those requests are slow. If control is down too, they are refused later than they were.

**Limit.** Control is more patient when over 64 moves are under way, or the leaver was evicted as failed. If the staying member then still beats, as with a bad disk, requests can time out.

**Test.** `TestOneFailureDuringAMoveRefusesNothing`.
