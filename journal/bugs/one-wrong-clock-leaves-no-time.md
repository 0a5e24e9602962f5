# One wrong clock beside three right ones left the cluster with no time

- **Found by:** an independent test of clients' records.
- **Showed as:** a 503 for all live writes, after a site had restarted without one zone.
- **Cause:** silent machines may say any time, so the word of a bare majority spans all its clocks. Control waited for that span to narrow, or took its earliest end.
- **Fix:** a first time is that of most of the machines that are heard: at once if all agree within a minute, and otherwise after 10 s. In an even split, clocks before the committed time lose. Expiry still needs most of all machines.
- **Cost:** None.
- **Test:** `TestTheFirstVote`.

Two machines that disagree, both after the committed time, still give no time. Control's own clock may be one of the two, and a wrong choice would refuse good rows for good.
