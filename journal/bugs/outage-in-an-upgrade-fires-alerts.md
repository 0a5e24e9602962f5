# An outage during an upgrade from 0.7.0 fires alerts on recordings

**Found** by an independent test of the fixes to alerts.

**How it showed.** One node of three ran 0.7.0, and two were down for 12 s. Alerts on another group's recording then fired and resolved falsely.

**Cause.** A recording waits for senders, first by the clock and then by its series. Only the second wait was skipped beside 0.7.0, whose alerts took the first for an absence.

**Fix.** Beside such a node, a group whose recordings another group reads skips both, for due and for missed slots. Every other group now keeps both.
That leaves 0.7.0's own race between a recording and its readers. It makes no offer until a partner answers it, so a node withholds that answer until it has begun to evaluate.

**Cost.** During the upgrade, those recordings can lack a sender's backlog, as on 0.7.0. Two old members answer each other, and keep their race. A lone one resumes about 5 s later, and the others have its groups meanwhile.

**Not done.** Keeping the old node out for the whole wait would keep those recordings right too. But its silence would also apply to the healthy shards that the two share, whose groups it would then evaluate as well.

**Test.** `TestAnOutageBesideTheLastPatchFiresNoAlert`.
