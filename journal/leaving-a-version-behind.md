# Leaving cluster version 6 behind

## The problem

Release 0.8.0 supports versions 7 and 8, so all that served a running 0.6.0 or 0.7.0 could go. But 0.7.1 may itself still run at
version 6, and a stopped cluster of any release must open. A disk at version 6 therefore means one of two things: a full stop, which
must work, or a rolling upgrade that skips a finish, which must be refused while the operator can still go back.

## The decision

A process never claims a version that it has not heard. Only control raises old records, once, when it takes over, and only if no node of an earlier release answers.

| Who | Looks at | If the cluster runs at version 6 |
|---|---|---|
| A node | Control's answer to its registration, which comes before any write to its disk | It exits |
| A control process, before it touches its directory | The other processes' overview, or else the nodes in its own records | It exits |
| Control, as it takes over | Those nodes again, since they may have started meanwhile | It waits |
| Control, as it rebuilds | The witnesses' builds and versions | It waits |

A node that does not answer counts as stopped. If it was only cut off, 0.7.1 follows to version 7 as after a finish, and 0.6.0 is refused.
Release 0.7.0 has version 7 too, so a control process also asks the nodes whose entries name that release. A node of 0.8.0 does not check for it.

These were weighed, and not built:

| Option | Why not |
|---|---|
| Raise the lowest version in the envelope to 7 | 0.7.1 sends 6 until it has heard better, even in a cluster at 7. Its empty nodes and its inactive control processes would be refused. |
| Have a process start at 7 | A process believes any message of its cluster. One restarted node would finish the old upgrade for everyone, and shut out any 0.6.0. |
| Refuse every disk below 7 | A full stop from an old release would need 0.7.1 in between, and a node that slept through the finish could not start. |
| A flag that says the cluster was stopped | The first start would differ from all later ones, and a flag that is left in a unit file checks nothing. |

## Tenants' rules without a history

Version 6 told forks of the rules apart by a set of guesses, in about 300 lines. Stored tables can still lack a history, until control has confirmed and stamped them.
A rebuild that meets only such tables now leaves unconfirmed whatever they differ on. That asks the operator more often, since a table that is merely old counts too, and it never purges more.
A stored undo that did not wait for the nodes becomes the stamped undo that version 7 would have made.

A seal of 0.6.0 had counted without an anchor, so that a node stayed proven through a rolling upgrade. After a full stop no seal proves anything, so it is now adrift like any other.

## What was guessed wrong

- The plan was to raise all stored state at load. Stamping the rules that early would let the higher of two forked tables win, so they are stamped only once they are confirmed.
- A control process of 0.7.1 was thought to exit beside a finished 0.8.0. [It waits](bugs/old-control-stays-after-finish.md).
