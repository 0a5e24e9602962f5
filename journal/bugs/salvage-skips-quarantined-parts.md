# Salvage never read parts that the node had quarantined

**Found by** an independent test of the operator's tools.

**How it showed.** A disk gave errors for a while, and read well on another machine. Salvage exited 0 with no rows given, of 11,520.

**Cause.** It believed the old index. Only a background task read such parts again, and only those that had given I/O errors.

**Fix.** `salvage.Open` reads every quarantined file first, whatever it was quarantined for.

**Cost.** One read of those files.

**Test.** `TestSalvageReadsPartsThatTheNodeHadQuarantined`. Its first form passed without the fix, because the simulator's operator salvages the other disks by itself.
It now requires that the second disk has nothing to give.
