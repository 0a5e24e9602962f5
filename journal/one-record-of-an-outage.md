# One record of a tenant's outage

## Problem

Each rule group guessed from its own symptoms whether senders had been held up. It missed [a halted shard](bugs/halted-shard-is-no-outage.md) and [slow disks](bugs/slow-disks-are-no-outage.md). It forgot an outage when it was [changed](bugs/change-after-outage-skips-the-wait.md), [moved](bugs/returning-node-skips-the-wait.md) or [restarted again](bugs/heartbeat-rule-hides-an-outage.md), and it [took new nodes for one](bugs/new-nodes-pass-for-an-outage.md).

## Who knows of an outage

| Option | Outcome |
|---|---|
| Only routers' refusals | Rejected on paper. A sender that is refused once and then backs off shows when an outage begins, but not how long it lasts. |
| An outage that lasts until the same router saves a write | Rejected on paper. Behind a load balancer, one 503 would stop a tenant's rules. |
| Any refusals that follow each other closely | Rejected on paper. A node that sheds one write in a hundred would silence all alerts. |
| Save the record in the annex | Not built. A waiting group writes no rows, so after a full restart its last row already dates the outage. |
| **One record in the members' memory, with two witnesses** | Chosen. Routers report 6 s in which a path saved nothing. Members report a shard with two of them lost. |

Two signs stay with the group. If all members were away there is no witness, so the group measures from its last row, or from the last change to its shard's groups. That can be far too long for a group with no rows, so it is not shared. A rule whose own queries are refused also still holds its group.

A node that is cut off sees every shard as halted, and refuses every write. So a router's report counts only once another node has it, and a member that is alone notes nothing. A node that stays in touch and refuses all of a tenant's writes does hold that tenant's rules, even if the senders get through elsewhere.

## Moves

A member that loses its seat tells the present members for 12 s: the outages, since when the shard was served, and its groups' progress. Having new members ask was rejected, since a record may drop its former holders first.

That left one missed slot among 120 groups on real processes. In the simulator, the old members noticed that they had left 0.4 s before the new ones noticed their seats, so nobody counted for the pledges of a slot in between.
A former member now counts for the slots of its stay and 3 s more. More than three members can then count for one slot, so the evaluator waits for all of them, and any contrary pledge stands. A second answer needs a failed write in those seconds, and both holders of its pledge out of reach.

## Seeing late rows

The look used to be PromQL, which [saw only newest rows](bugs/backlog-behind-live-rows-unseen.md), of [64 metrics](bugs/late-rows-of-the-65th-metric-unseen.md), and [only for recordings](bugs/false-alerts-after-an-outage.md). It now streams each selector's rows and counts them by second. The oldest second whose count has risen says how late the senders are, which one total would not. That is one reading in place of two queries, but of all rows since the outage began, for two hours at most.
A group with only alerts cannot date the outage, so after its first look it reads ten minutes, or back to the oldest series that has stopped. A group that [is read late](bugs/unread-group-misses-its-wait.md) still looks.

## Silent senders

| Option | Outcome |
|---|---|
| One and a half times the outage, up to four minutes | Rejected. It fails the stories in which a sender is silent for 120 s after an outage of 60 s, and lengthens every gap. |
| **Four minutes, only while a series has had no row since the outage** | [Chosen](bugs/silent-sender-short-recordings.md). A series that ends in an outage with no stale marker costs its recordings, and the alerts on them, those four minutes. |
