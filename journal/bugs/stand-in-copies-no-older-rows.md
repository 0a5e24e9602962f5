# A stand-in lacked its shard's earlier rows for hours

- **Found by:** a review of the promises.
- **Showed as:** three members that reached each other held different rows until `--replace-after` had passed, against the promise of ten minutes.
- **Cause:** a stand-in deferred those rows for as long as it stood in, so that a reboot would copy nothing.
- **Fix:** it defers them for five minutes, and then copies the open days like a member that was moved there: at the throttle, in the lowest class of background work, and down to 5% of free disk.
  Control counts stand-ins when it divides the throttle.
- **Not under the brake.** Each of a zone's outages would otherwise add half of the open days to the other two zones, while those carry its load too. Rows that are down to one copy are fetched as before.
  Closed days have no stand-ins, and keep two copies until the wait ends.
- **Cost:** an absence of over five minutes copies that node's open days once. Other moves get a smaller share of the throttle while there are stand-ins. Neither was measured.
- **Tests:** `TestAStandInSoonHasTheOlderRows`, `TestStandInsCopyNoOlderRowsUnderTheBrake`.
