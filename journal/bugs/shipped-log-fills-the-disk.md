# A heal filled the disk with shipped log, and the node stayed failed for minutes

- **Found by** an independent test of 0.8.0 on real processes.
- **How it showed.** A node with 135 MiB free was shipped 90 MB of log for rows that take 23 MB as parts. It then refused writes for 490 s.
- **Cause.** Each of 24 cells was compared with the same free room. A full disk also cut only the heads that it had at that moment, and not those of a later replay.
- **Fix.** An adoption reserves its manifest's bytes, and all unflushed adopted segments share a quarter of the room. The rest comes as parts. A replay that ends on a full disk has its heads flushed. The same heal takes 28 MB of log, and under 10 s.
- **Cost.** None was found.
- **Tests.** `TestShipmentsShareTheRoomOnTheDisk` and `TestAStartOnAFullDiskFlushesWhatItReplays`.
