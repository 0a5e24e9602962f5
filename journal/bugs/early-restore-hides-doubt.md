# A restore that began while a node of a rolled-back site was down marked no gap

- **Found by** an independent test of the fixes to backups.
- **How it showed.** The backup listed a doubt. After the restore and its rerun, an export gave 5,020 of 5,027 rows as whole.
- **Cause.** A site counted as behind only on a shard that was vouched for. The rows were given all the same, so the rerun found nothing missing.
- **Fix.** Any shard that does not show the backup's writes counts.
- **Cost.** A restore into a site that has lost members, and restarted control, is marked as after a rollback. That can renew a lifted mark.
- **Test.** `TestASiteThatWasPutBackIsMarkedBeforeItsMembersVouch`.
