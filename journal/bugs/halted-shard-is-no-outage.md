# Rules of healthy shards ran on while another shard refused their sender

- **Found by:** an independent test, on real processes of 0.8.0.
- **Showed as:** With two nodes of one of six nodes' shards down, Prometheus delivered nothing. Eighteen true alerts resolved, as many false ones fired, and 41 recorded rows stayed short.
- **Cause:** Members ignored a shard with two nodes away, since queries of it are refused. Other shards' queries are not.
- **Fix:** Such a shard, and the refusals that routers see, go into [the tenant's record](../one-record-of-an-outage.md). All its groups then wait, even if no sender of theirs is held up.
- **Test:** `TestOnlyAPathThatSavesNothingIsAnOutage` covers the routers' part. The script that found it passes.
