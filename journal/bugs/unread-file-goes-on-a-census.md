# An unreadable file was deleted on the word of indexes

- **Found by** the review of [every path that deletes rows](../reading-back.md), and then shown in the simulator.
- **How it showed.** A node could read neither a part's footer nor its own index. The copies that the indexes listed had rotted unseen. Status said `three_copies`, so the node deleted the file, which would have read well later.
- **Cause.** Nobody can say which rows such a file has, so nothing was read back for it.
- **Fix.** It can have only writes of the day in its name, and a pack those of any day. The node has all three owners read back every such write in the cluster, on any keys, since it may once have held any.
  Keeping such files until their day expires would have been simpler, but a drain and a purge wait for them.
- **Test.** `TestAnUnreadFileStaysUntilItsDayIsReadBack`.
- **Cost.** One such part has the fleet read a day once, and a pack all days, at the pace of a scrub. A drain of that node waits meanwhile. That was not measured at size.
