# An old copy of control undid a longer retention, and purged rows

**Found by** an independent test of operators' tools, as three faults.

**How it showed.** The retention went from 10d to 60d, and older rows were moved in. Control was then put back to a snapshot. With its old setting it purged 3,480 of 4,800 rows within a minute, with no
warning. With the present one, nodes hid those rows for a moment: exports were short and unmarked, and writes got a 400.

**Cause.** A retention has no epoch, so nothing compared the nodes' calendars with control's. The copy also counted the older days as hidden long ago.

**Fix.** The calendar counts its retentions, and notes the last that was shorter. Each call of a node names the one that it was last told. If that is from after control's last shortening, and is later or longer
or shows more days, control takes it back before it answers, and all hidden days begin their 24 hours again (`internal/control/calendar/recall.go`). It can only keep more, so one node's word is enough.

A second test (`old-control-at-the-upgrade`) put back a copy at the upgrade itself, when the nodes' calendars had no count yet. Those now count too, until the first shortening. So a node that missed
a shortening under an earlier release brings the longer retention back, with a warning, and it takes `--shorten-retention` again.

**Option that lost.** A rebuild, as for other things that control lacks. It waits for absent nodes and voids seals, and its median would drop what only a few nodes know.

**The rest of control's records.** Shards, tenants' rules and orders have their own comparisons. A committed time or a wait that has gone back only delays a purge. Shelves are compared with the fleet's epoch alone,
but a read is checked against what the members know, and a copy is deleted only once three keepers have confirmed it. An old shelf can so refuse a query, and not shorten one. That was read, and not tried.

**Cost.** About 20 bytes in each call to control. A node that was away can make the hidden days wait again after a longer retention.

**Tests.** `TestAnOldCopyOfControlUndoesNoLongerRetention`, `TestAnOldCopyOfControlDoesNotCutShortTheWaitOfRowsThatWereHiddenSince`, `TestALongerRetentionThatAnEarlierReleaseToldANodeIsTakenBack` and `TestANodeThatMissedAShorterRetentionDoesNotUndoIt`, each seen to fail without its clause.

**Also covers** `old-control-hides-saved-rows`, `old-control-refuses-old-rows` and `old-control-at-the-upgrade`.
