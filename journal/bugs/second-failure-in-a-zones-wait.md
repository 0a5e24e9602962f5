# A second failure gave 503s for minutes while a zone's seats waited

**Found by** a review of the records.

**How it showed.** By the planner's own test, a large, busy fleet seated no stand-in for five minutes. A node of another zone that failed meanwhile stopped its shards.

**Cause.** The wait had been added [to shorten convergence](../zone-outage.md#seating-no-stand-ins), and was the default.

**Fix.** `--zone-wait` defaults to `--stand-in-after`. An operator can still make that bet.

**Cost.** A zone's outage of over 15 s moves a seat of every shard out and back. That once doubled the processor time of 400 nodes, and its pace needs 24 s after the return. It was not measured again.

**Test.** `TestByDefaultNoZoneIsWaitedFor`.
