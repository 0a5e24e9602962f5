# `verify` opened all of a day's parts at once

0.7.0 and 0.7.1 have it.

- **Found by** an independent test of storage.
- **How it shows.** With `ulimit -n 256` and about 290 parts in a day, `verify` fails with "too many open files". The shipped unit allows 65,536.
- **Cause.** `openScan` opens each part afresh, outside the store's bound on open parts, and keeps them all.
- **Fix.** A local part is opened for each read, and closed again. Closing each after its blocks were read would not do, since long series are read later, as they are joined.
- **Test.** `TestVerifyKeepsFewOfADaysPartsOpen` counts the open files of a simulated disk.
