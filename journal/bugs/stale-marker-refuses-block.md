# A stale marker made an import refuse a sound block

- **Found by** an independent test of [the fix for merged series](label-overwrites-own-label.md). It was never released.
- **How it shows.** Where `x` had become `x{cluster="prod"}`, `--label cluster=prod` failed the block.
- **Cause.** Prometheus marks the old series stale at the time of the new one's first row, which passed for an overlap.
- **Fix.** Stale markers do not count toward a series' times.
- **Cost.** None.
- **Test.** `TestAnImportJoinsASeriesThatBeginsAtAnothersStaleMarker`.
