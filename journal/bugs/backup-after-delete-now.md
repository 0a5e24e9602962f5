# A backup straight after `delete --now` copied the purged rows

- **Found by** an independent test of the fixes to backups.
- **How it showed.** Within half a second of the command, a new place got all 1,440 rows.
- **Cause.** The command returned once the floor was stored. Control purges up to it a heartbeat later, and a backup leaves out only what is purged.
- **Fix.** The command waits for the purge, and for two members of the tenant's shards to hear of it.
- **Cost.** The command takes up to a second longer.
- **Test.** `TestADeletionWithoutGraceReturnsOnceItsRowsArePurged`.
- **Tried first.** Cutting by the floor was rejected on paper: a rebuild may overrule a floor that few nodes have stored, and later backups would then reuse files that lack live rows.
