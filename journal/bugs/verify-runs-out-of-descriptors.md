# `verify` opens all of a day's parts at once

Open. 0.7.0 has it too.

- **Found by** an independent test of storage.
- **How it shows.** With `ulimit -n 256` and about 290 parts in a day, `verify` fails with "too many open files". The shipped unit allows 65,536.
- **Cause.** `openScan` opens each part afresh, outside the store's bound on open parts, and keeps them all.
- **Fix.** None has been tried.
- **Test.** `TestKnownVerifyOpensAllOfADaysPartsAtOnce` counts the open files of a simulated disk.
