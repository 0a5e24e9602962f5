# Evaluating rules on the members of their shard

## Problem

A ruler must evaluate each group once in calm, take over within 30 s, keep a pending alert's time, and go on while control is down. No alert may fire or resolve on a short answer.
A cluster without [rule groups](rule-groups-as-rows.md) must pay next to nothing.

## Who evaluates

| Option | Outcome |
|---|---|
| Control deals the groups | Rejected. Nothing would move while control is down, and control would hold 12,000 more records. |
| A ring over all nodes, as in Mimir | Rejected. Every node would watch every other, and nearly every query would cross the network twice. |
| All three members evaluate | Rejected. It costs three times as much. |
| A lease for each group | Rejected as a stored row, which is a write for each group every few seconds. One in memory was [added later](#one-answer-for-each-slot). |
| **The members of the group's shard, ranked by a hash** | Chosen. |

A member that has groups asks its partners every 1.5 s which shards they offer to evaluate, and takes over after 6 s of silence. One without groups asks nobody.
A group's instants, its *slots*, follow from its name and interval.

### One answer for each slot

Two evaluators were first taken to be harmless, since they write at the same instants. But late rows give them different answers, and both are stored.

| Guard | Covers |
|---|---|
| A *lease*: a node's own vote and a partner's, for 5 s. Claims ride on the question for offers | A cut link, and a hand-over during an evaluation |
| A *pledge*: the hash of each answer, given to a partner before its write. The first stands | A write that is stored after its lease has ended, as from a paused or killed node |

Pledging the rows themselves would leave no gap, but would send every recording twice. Both guards are in memory. A member that has restarted since a slot [does not count for its pledges](rules-never-write-for-the-past.md#one-answer-after-two-restarts).

## Where the state is

Prometheus restores `for` from its `ALERTS_FOR_STATE` rows, but only after two evaluations, and with a grace period that moves the alert's time. Copying the state between members would have been a second replication.
A new evaluator instead reads the group's own `ALERTS` and `ALERTS_FOR_STATE` rows at its slots before it evaluates anything. It repeats the rule's last queries for the alerts' text, and for the wait of `keep_firing_for`.

Rows proved too little: an alert is sent even if its rows are refused, and a node may die between saving a marker and sending the resolution. Each evaluation therefore also gives the other members a
[note](../docs/formats/alerts.md) with the rule's alerts, which they save. Nothing waits for a note, and later rows overrule it, so it needs no quorum.

### Whose a row is

Rows name no group, and a label that did would differ from Prometheus. Trusting only the rule's repeated answer would disown a series whenever late rows have changed that answer, and leave it without its marker.
So a node first looks among the tenant's groups for a *rival*: a rule with the same name, compatible labels and a slot at that instant. Only then must the answer have the row.
So must it if the series' rows around it lie between the group's slots, which catches nearly every sender that writes the same name.

### Outages

An outage of a group's shard shows in the offers, since even the oldest is younger than the group's last evaluation. One of the shards that it reads shows in refusals that name absent nodes, or in failed writes.
The wait is twice the outage, up to a minute, so that a brief refusal does not hold alerts back for long.

### Slots that were given up

Up to 0.7.1, missed slots were made up. [That has ended](rules-never-write-for-the-past.md), and this section tells of the time before.

A rule that is due waits for the slots that its group still owes, and not for those that were given up. That is sound: no row will ever fill them, so its answer is the one that any later query gives for that time, and the one
that Prometheus gives after a missed evaluation. Waiting would turn one lost slot into a month's gap in a rule over `[30d]`.

## How much of Prometheus is used

Its parser of rule files, its `AlertingRule` and `RecordingRule`, its templates and its notifier decide what users see. Its `Group` and `Manager` are not used. They read the real clock, so they cannot run under the simulator,
they export metrics for each group, and they neither make up a slot nor hold an alert through a refusal. `TestRulesGiveWhatPrometheusGives` compares the result with a real Prometheus.

A template is a tenant's program. Go's templates have no limit on loops or on the size of a string, so each is rewritten as it is parsed to count what it computes.

## Cost

Rules go through the same entry point as the HTTP handlers, so they have pushdown, pairs, the memory budget and the fair share. Most of a small query's cost was its poll of a second member.
The rules of one evaluation now share one poll: if the evaluator knows of every write that the other member named, it reads alone. On six nodes with three busy cores, at 1,500 evaluations a second,
that took an evaluation from 818 µs of CPU to 536, in one run of each. [Performance](../docs/performance.md#rules) has the present figures.

With Prometheus's `rules` and `notifier` packages and what they import, the binary grew from 68 MB to 79.

## Hand-overs

The benchmark missed 1.2 to 2.4% of its evaluations through a lost zone, nearly all just after the zone returned. Slow evaluations were blamed at first. Neither finishing those under way nor having the old evaluator do a last slot helped: that run missed 1.9%.

The cause was found by reading the code. Each slot belonged to whoever should have had the group at its instant, judged by the *present* members and offers. But a group moved several times as a seat came back: from the stand-in to the two others,
to a member that had yet to answer, back when it answered with no offer, and to it again. Each node was stopped while it was still reading the group's state, and the last left the slot to one that no longer had it.

243e88ef made three changes, which were measured only together:

- The slot that is due goes with the group. Whoever has the group evaluates it, unless it has rows. That replaced the mechanism by which such a slot was noted and made up.
- A stand-in ranks after the other members, so a lost zone moves a group once out and once back. Ranking it as the member that it stands in for was considered, and would still have moved each group four times.
- A member that has yet to answer gets no groups from one that is evaluating.

The lost zone then missed 0.19% in one run and nothing in another.

## Overload

Two other runs shared their three cores with a history checker's cluster. One missed 38% in the calm, 90% through the kill and 59% through the lost zone, and an evaluation cost 1,154 µs.
In the other the lost zone missed 61% among the tenants that could be checked, and two minutes later clients were still refused with "too many reads at once". The first was put down to the neighbour. The second showed a real fault.

Every group that was due began its queries at once. After any spell without CPU, thousands waited in the replicas' queues, many were refused there, and those became recordings to make up.
A node now evaluates 64 groups at once, and the rest wait for a place. No other number was tried.

| After | With no limit | With it |
|---|---|---|
| 24 busy loops on the same cores for 20 s | 45 s later, 1,600 evaluations a second, half of them refused | None missed or refused |
| All nodes stopped for 85% of each second, for 25 s | Not run | Caught up within 15 s. None skipped or refused |

Each is one run. The cost is that a node keeps up only while its groups' evaluations take under 64 seconds in all for each second.

## What went wrong

- When a member returned, the slot at the hand-over could be left unrecorded, since the old evaluator gave the group up before it had evaluated that slot. The test on real processes found that, and the simulator had not.
  A story now hands groups over again and again.
- The same hand-over cancelled the evaluations that were under way. They are now finished.
- The test that kills an evaluator failed by chance, and in 19 of 96 runs with 16 at once on six cores. Each time an alert's start had moved, and the kill had nothing to do with it.
  A shard's three members make their first offers up to a second or two apart, so its first groups are evaluated by one member and at once move to another. That one had read the group's state while it
  waited for its own offer to begin, and did not read it again. It now does, which left 3 failures in 64 runs: it can still read the state just before the other's rows are saved. So a node now also
  begins no evaluation within half an interval, or 1.5 s, of losing the group. The unchanged test then passed 128 of 128. An evaluation that takes longer than that can still cost a new alert one interval.
  Only a call between the two at each hand-over would prevent it, so the manual states it, and the test begins its alerts once all three members evaluate. The lease has since become that call.
- An independent test found four ways to fire or resolve an alert falsely, and one to lose recordings. Each now has a test.
  - A restore gives the rule groups first, and its marks on the days to come counted as accepted losses, so rules ran on the rows so far. Such a mark now refuses a rule.
  - After a takeover the due slot was evaluated before the missed ones were made up, so a range over the group's own recording was short. Those are now made up first, and the rule waits if that fails.
  - A deleted group marked its series stale at once, although a renamed copy went on recording them. It now waits two intervals and looks, as Prometheus does.
  - A tenant at its limit on series could not record `ALERTS`, so a takeover made a firing alert pending. That limit now spares those rows.
  - A takeover took a slot for done if any rule had a row in it. A rule now owes each slot in which its series neither has a row nor has been marked stale.
- The first comparison with vmalert was made at a rate that it could not reach on those cores, which overstated its cost. The benchmark now reports that as a miss.

## Sharing one witness among groups

A study of lone queries expected a batch with one witness to halve a threshold alert's cost. The ruler already shares a poll among a group's rules, so little of that is left to gain.
Six nodes of one core made 2,000 evaluations a second for 4,000 tenants, on a machine that was five times oversubscribed. An evaluation took 849 and 879 µs there, and the profile of the second run was flat:

| Work | Share of the nodes' CPU |
|---|---|
| Scanning | 11% |
| Committing the recorded rows and alerts, three times over | 9% |
| Prometheus's engine | 7% |
| **Polls, on the asking side, with the node's answers to itself** | **4%** |
| Pledges of recordings | 3% |

With the witness's side, sharing every poll could save about 7%. Among 400 nodes it would save less: a node has 30 groups and dozens of partners, so two groups seldom need the same witness in one tick.
It would also let a rule miss a row that was saved just before it began. It was not built.
