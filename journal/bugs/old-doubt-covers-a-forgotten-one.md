# An old doubt kept a forgotten one from marking rule groups

- **Found by** a review of the code.
- **How it showed.** A site with a settled doubt was rolled back past a second one. The restore marked the second one's rows, but not its rule groups and limits.
- **Cause.** Every doubt covers those at the same times, so the first passed for a record of the second.
- **Fix.** Wherever the cluster lacks a doubt's rows, it is taken to lack its share of groups and limits too.
- **Test.** `TestAnOlderDoubtDoesNotStandForOneThatASiteHasForgotten`.
