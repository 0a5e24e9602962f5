# `--label` overwrote a series' own label

- **Found by** an independent test of imports, and again as `import-label-merges-series`.
- **How it shows.** With the manual's `--label cluster=prod`, three series that had their own `cluster` became one. The import exited 0.
- **Cause.** The label was set whatever the series had, and the read-back counted after that.
- **Fix.** An external label is added only where it is missing. A block in which two series of one time would get the same labels fails before a row is sent, as do two servers' blocks that `--label` would make alike. A series that only follows another is joined to it, and counted in the report.
- **Cost.** `--label replica=` no longer merges a pair's blocks. Series that 0.7.0 merged stay wrong.
- **Test.** `TestAnImportGivesTheLabelsThatRemoteWriteWould` and `TestRandomBlocksImportExactly`.
- **Not chosen.** Comparing every series with those of all the tenant's blocks needs memory for 90 days of churn. At first series were compared only among blocks of the same range, which [was too little](merge-across-spans.md).
