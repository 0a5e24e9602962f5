# A control process stayed out of the quorum for a minute after a cut

- **Found by:** two runs of 408 nodes, in which the returned zone's process rejoined 61 s after the zone.
- **Showed as:** status said that 2 of 3 processes were up, long after the network was back. A second failure in that time would have stopped control. Three processes on one machine repeat it, with a cut of 84 or 120 s by dropped packets.
- **Cause:** etcd 3.7 sets its streams' timeouts in its transport's `Dial`, which Go ignores because `DialContext` is set too. So the streams outlive the cut, and stay silent until TCP's back-off ends. The process gave up on them only three minutes after the cut began. The first guess, that a snapshot was stuck, was wrong.
- **Fix:** a stalled member that reaches the others again waits five seconds for its streams, and then joins afresh. One that was never cut off still waits three minutes, since it may only be starved.
- **Test:** `TestAMemberStopsWaitingForItsStreamsSoonAfterACutEnds` has the decision. The tests' proxies do not back off as TCP does, so the whole was checked by hand.
- **Cost:** a process whose streams would have woken a little later now rejoins, which took 2.4 s among 408 nodes.
