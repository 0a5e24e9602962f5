# Disks that control cannot check, and disks that turn up

## Problem

Control recognises an old disk by its count of commits. Three things got past that, each with a whole answer that lacked saved rows:

| Steps | Answer |
|---|---|
| Control loses its data, and two members return on old disks | 1 of 101 rows |
| The same with a mere restart of control, within seconds of the last write | Short for up to 14 s: a heartbeat every 4 s, stored every 10 |
| A doubt is accepted for two minutes, while a former holder with older rows is down | 0 of 40 rows |

And a disk that turned up could only have its part files copied by hand. Its log was lost, and a doubt stayed open.

## What counts as evidence after a rebuild

| Option | |
|---|---|
| Every rebuild is a doubt | Sound, but losing control alone would refuse all history. |
| A doubt if two witnesses have restarted, decided in the rebuild | Misses a member that is absent then, and a single old disk followed by a wiped one. |
| Trust a mirror that matches the disk | Only control knows whether a seal is from the start just before. Not built. |
| **A start with no count is marked** | Rule 9 does the rest, whenever the second mark comes. A process that ran throughout gives its count, and is not marked. |

The cost is a doubt after a site's power cut that also destroys every control disk. The mark is a weaker kind, *unchecked*, so that
such a doubt can be narrowed. Otherwise the only way out would mark the whole history partial.

"It is running" was the first rule, and is wrong when control has gone back to an old copy of its data: that control passes old
disks, which then run. There a start counts only if it is ahead of the copy. The first fix marked just the witnesses, and missed a node that
restarted or was cut off during the rebuild.

## One node that is ahead

Its word used to replace every record and void every seal. Now the usual hearing is held, and if only one waiting disk is ahead the
records stand.

| Option | |
|---|---|
| Raise control's epoch above the node's | Hides the rollback from every node that comes later, and lets stale records outrank true ones. |
| Let it in at once | Control then issues epochs until no other node looks ahead. So two members of every shard must be heard first. |
| Fence its shards without a doubt | The other two members may have gone back with control, and nothing shows that they did not. |
| Treat a running node the same | It spreads its records to its peers, and it had them from a real controller. It still causes a rebuild. |

## The window

| Change | Hidden after a restart of control |
|---|---|
| Before | Up to 14 s |
| Store counts within 0.5 s | 4.5 s |
| And report them within 0.5 s | 1 s |

These follow from the timers. On real processes, a rollback 1.2 s after the last write is now a doubt. Faster heartbeats would have
sent every shard's report eight times as often, so the count has a call of its own, which an idle node never makes. A transaction for
each report would have been exact to half a second, at two fsyncs a second for each node. Peers are no help: the two that share the writes are the two that go back.

## Narrowing

An operator can know when two nodes failed, but not what the members have forgotten of other times. So control records, with the doubt,
whether any member kept its knowledge. Working that out later from the doubt's nodes fails once seats move. The members then check
that every holder answers, and that they know all it holds. The simulator's operator narrows to exactly the rows that no holder has, and
dropping either check gives a short answer in a story.

## Salvage

| Option | |
|---|---|
| Read rows and import them | New write ids, so it fills no hole. |
| Start the disk as a former holder | It needs the peer network, credentials and an id, and writes to the disk. |
| **Open it as a store over scratch space, and push blocks** | Replay, adoption and damage are the store's own code, and owners use `Install`. It costs a copy of the log. |

A saved write is known in two seats, so all but one of the lost seats are enough. Knowledge is inherited only to settle a doubt:
elsewhere the members know every saved write already, and more could only make holes of writes that were never saved.
Commits alone do not show that a copy is current, since a last start may not have reported any, so the start must match too. A doubt
that halts its shard is never settled, because the disk may be a copy of a machine that still runs.
