# Salvage ignored the disk's kept log

**Found by** an independent test of the operator's tools.

**How it showed.** A part had one bad bit, and its 10,000 rows were intact in the log. Salvage exited 0 with none given.

**Cause.** It offered only parts. Taking rows from a flushed log was the repairer's job, and a salvage has none.

**Fix.** What the parts cannot supply is refilled from the log, flushed and given. The scratch store keeps its log for as long as the salvage runs.

**Cost.** `TMPDIR` holds the copy of the log to the end.

**Test.** `TestSalvageTakesABadPartsRowsFromTheKeptLog`.
