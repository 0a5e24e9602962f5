# An erasure discards stale label files one at a time

Open. It is slow, and loses nothing.

- **Found by** an independent test, in a storm of the simulator that flushed every 300 ms.
- **How it shows.** `clean_tombstones` truthfully says that the rows are not erased yet, and went on saying so for ten minutes on a calm cluster.
- **Cause.** A node that has released a shard can keep that shard's label deltas. `labelindex.Index.Remnants` drops each purge from its list at the first file that has it, so a pass discards only one file for each purge.
- **Fix.** Keep the list of purges to search for apart from that of the purges still to report. That ended the one storm in 75 s, and has had no other test.
