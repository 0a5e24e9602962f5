# A former holder deleted the last copy during a passing read error

**Found by** an independent test of the core.

**How it showed.** Two copies had rotted, and the third gave EIO while its node was drained. The node deleted the intact file, and 10,000 saved rows were a hole.

**Cause.** The release checked that the members held what the node *held*, which leaves out quarantined files, and then deleted whatever it *knew*.

**Fix.** `Store.Custody` counts quarantined files, and lost writes that the log has. A node leaves a shard or a shelf only once the owners hold all of that, less accepted losses. `Release` and `Drop` delete only what the owners confirmed. `Sweep` no longer acts on keepers' remembered answers unless the node holds the rows again. A node with no seat refills from its log, and disowns unreadable writes that were never saved, or it would wait for ever.

**Cost.** A drain waits for an unreadable last copy until it is read or its loss is accepted. The index has a new field for lost writes that were handed over.

**Test.** `TestALeaverKeepsTheLastCopyThatItCannotRead`, `TestAnAcceptedLossLetsALeaverGo`, `TestALeaverIsNotHeldUpByWritesThatWereNeverSaved`, `TestReleaseDeletesOnlyWhatWasConfirmed`, and two planted bugs.

**An attempt that failed.** The first version disowned closed days on answers that spoke only of open ones, and so deleted the very file. The simulator's audit caught it. The inquiry now asks about closed days, and a node concludes nothing about days that it did not ask about.
