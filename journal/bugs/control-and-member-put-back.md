# Control's disks and a member's put back together, beside a lost one

- **Found by:** an independent test of control.
- **Showed as:** unmarked answers with 10 of 60 saved rows.
- **Cause:** control's count for the member went back with it, and writes raise no epoch.
- **Fix:** rule 14, as in [the account of an outage](old-disk-after-control-outage.md).
- **Cost:** the same.
- **Test:** `TestRule14AnOldDiskBesideALostOneIsADoubt`.
