# A blip made a lone dead disk wait for 15 minutes

- **Found by:** an independent test on real processes.
- **Showed as:** its wait jumped from 36 s to 14 minutes when the other node of its machine restarted.
- **Cause:** one round in which no node of the machine was in touch was remembered as the machine's outage.
- **Fix:** that is remembered only once all of them have been silent for `--stand-in-after`.
- **Cost:** none.
- **Test:** `TestADiskIsWaitedForAMinuteAndAMachineForFifteen`.
