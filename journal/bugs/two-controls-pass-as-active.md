# Two control processes exported that they were active

- **Found by** an independent test of overload, and reproduced by scraping three processes while one's disk hung and another restarted.
- **How it showed.** `stemma_control_active` was 1 on two processes for some seconds.
- **Cause.** The gauge followed the term. When the lead moves, the old leader's term ends only at its next tick, or once a commit that etcd has dropped times out, after up to 10 s. On a hung disk it may not end at all.
  No record was at risk: a process that knows it has lost the lead answers no call, and a takeover fences the commits of one that does not.
- **Fix.** The gauge is worked out at each scrape. It needs a term, etcd's lead, and a read through the quorum within the last 3 s. None of that takes a lock of etcd's.
- **Left.** A leader that is cut off or frozen cannot know of its successor, so the two can overlap until those 3 s have passed.
- **Test.** `TestAControlThatLosesTheLeadWithinACommitIsNotActive`.
