# A place's backups form histories

## Problem

A backup's file claims its writes whatever a purge has erased from it. That is true for as long as the purge stands. If a whole site is put back to before the purge,
the cluster has the rows again, the place still claims them, and every later backup says `whole` without them.

Release 0.6.0 recorded purges in manifests, noted each one that it found undone as a *revival*, and took the tenant's keys out of the files that might be erased.
That [fix](bugs/rollback-reuses-erased-files.md) needed seven more, and still left three losses: [a lost record](bugs/rollback-without-a-record.md),
[a place of 0.3.0](bugs/d3e39d4-purge-unnoticed.md) and [a reopened tenant's rows](bugs/rollback-drops-reopened-rows.md).
They had two causes in common. The evidence lay in another file than the claim, and one set of files had to serve two pasts of the cluster.

## Rule

Each file's footer names the purges that may have erased it, and each manifest names those of all its files. A backup that meets one which the cluster lacks
begins a new *history*, and shares no file with the old one. Files of earlier releases name nothing, so the first backup after the upgrade begins one too.

| Option | Outcome |
|---|---|
| More cases for revivals | Rejected. Each fix had bred another, and without the manifest an erased file has the bytes of a whole one. |
| Refuse the place, and ask for a new one | Tried on a patch. It is safe, but the nightly job fails from the upgrade on, until someone edits it. |
| Pass over the erased files, and stay in one history | Rejected. The next expiry deletes them, with the only copy of the rows that were saved after the site's cold copy. |
| A folder or a prefix for each history | Rejected. A place is flat, and scripts find a manifest as `ID.backup`. |
| A later version in the manifest | Rejected. It stops every command of 0.6.0, so a rollback would have no backups. |
| **The history's number at the end of the id** | Chosen. 0.6.0 cannot parse such an id, and leaves alone every name that it cannot parse. |

The purges went into the claim's CBOR map, and not into `lineage.Claim`, so no catalog or message carries the field.

## What followed from it

- **A node may only be behind.** Before it begins a history, the command asks the members once more, after it has seen the evidence. If they cannot be asked for 30 s it begins one
  all the same: a needless full backup is better than none.
- **A restore spans histories.** In 0.6.0 the first backup after a site was put back listed the old files, so a plain `restore` brought the rows from after the cold copy. A new history lacks those.
  So a restore of the newest backup adds, from the newest of each other history, the writes that it lacks. Running two restores in turn was simpler, but one would lift the other's marks.
- **A restore no longer looks into files to judge them.** A row from before a purge used to prove that a file had escaped it, which [two purges](bugs/two-purges-rollback.md) refuted.
  Now all that the files have of the tenant on those days is given under new ids.
- **One retention is measured by the cluster's purge line,** as the newest manifest has it. The command's clock may be wrong, and a horizon may come from a retention that was shortened by mistake.
  A superseded history is not thinned meanwhile, since the tenant's only copy is in a backup from *before* the purge. Keeping it is no failure of `expire`, or the nightly job would fail for 90 days.
- **An earlier release's backup is `intact`,** not `whole`. One that already lacks a tenant cannot be told from one that does not.

## Cost

- One full backup at the upgrade, and one after a site is put back past a purge. The place then needs room for two copies for one retention, unless `expire` is given `--superseded`.
- Rows that are purged meanwhile stay in the superseded history until it goes.
- A new history takes no last copies from an old one. While the cluster has a hole that only the old one can fill, backups are `partial`.
- After an undone purge, a restore fills no hole on that tenant's keys from a backup that recorded the purge. In backups of 0.5.0 and earlier a plain `--undo` looks the same, and has the same effect.
- A footer grows by the name and 13 bytes for each tenant on its keys that has a purge on or after its day. So a purged tenant's name is in new places' files too, as it is in their manifests.

## Files that no look has checked

At first a file named only the purges that the command or the file's holder had heard of, and [repair brought the rules with the blocks](bugs/erased-before-heard.md). A holder could still have erased blocks
without their purge if it was cut off from control, and had them from a node of 0.6.0 or a restore, or had restarted since. The backup's last look at the members put that purge in the manifest.
But if the backup was interrupted, or ended partial with nobody to ask, and the site was then put back, the next backup said `whole` without the tenant. `TestABackupUsesNoFileThatNoLookHasChecked` shows it.

The rule is now that nothing relies on a file's claim until a look that began after its blocks were read has named the purges. No node begins a purge before two members of most shards have stored it,
so a look that hears two members of most shards cannot miss one, whatever the holder knows.

| Option | Outcome |
|---|---|
| Poll the file's own shard after each read | Rejected. That shard need not be among those that have stored the purge. |
| Give a file its name only after a look | Rejected. A look polls every shard, and waits for a timeout if one is down, so each eight files would wait that long. A cluster without a quorum could not be backed up at all. |
| Use only files that a manifest lists | Rejected. An interrupted backup would not resume, and a partial backup's manifest is no evidence. |
| **Number the looks, put the awaited one in the footer, and keep a record of the last** | Chosen. The copy never waits. The evidence lies in another file, but without it the writes are only copied again. |

It costs one small file for each backup that copies anything, and looks for a twentieth of the copy's time. An interruption wastes what was read since the last look.
A backup of a cluster in which half of the shards lack a quorum is copied again by the next, and restoring it fills no hole.

One case is left, and the manual says so: a command that is frozen from before a purge until after the site is put back takes its next look at the wrong past.
