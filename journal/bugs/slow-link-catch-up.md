# Over a slow link a wiped node repeated its catch-up for ever

- **Found by** an independent test of the core.
- **How it showed.** With 85 days and only 0.8 MB of parts, a wiped node behind 1 Mbit/s took in 16.5 MB in 133 s, stayed unproven and fetched no row.
- **Cause.** A partner's summary of all shared shards and days came in one reply, which had 3 s. Only [fetches](long-series-slow-link.md) timed out on silence.
- **Fix.** Surveys, and the keepers' inventories, censuses and searches, time out on 3 s of silence too. Such a call to the node itself, and the wait to send one, keep the old bound.
  Status still bounds its own questions, and counts a late holder as unknown.
- **Cost.** A call that the peer never answers can outlast 3 s while other replies fill its connection.
- **Test.** `TestAWipedNodeRefillsThoughItsPeersSummariesArriveSlowly`. The simulated network can now have a reply trickle in.
