# Under the race detector, the test of a wide split runs out of time on a busy machine

- **Found by** repeating the tests beside other load.
- **How it showed.** `TestWideSplitIsFetchedABlockAtATimeThroughARestart` ended at its patience of 240 s beside three other clusters, as did b277ae0's. Beside less load it took 149 s. On S3 with TLS it also ran out on seven cores of its own, while the machine's other cores were busy. `TestAFloodOfNewSeriesStaysWithinTheMemoryBudget` ran out once under load, and otherwise took 113 s.
- **Cause.** The test asks for 500 repair cycles, one after another, and each has an offer with a claim of 500 outputs. Repair was under way each time, and was as fast as in b277ae0.
- **Fix.** A partial one: the `race` stage runs `test/` after the other packages, and the two wide splits after the rest of it. Run alone, they took 143 s, and 186 s on S3 with TLS, where b277ae0 takes 188. Beside the other scenarios that one took 226 s. The test and its patience are as they were, so CI still needs an idle machine.
- **Cost.** The stage takes longer, by about the time of the slowest other package and four minutes more.
- **Test.** No new one.
