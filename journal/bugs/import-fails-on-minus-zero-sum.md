# A block with a histogram whose sum is -0 never imported

- **Found by** an independent test of clients.
- **How it shows.** The sum was stored as 0. Each run then said that the cluster lacked the row, and exited 1. 0.7.0 stored 0 too, and exited 0.
- **Cause.** The generated encoder leaves out -0 as it does 0. The importer made up for that only in floats.
- **Fix.** It adds the dropped field to floats, sums and zero thresholds, with the code that remote read uses.
- **Cost.** Where 0.7.0 imported such a row, a rerun stores the right one beside it.
- **Test.** `TestAnImportKeepsTheSignOfAHistogramsZeroSum`.
