# A remote read took an iterator's error for the end of a series

- **Found by:** an independent test of reads.
- **Showed as:** a read without chunks gave 10 of 100 histograms, with a 200.
- **Cause:** `samplesOf` did not look at the iterator's error. The only other such loop in a node, that of the chunks, did.
- **Fix:** the read fails, and names the series, as PromQL does.
- **Cost:** none.
- **Test:** `TestARemoteReadDoesNotEndASeriesAtAnOddHistogram`.
