# Salvage took a foreign bucket whose label was gone

- **Found by** an independent test of the fixes to backups.
- **How it showed.** Beside a directory whose index listed no part, another cluster's bucket with a damaged label gave a tenant 240 foreign rows, with exit 0.
- **Cause.** With no listed part to compare, the directory's label vouched for any bucket.
- **Fix.** Such a bucket's own parts must share a write with the cluster, or the operator passes `--force`.
- **Cost.** A disk that has lost both its index and its bucket's label may need `--force`.
- **Test.** `TestSalvageRefusesAnUnlabelledBucketThatNothingTiesToTheCluster`.
