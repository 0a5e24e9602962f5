# Restores and deleted series

Deleting series was built after backups, and independent tests found nine bugs where the two meet. Three things went wrong in most of them.
A second region needed the first's deletions, and could get them only under new ids. Marks waited for rows that nobody wanted any more. And a restore exited 0 without looking at the result.

## How a second region gets a deletion

| Option | For | Against |
|---|---|---|
| Every restore installs the source's deletions, and gives rows unfiltered | No new step. Deletions of series would leave the names of restored writes. | See below. |
| The operator deletes in both, and a restore makes corrected rows exempt from a deletion that looks like the source's | The released steps would work as they are. | It guesses. The same call, given later for a new reason, would be undone by the next restore. |
| **An admin's command installs them, and a restore goes on filtering** | A restore never changes what a cluster already shows. No format changes. | One more command in each round, and a deletion still has its tenant's days sent again. |

The first option was the plan, and was given up on reading, without being built:

- A restore must never take rows that the target itself saved, as a new cluster does from the moment its writers are moved. Nothing tells those from the rows of an earlier restore.
  A merged part does not say which write a row came from, and the source may have purged the rows to compare with. Refusing in doubt would refuse the restore of a lost site.
- The filter could not go. A cluster of 0.8.0 needs it, and so does a target that refuses a deletion. There would have been two mechanisms.
- A restore token could then delete rows, and `--include-deleted` would no longer work in a cluster that had been restored once.

A deletion that the source can still undo gets a grace that does not end in the other cluster, because a daily round would race a day's grace.
That is the largest value of a field that is already stored, so 0.8.0 reads it. Control of 0.8.0 gives such a deletion the usual grace, and so may a rebuild of control that joins two branches.

## When a mark stops waiting for deleted rows

A mark of a filtered tenant is named after its backup, since a backup in another place may be from after an undo.

- **Names made of the deletions' ids** fail again as soon as another deletion comes between two backups.
- **Ignoring deletions** lets a stale place end the marks of a later one. That is now a planted bug, which the seeds catch.
- **Comparing the backups' times** would work across places, but trusts a clock, which [marks never do](marks-end-on-evidence.md).
- **Reading the marks first** was chosen. If the place's newest backup knows every backup that the cluster has marks of, its deletions are the later word.

The first draft also gave new marks plainer names. A second place could then not have ended them after a purge, as it can today. So the names are as in 0.8.0, and only the evidence has grown.
That also ends the marks that 0.8.0 left, those of a tenant that was purged between two backups, and those of days with over 256 such tenants.

## Rule groups

Groups that come from another cluster could be held until an operator or the first write starts them. That needs a new stored state in the ruler, and a cluster version.
Leaving them out needs neither, and `--from 9000-01-01` already restored only them, in every release that has groups. The price is one more command after a lost site.

## What the seeds showed

Each seed of `TestMarkSeeds` now also tells of two regions that delete, correct, undo, purge and repeat, with damage, interruptions and rollbacks.
One seed showed that a backup may replace a damaged file by that of an interrupted backup, which no `verify` has read. If that is damaged too, the next `verify` or restore says so.

## What is left

- After a rollback, a repeated deletion took matching rows that were saved between the rollback and the command. It [now spares them](bugs/repeated-delete-takes-new-rows.md). `delete --now` is a new order, and takes all that a reopened tenant has saved.
- A backup cannot know of a deletion that followed it. The restore prints the time from which that is so.
- The marks of 90 days of 400 nodes take as much room in control as before.
