# Two members that were put back to a time when control was down vouched for too few rows (narrowed)

- **Found by:** a review of the promises.
- **Showed as:** short answers, with no doubt. The blind spot was as long as control's outage.
- **Cause:** only control witnessed a disk's count of commits.
- **Fix:** a count that control has not taken within a second goes to three partners, as does the last one at a clean stop. A start with no seal asks them, and registers with the highest.
  Control treats it as a count of its own, except that it never proves a seal.
- **Result:** on six real nodes, one run each, 0.7.0 answered 12 of 100 tenants short. This answers none short, and has four doubts. With the disks intact it has none.
- **Cost:** three small calls a second from each node that commits while control is away. A start with no seal waits up to 0.5 s for a silent partner. Two new methods and one optional field, which 0.7.0 ignores.
- **Tests:** `TestRule9PartnersNoticeTwoRollbacksToATimeWhenControlWasDown`, `TestRule9PartnersAccuseNoIntactDisk`.

An independent test then hung control's disk. Control took counts from memory, so they were never lodged. Its answer now says whether a count is stored, and whether storing has taken over a second.
A node repeats its last count until it is stored. `TestRule9ACountThatControlTakesAndCannotStoreIsLodged`.

Partners first kept the counts in memory, so a power cut of the site lost them, and the simulator showed a short answer on six nodes. They now store them, in an edit of the index that counts as no commit,
and give them out even before they have registered. A start with no seal waits up to 15 s while partners in more than one zone are silent. A lost node or zone adds no wait.
That costs a witness up to one fsync for each count. `TestRule9LodgedCountsOutliveAPowerCutOfTheSite`, `TestStoringALodgedCountLodgesNoOther`.

## What no design can notice

In a cluster of three, let control and the third member be down while two members save a write. Only their two disks and two seals change. Put the disks back and reboot both machines.
Every byte of the site is then what it would be had the write never been sent, and the power been cut. A design must do the same in both cases, and has three choices:

| Choice | Breaks |
|---|---|
| Refuse the write | Two of three replicas save a write |
| Raise a doubt | A power cut with intact disks needs no operator |
| Answer | Two disks that were put back together give a short answer |

The last needs four faults at once, two of them an operator's restores, so it stays. `TestKnownTwoRollbacksToATimeWhenControlWasDownAreNoticed` shows it.

## What is merely unfixed

That argument holds only if no other machine could hear of the write. It does not cover these two cases, which have no test of their own:

- A third machine was up, but the disks go back by only the last one to three seconds, whose counts it had yet to store.
- A partner has stored the count, but does not answer before the start ends its wait. The evidence exists, and is not used.

Each has a possible fix, which was left out:

| Option | Why not |
|---|---|
| Wait for the witnesses without a limit | Two dead nodes would keep every partner of theirs from starting |
| Heed a witness that answers after the start | It would end the short answers, and not prevent them. It needs a doubt about members that are already proven, and was not tried |
| Witness each commit before its acknowledgement | It would close the last seconds, but makes every write wait for a third machine |

## A commit after hearing one partner

The same review noted that a member on an old disk may commit after merging from one partner. A commit is an fsync of a new write, which an old disk does as well as any, and it says nothing of earlier writes.
Vouching needs both partners, and so does a commit by a member that is known to have lost data. The models `vouching` and `starts` check both rules.
