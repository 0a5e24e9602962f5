# A graph of quiet histograms' rates took a node past its memory

- **Found by** an independent test of queries.
- **How it showed.** `rate(request_seconds[5m])` over 230 series and six hours took a node with 512 MiB to 566. Each series had 160 buckets, of which a few changed.
- **Cause.** The engine drops empty buckets in place, and keeps their room. The results of stretches and subqueries, and an answer that waits for its client, were charged only for the buckets that were left.
- **Fix.** Each of those frees that room as it is charged. The same query peaks at 215 MiB.
- **Cost.** One copy of the remaining buckets. No charge rises.
- **Test.** `TestAnAnswerKeepsNoRoomForBucketsThatItLacks`.
