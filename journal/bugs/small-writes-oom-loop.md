# A node that had logged many small writes was killed for memory at every start

- **Found by** an independent test of 0.8.0 on real processes.
- **How it showed.** Three nodes in cgroups of 320 MiB saved 1.3 million requests of five rows, in 209 MiB. The kernel then killed every start within three seconds, and all three had the same log.
- **Cause.** A scan kept a record and an entry for each write, about 250 bytes, and nothing bounded the writes of a segment. A running node kept 32 bytes for each, which no budget counted.
- **Fix.** A scan passes its records on a few megabytes at a time, into a packed list of about 12 bytes for each write, which the replay unpacks in windows. An open segment takes about 10 bytes for each, and the pool counts them.
  So a start takes less than 0.8.0 needed to write the log. A segment also ends at a number of writes that follows the budget, and retired ones are closed beyond twice that.
- **An option that lost.** Reading the heads from the file again would take no memory at all, but a start goes through them three times, and each reading could differ.
- **Cost.** A node with many small writes flushes sooner: with a budget of 1 GiB, after about 2.5 million.
- **Tests.** `TestAStartTakesLittleMemoryForEachWrite` and `TestSmallWritesEndASegmentAndLetOldOnesRest`.
