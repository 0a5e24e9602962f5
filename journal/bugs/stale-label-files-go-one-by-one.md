# An erasure discarded stale label files one at a time

It was slow, and lost nothing.

- **Found by** an independent test, in a storm of the simulator that flushed every 300 ms.
- **How it showed.** `clean_tombstones` truthfully said that the rows were not erased yet, and went on saying so for ten minutes on a calm cluster.
- **Cause.** A node that has released a shard can keep that shard's label deltas. `labelindex.Index.Remnants` dropped each purge from its list at the first file that had it, so a pass discarded only one file for each purge.
- **Fix.** The purges to search for are kept apart from those still to report. That ended the one storm in 75 s.
- **Cost.** A search that finds something reads the rest of the files too, as one that finds nothing always did.
- **Test.** `TestOneSearchDiscardsEveryFileWithAPurgesLabels`.
