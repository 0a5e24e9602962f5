# Old and new control both stayed active after a partition had healed

**Found by** an independent test of the clients' record.

**How it showed.** Two control machines were cut off with most nodes, changed something, and were replaced. One node reached the new control, which began a rebuild. After the partition that rebuild never ended,
and a node that was given the new addresses could not start. No answer was wrong.

**Cause.** A node follows a tenure, and tells the old machines of it, only after a successful answer. A control that is being rebuilt gives none. The other nodes never called it while the old one answered.

**Fix.** A rebuild that has waited for 10 s announces its tenure itself, at the addresses of the earlier controls that running witnesses follow. Those stand down, and their nodes turn to the new one.
A witness that has yet to register does not count, because a copy of the cluster would then stop the original's control.

**Cost.** Such a rebuild pauses for up to 2 s in every 10 while the old machines are silent.

**Passed over.** Having the node follow the tenure that refused it. A rebuild judges each witness by the tenure that it follows, so that would hide the branch.

**Tests.** `TestOldMachinesStandDownForAControlThatIsStillBeingRebuilt` and `TestARebuildTellsTheOldMachinesOnlyOnTheWordOfARunningNode`.
