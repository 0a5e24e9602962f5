# A new command dated its backups of old nodes 1970

- **Found by** an independent test of the fixes to backups.
- **How it showed.** Run before the cluster's upgrade, `backup create` exited 0, and a later `--keep-within 30d` deleted those backups.
- **Cause.** [Dating by the cluster's time](keep-within-slow-clock.md) took an older node's missing time for 0.
- **Fix.** `backup create` and `restore` refuse a node that tells no time, and name the cause.
- **Cost.** The command and the cluster are upgraded together.
- **Test.** `TestANodeOfAnEarlierReleaseIsRefused`.
