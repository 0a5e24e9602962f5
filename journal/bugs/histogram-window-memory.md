# One `sum_over_time` of histograms took twice a node's budget

- **Found by:** an independent test of memory.
- **Showed as:** 576 MiB on a node with 256, for a graph over 20 gauge histograms whose buckets differ from sample to sample.
- **Cause:** each point was estimated at the size of its series' largest sample, but a sum has the buckets of its whole window. So has a `rate` across resets.
- **Fix:** such functions are estimated by all the buckets that the series has. The same graph peaks at 32 MiB.
- **Cost:** a pass over each histogram's spans. One is decoded only where they change.
- **Test:** `TestASumOverTimeIsChargedForAllItsBuckets`.
