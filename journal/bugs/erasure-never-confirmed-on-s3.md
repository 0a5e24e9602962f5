# An erasure was never confirmed on a slow bucket

- **Found by** an independent test, on real processes of 0.8.0.
- **How it showed.** With 5,000 blocks and 30 ms for a request, every `clean_tombstones` took over 160 s and answered 503.
- **Cause.** Each call judged each label file afresh, and fetched the blocks of the surviving series one at a time. Nothing bounded the call.
- **Fix.** Blocks are read in runs, a label file keeps its verdict, and the call ends after 45 s. The same case now gets a 204 in 4 s.
- **Test.** `TestASearchReadsBlocksInRuns` and `TestALabelFileKeepsItsVerdict`.
