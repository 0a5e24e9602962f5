# A group that cannot be read for a minute after an outage never looks for late rows

- **Found by:** an independent test, on real processes of 0.8.0.
- **Promise:** "This wait begins again whenever late rows arrive", for up to an hour (docs/rule-failures.md).
- **Steps:** With parts on S3, record `sum_over_time(orders[250s])` every 5 s from a row a second, and flush. Kill all three nodes for 40 s. Start them while S3 answers 503, for 70 s. Writes are saved meanwhile, and the sender replays in order, at 1.25 times its pace.
- **Showed as:** As soon as S3 is back, the group records sums of 227 to 239 in place of 250, for the 50 s in which late rows still arrive. They stay, with no mark. If S3 is back with the nodes, none is short.
- **Cause:** The wait was counted from when the members began to serve. It had ended by the time that the group could be read, so the group never looked.
- **Fix:** A group that learns of an outage late, within the hour, looks for late rows for 15 s before it records. Its alerts wait for 30 s.
- **Test:** `TestAGroupThatIsReadLateStillWaitsForAReplay`.
