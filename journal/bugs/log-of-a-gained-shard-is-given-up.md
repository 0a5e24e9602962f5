# A misread log was deleted on the word of other shards

- **Found by** an independent test of [kept segments](../kept-segments.md), before any release had them.
- **How it showed.** A node took over a shard after its last start. The other copies of some rows were lost, and so was its own part, while its flushed log was misread. It deleted that log 30 s later, although status showed the hole. So did a keeper whose log had late rows of another shard.
- **Cause.** The node asked only about the shards that its last process had. A segment can also have rows of shards that came since, and late rows that the node has fetched as a keeper.
- **Fix.** A segment that is damaged, unreadable or missing may have rows of any keys.
- **Cost.** Such a segment stays until every shard has three copies, as in 0.8.0, and an old loss of a shard that the node did not have keeps it too.
- **Test.** `TestALogWithAFaultMayHaveRowsOfAnyKeys`.
