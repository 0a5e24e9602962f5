# Wrong bytes from S3 lasted for good if a pack was being taken apart

- **Found by** an independent test of every path that deletes a copy.
- **How it shows.** A [passing fault](../../docs/store.md#faults) of S3 should leave no hole. Four wrong reads left half of a tenant's rows as one.
- **To repeat it.**
  1. Start three nodes with `--keep-log 1s`. Write eight past days for one tenant and a ninth for another, and flush.
  2. Empty one node's disk, so that its refill makes packs. [Move its bucket](../../docs/identity.md#moving-a-bucket) to S3, behind a proxy.
  3. Delete the second tenant with `--now`. At the node's next upload of a part, kill the other two nodes and empty their disks. For five seconds, have the proxy flip a bit in each ranged read.
  4. Start the two nodes. The rows that shared a pack with the deleted ones never come back.

  If a scrub meets the same fault instead, every row returns. While other copies exist, the damage should only cost a repair.
- **Cause.** To delete one part of a pack, `s3Packed.unpack` copies the others to objects of their own and deletes the pack. `bucket.Unpack` checks no checksum. From reading, `Store.dropPack` does the same on a local disk.
- **Fix.** `Unpack` verifies the bytes that it has read, and the pack stays if they are bad. The store then checks that part. Damage that lasts is copied once the part has been repaired from elsewhere, or is itself to be deleted.
- **Cost.** A part whose bad block is the last copy of some rows keeps the whole pack, and so delays the erasure of its neighbours until those rows are restored or expire.
- **Test.** `TestAMisreadPackOnS3LeavesNoLastingDamage`, `TestAMisreadPartIsNotCopiedOutOfItsPack`.
