# In a place that d3e39d4 wrote, an undone purge went unnoticed if any tenant had had a rule

- **Found by** an independent test of backups. b277ae0 has it too.
- **How it showed.** d3e39d4 purges a tenant and backs up. The site is put back to before the purge, and upgraded. Backups say `whole`, and their restores lack the tenant's rows, unmarked.
- **Cause.** Those manifests do not tell purged from hidden, and have no version of the tenants' rules. So any version in the cluster passes for a later one, and the cut for one that [an operator has undone](narrowed-files-leave-hole.md).
- **Tried.** An earlier build took every such cut for a purge, and passed this case. But after a plain `--undo`, which is far more common, its restores left holes that b277ae0 fills. The manifest is the same in both cases.
- **Fix.** The first backup after an earlier release's begins a new [history](../backup-histories.md). A restore of such a manifest takes every cut that has gone back for a purge, since a hole that stays is safe.
- **Test.** `TestAnEarlierReleasesFilesAreNeverUsed` and `TestAnyCutOfAnEarlierReleaseThatHasGoneBackMayHaveBeenAPurge`.
