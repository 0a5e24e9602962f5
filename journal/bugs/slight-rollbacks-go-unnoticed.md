# Two members that were put back to a time when control was down vouched for too few rows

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

The last needs four faults at once, two of them an operator's restores, so it stays. `TestRule9WhereTwoRollbacksLookLikeAPowerCut` shows it, and that no answer is short if any one of control, the third member, a seal or a disk is spared.

The same holds for the last one to three seconds, whose counts a third machine has yet to store. Witnessing each commit before its acknowledgement would close those, but makes every write wait for a third machine.

## Witnesses that return late

A start gave up on silent partners after 15 s, and their counts were never read again. In the simulator, with the other nodes starting 30 s late, two members vouched without a saved row for good.

| Option | Verdict |
|---|---|
| Wait for the witnesses without a limit | Two dead nodes would keep every partner of theirs from starting |
| Witnesses send their counts when they register | The first proposal. It misses a witness that is in touch with control, and silent only to the start. Control must keep every start's count for ever, since it cannot know when all have spoken |
| Two members that are both shown to be old make a doubt | Also proposed. It is weaker than rule 14, under which one noticed loss beside an unproven partner is enough |
| The node goes on asking after it has registered | The open question would lie on the very disk that is suspected, and die with the node |
| The start names the partners that it has not heard, and control asks them | Built |

Control keeps an *open start* only while a witness is unheard: the count that the disk had, the epoch that it remembered, and its seats. It asks with the method that a start uses, so witnesses of 0.7.1 answer too.
A witness now keeps a count for each of eight starts. With only the latest, a later start's count overwrote the evidence.

A higher count marks the member, wherever it still sits. It makes a doubt on the keys that it had then, if a partner has started without a seal since the epoch of the old disk. The model `starts` gives a short answer without either clause.
With one member shown to be old the doubt can be dismissed, as under rule 14. Beside partners that kept their seals there is none.

Heeding alone would not have passed the test that found this, because the simulator looks for two such vouchers at every moment. It ends short answers, and cannot prevent them.
Fifteen seconds is also too little for machines that boot after a power cut. So a start waits a minute while half of its partners or more, in several zones, are silent. Few of its shards could be proven without them.
Three minutes were tried first. `TestAReleasedClusterOpensWhole` then stood still for that long, since its nodes come back at new ports and ask each other at the old ones. A node whose own address is new now keeps the 15 s.

- **Cost:** such a start takes no writes for up to a minute, where it waited 15 s. An open start adds about 50 bytes a seat to the node's entry. With none open, control makes no call and no transaction.
- **Left:** answers can be short from the end of the wait until a witness is back, which [0.9.0 has ended](short-until-a-witness-returns.md). A disk that was really old can make a needless doubt, if a partner's reboot came long before or after.
- **Tests:** those of `late_witnesses_test.go`. `TestRule9LateWitnessesAccuseNoIntactDisk` cuts the power twice, with intact disks, and needs no operator.

## A commit after hearing one partner

The same review noted that a member on an old disk may commit after merging from one partner. A commit is an fsync of a new write, which an old disk does as well as any, and it says nothing of earlier writes.
Vouching needs both partners, and so does a commit by a member that is known to have lost data. The models `vouching` and `starts` check both rules.
