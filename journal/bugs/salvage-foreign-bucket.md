# Salvage took another cluster's bucket

**Found by** an independent test of the operator's tools.

**How it showed.** With a wrong `--bucket`, a staging cluster's rows became those of production's tenants, for good.

**Cause.** Only the directory's label was read, and the store takes up every part that it finds in its bucket.

**Fix.** The bucket's label must name the directory's cluster and node, and counts where the directory has none (`internal/node/salvage/owners.go`). A bucket with no
readable label is refused if it has parts, and none of those that the index lists. `--force` overrides neither.

**Cost.** One listing of a bucket that has no label.

**Test.** `TestSalvageRefusesABucketThatIsNotTheDirectorys`.
