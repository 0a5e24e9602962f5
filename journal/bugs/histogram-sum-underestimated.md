# A sum of sparse native histograms was charged as four of them

- **Found by:** an independent test of clients.
- **Showed as:** 650 MiB on a node with 256, for four panels that subtract each of 300 series from their sum.
- **Cause:** a sum has the buckets of all its inputs, there 180 times one input's, and a join copied it for each series. The estimate stopped at four times.
- **Fix:** the estimate goes up to all the buckets that the selected series have. The same panels now peak at 124 MiB.
- **Cost:** each series keeps the list of its buckets during the query, and such queries run in shorter stretches.
- **Test:** `TestASumIsChargedForTheBucketsOfAllItsSeries`.
- **Not covered:** a sum over a large subquery's result, which is evaluated apart, keeps the old estimate.
