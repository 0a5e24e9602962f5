# One lost disk made a hole over a forwarded write that was never saved

**Found by** an independent test of the clients' record.

**How it showed.** A coordinator that was cut off from its peers lost its disk, and kept its seal, while it waited over forwarded writes. A stand-in then joined from it and inherited one of them.
That was a hole, and queries over it were refused.

**Cause.** A sealed start abandons only the writes of streams that its seal names. A coordinator committed all the writes of a message, and then took them one by one, naming the stream and waiting for the peers.
While the first waited, the seal knew the others and not their streams.

**Fix.** Each stream is named as soon as its first write is queued, before anything is waited for, as it already was for a node's own writes.

**Cost.** None.

**Not done.** Naming the stream before the write is queued. That would make a router wait for its own seal before it could turn to another member. So the name still races the write's fsync, as a write to tmpfs.

**Test.** `TestRule12ACrashAbandonsEveryWriteOfAForwardedMessage`.
