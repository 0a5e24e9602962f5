# A rebuild dropped a doubt that only replaced control machines had recorded

**Found by** a review of the code, and then shown in the simulator and on real processes. The same steps did not show it on b277ae0.

**How it showed.** Replaced control machines ran on with one member of a shard. The other two followed the new machines, saved a write, and lost their disks. An empty disk remembers no tenure, so they
registered with the old machines, which recorded a doubt. The members caught up, and their marks were cleared. When they met the new machines, those were rebuilt and kept their own record, which had no doubt.
Answers then lacked the write, and were not marked. An accepted loss went the same way.

**Cause.** A rebuild chose one record for each key, and dropped all that the others said. That is right for seats. But a doubt or a loss is about disks, and holds whichever control recorded it.

**Fix.** The rebuilt record also gets the doubts, accepted losses and marks of restores of each record that is known not to have led to the chosen one. That is one with a higher epoch, or one that the chosen record's tenure did not inherit.

**Cost.** A doubt or a restore's mark that was ended can come back, if a node has missed that and its record is of the other branch. The operator then ends it again.

**Tests.** `TestRule16ARebuildKeepsADoubtThatOnlyTheOldMachinesRecorded`, `TestRule16ARebuildKeepsALossThatOnlyTheOldMachinesRecorded`, `TestARebuildPassesOverNoAncestorOfARecord` and `TestWhatTwoBranchesBothRecordedIsKeptOnce`.
