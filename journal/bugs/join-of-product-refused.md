# A join with a product of floats and a sum of histograms was refused

- **Found by** an independent test of queries. The fix of [join-of-sum-refused](join-of-sum-refused.md) missed it, and it was in no release.
- **How it showed.** `weight * on(job) group_left() (avg by(job)(weight) * sum by(job)(rate(latency[5m])))` over 5,000 pods of mixed scales got a 422 from a node of 1 GiB. With the operands swapped it was answered.
- **Cause.** A sum was recognised by a bound above that of one term. An operator counts all that it takes from its other side as one term, so a sum there was not computed first.
- **Fix.** The estimate notes that a histogram may come from a sum, and operators pass that on from either side.
- **Cost.** As for join-of-sum-refused.
- **Test.** `TestAJoinIsChargedForTheSizeThatItsSumsHave`.
