# Imports with an extra label escaped the budget, or starved each other

- **Found by:** an independent test of the fixes to writes. It came with the fix of [extra-label-merges](extra-label-merges.md), and was in no release.
- **Showed as:** 48 imports of 200,000 series each, with `extra_label`, on a node of 256 MiB. b277ae0 finished them in 67 s with a peak of 157 MiB. Now none had finished after 110 s, and the node was at 246 MiB.
  Of 16 imports that also had some long lines, 12 got a 503.
- **Cause:** each remembers up to 10 MiB of its series. A refused reservation was forgotten while its entries stayed, so they grew uncharged. Those that were charged left no room for rows.
- **Fix:** what was refused is added to the next reservation. An import that is short of memory drops what it remembers, if that is at least 256 KiB and crowds out its rows, and if all its series have had the same values replaced, or none.
  No two of those can have been made equal. The 48 imports finish in 70 s with a peak of 156 MiB, and all 16 succeed.
- **Cost:** an import whose series differ in the replaced label must keep 40 bytes for each. If such imports together fill a tenant's half of `--write-memory-bytes`, some get a 503: 40 of 48 with 100,000 series each, on that node.
  One that has dropped its series, and then meets another value, stops with the 503 or 413 of that shortage.
- **Went wrong:** a first attempt dropped them only once no row fitted, and still judged the old shortage. 12 of the 48 timed out, and a lone import on a small budget got a 413.
- **Tests:** `TestWhatAnImportRemembersForAnExtraLabelIsCharged`. `TestImportsWithAnExtraLabelDoNotStarveEachOther` guards ordinary imports against the charge.
