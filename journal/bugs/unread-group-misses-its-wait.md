# A group that cannot be read for a minute after an outage never looks for late rows (open)

- **Found by:** an independent test, on real processes of 0.8.0.
- **Promise:** "This wait begins again whenever late rows arrive", for up to an hour (docs/rule-failures.md).
- **Steps:** With parts on S3, record `sum_over_time(orders[250s])` every 5 s from a row a second, and flush. Kill all three nodes for 40 s. Start them while S3 answers 503, for 70 s. Writes are saved meanwhile, and the sender replays in order, at 1.25 times its pace.
- **Showed as:** As soon as S3 is back, the group records sums of 227 to 239 in place of 250, for the 50 s in which late rows still arrive. They stay, with no mark. If S3 is back with the nodes, none is short.
- **Cause, as read:** `noteOutage` in `internal/node/ruler/outage.go` counts the wait from when the members began to serve. By the time that the group can be read, that wait has ended, so `nextLook` in `replay.go` never looks. A long replay of the log should do the same.
- **A possible fix:** Have a group that starts after an outage make two looks for late rows before it records, however long ago its wait ended.
- **Test:** `TestKnownAGroupThatIsReadLateStillWaitsForAReplay`, which is expected to fail.
