# A misread end of the log was cut off if the index named its writes

- **Found by** an independent test of every path that deletes a copy.
- **How it showed.** With control away, a scrub rewrote a node's index with every write that it knew. The node was killed, and its next start read the end of the log as zeros. It truncated the last copy, although it had a seal.
- **Cause.** A start doubted a tail only if control counted more commits, or the seal knew writes that the disk did not. Here the index knew them all.
- **Fix.** Every segment whose length the index lacks is [kept](../kept-segments.md) quietly, seal or no seal.
- **An option that lost.** A start could look for writes that it knows and does not hold, but a node has many of those for good reasons.
- **Cost.** After any crash, the last segment waits for the word of the node's partners before it goes.
- **Test.** `TestAMisreadTailIsKeptIfTheIndexNamesItsWrites`.
