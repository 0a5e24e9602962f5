# Under the race detector, the test of a wide split runs out of time on a busy machine

- **Found by** repeating the tests beside other load.
- **How it showed.** `TestWideSplitIsFetchedABlockAtATimeThroughARestart` ended at its patience of 240 s beside three other clusters, as did b277ae0's. Beside less load it took 149 s. On S3 with TLS it also ran out on seven cores of its own, while the machine's other cores were busy. `TestAFloodOfNewSeriesStaysWithinTheMemoryBudget` ran out once under load, and otherwise took 113 s.
- **Cause.** The test asks for a repair cycle for each block, one after another. For each, both sources covered every fragment that was still wanted, and sent a claim of 500 outputs. At first the test was only given the machine to itself, where it took 143 s, and 186 s on S3 with TLS.
- **Fix.** A short offer is chosen from the first parts that are wanted, and names only the outputs that lead to its own parts. On four cores of a busy machine the test now takes 76 s, and 122 s on S3 with TLS. The test and its patience are as they were. [The gate's page](../gate.md#the-wide-split) has what each change gained.
- **Cost.** A node that fetches a wide split in short offers records it as several claims.
- **Test.** `TestAShortOfferNamesOnlyItsOwnFragmentsOfAWideSplit`, and `TestRandomHistories`, which now narrows half of its chains.
