# After a rollback, the nightly job deleted a last copy that had one bad block

- **Found by** an independent test of backups.
- **How it showed.** A file with rows that a rollback had taken was damaged, or briefly away. `create` dropped it, `expire` deleted it, and the restore exited 0 without any of its rows.
- **Cause.** A backup drops a faulty file and copies its writes again. A site that was put back knows nothing of those, so it listed no gap, and only a gap made a last copy.
- **Fix.** The backup itself notes the writes of faulty files that it still lacks, and hands that on. It copies their intact blocks, an expiry keeps the file, and a restore exits 1 for the rest.
- **Cost.** Restores of those times exit 1 until the file is whole again or the day expires. So they do if the damaged block had a write that was never saved, and that the cluster has dropped.
- **Test.** `TestWhatARollbackTookOutlivesAFaultOfItsFile`.
